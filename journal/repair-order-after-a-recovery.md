# Rounds with two copies waited while others got their fifth

- **Found by** an independent check of a client record. Four of six disks were wiped, and `recover` kept all six members.
- **How it showed.** 26 s after the recovery, and after a power loss of the whole fleet, 37 of 158 rounds still had two copies, while 44 had five or six.
  No round was lost, and all had five copies at the end of the run, 81 s later.
- **Wrong guess.** That each wiped holder fetches its own rounds in turn. The urgent queue existed and was served first.
- **Cause.** The urgent repair asked the first three peers of the placement, whichever peers had the round. With two copies elsewhere, that is three urgent
  fetches where one is needed, so most urgent work made fourth and fifth copies.
- **Fix.** The repair starts from the confirmed holders and adds peers up to three, from other sites first. Its request carries each round's count of copies,
  and a holder fetches the lowest count first. Sorting only on the requester is not enough, since several requesters fill one queue.
- **Measured** (simulated, 59 rounds, 24 with one copy and 35 with two). No round had one copy 4 s after the repair began, and none had two after 13 s. One had five by then.
- **Left.** The order is per holder. One with no urgent job makes fourth copies while another still has urgent ones.
- **Tests.** `tests/simulation/test_repair_order.py`.
