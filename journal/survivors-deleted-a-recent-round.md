# The survivors deleted the last copies of a recent round

- **Found by** an independent test with a record of clients' requests. The 5 holders of the latest round were destroyed in a fleet of 11. The 6 survivors had it, committed two more rounds, and all deleted it.
- **Cause.** A copy in `rounds/` was freed by the record that counted the round as archived, whose confirmations were up to two rounds old. Only holders repair.
- **Fix.** The peers up to the tenth voter on the round's ring ask its live holders just before they delete. Without 3 archive copies they archive the round as a new one, and keep their copy until 3 peers confirm.
  In the real case the round is then on 5 survivors.
- **Rejected.** Every peer asking: 4,000 handshakes per holder and round. Trusting `live_peers`: it lists a holder that was wiped and has returned, or was destroyed after the check.
- **Cost.** About 5 small requests per round from each of those peers: 50 to 100, and more in a round whose voters were mostly absent two rounds earlier. They delete one round trip later, and keep the copy while 3 holders cannot be found.
  An outage of 3 holders of a recent round makes surplus copies, which are released after it.
- **Test.** `test_recent_round_survives_the_destruction_of_its_holders`. Without the fix, no copy was left of the round before the latest.
