# A note of two lines in the inventory was refused

- **Found by** an independent test of inventories as spreadsheets save them.
- **Cause.** An unclosed quote would drop the rows after it, so a cell with a line break, two delimiters and a colon was refused. An ordinary note can have all three.
- **Fix.** Such a cell is refused only if a single line of it has the delimiters and the colon, as every row has. The check also covers CR line ends, with which an unclosed quote dropped rows silently.
- **Cost.** None. A note with such a line is still refused, since it looks like a row.
- **Failed first version.** It required a valid address in the cell. An independent test showed that a row with a quoted or mistyped address was then dropped silently.
- **Test.** `test_note_with_a_line_break_is_ignored`. `test_unclosed_quote_of_a_note_is_refused` covers the unclosed quotes.
