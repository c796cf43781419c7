# A note of two lines in the inventory was refused

- **Found by** an independent test of inventories as spreadsheets save them.
- **Cause.** An unclosed quote would drop the rows after it, so a cell with a line break, two delimiters and a colon was refused. An ordinary note can have all three.
- **Fix.** Such a cell is refused only if one of its parts is a valid address, which every row has.
- **Cost.** None. A note of several lines in which `HOST:PORT` stands alone between delimiters is still refused, since it looks like a row.
- **Test.** `test_note_with_a_line_break_is_ignored`. `test_corrupted_inventory_is_refused_or_keeps_every_row` covers the unclosed quotes.
