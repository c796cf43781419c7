# Why a withheld promise needs no change of the model

A peer whose device fails to read the model of its vote gives no promise, and is not fenced. In spec/commit.pml any peer may ignore any request for ever,
so those executions are already searched.

- The peer has forgotten no promise and no vote, so its answers to quorum reads stay true.
- It votes in a later ballot only after its promise for that ballot, so it cannot help a value that ignores its earlier vote.
- A promise that reports a vote still follows a verification of that model, so each quorum of promises has a holder (rule S3).
- If the file stays unreadable, the peer gives no further promise in that round, like a peer that is off.
