# A peer that skipped a record wrote no surplus

- **Found by** a review, and reproduced in the simulator.
- **How it showed.** Only a bare quorum stored a round. One of them stopped before it saw the record that counted on its surplus, and returned once the others had space again.
  It deleted its copy with only its quota of symbols. The round's margin was -1, so a minority could have destroyed it, until the others had refreshed.
- **Cause.** The latest record stood in for the skipped ones. Its count of holders is of a later round.
- **Fix.** For a round whose record it has skipped, a peer counts only the members that the latest record calls complete, since those have symbols of every older round.
- **Not chosen.** Fetching the skipped records makes the deletion wait for other peers.
- **Cost.** While many members are incomplete, a peer that skips rounds writes a surplus for the few copies that it still has.
- **Test.** `test_peer_that_skips_the_record_which_counts_it_still_writes_its_surplus`.
