# A model of many tensors exceeded the documented memory

- **Found by** an independent test: a peer needed 307 MB instead of 231 with 100,000 tensors, and 437 instead of 267 with 150,000.
- **Cause.** Not the layout, which keeps 0.6 kB per tensor, about what the documented 7 copies of its header entry allow. The header of each submitted update was in memory three times at once:
  as msgspec's table, as tensors with their sort keys, and as the nested lists of the strict JSON check. That took 86 MB for 100,000 tensors.
- **Fix.** The strict check runs first, and all entries share one list in its result. The parser frees each entry once it has its tensor, shares equal shapes, and sorts without building keys.
  A submission then takes 27 MB. The checks and the order of their errors are the same.
- **Result** (3 real peers, one run each): 201 MB instead of 266 with 100,000 tensors, where 237 are documented, and 253 MB with 150,000 in `compact`, where 288 are.
- **Not chosen.** Skipping the parser for a header that equals the model's would help only clients that write the same bytes.
- **Elsewhere.** `init` and `model set` use the same parser. A built-in trainer hands in no header.
- **Test.** `test_peer_with_many_tensors_stays_within_the_documented_memory`.
