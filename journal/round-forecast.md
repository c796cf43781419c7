# The forecast of `init` and `members`

An operator has to choose a precision before any round has run. The link bound alone said neither what a round takes nor
what it costs a yard in traffic and flash writes, and its warnings assumed raw sizes in a compact fleet too.

The forecast takes the sizes from the layout: a tensor that is never rounded counts in full, so a model of small tensors gets
no recommendation. It cannot know which tensors a trainer freezes.
