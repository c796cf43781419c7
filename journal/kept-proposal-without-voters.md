# A round had no voters after the undo of a recovery

- **Found by** an independent test on real processes.
- **How it showed.** A site was cut off after its votes, and a mistaken recovery kept that proposal. After the undo its boxes served the round with no voters, and `audit` reported a violation of P1 for good.
- **Cause.** A kept proposal is stored without voters, which only the recovery after it explains. Its hash equals that of the other branch's round, so the rejoining peers kept it, and abandoned the recovery.
- **Fix.** A rejoining peer also moves the record and model of such a proposal to `data/abandoned/`, and the repair copies them back with their voters. The plan of an undo never counts the copies of rejoining peers.
  The round's symbols and the updates that are based on it stay. Fetching the voters at each read was rejected: a site with all 5 holders would make the substitutes delete the only copies that have them.
- **Elsewhere.** Symbol files carry voters too, and a restoration took those of any one file. It now prefers a file that has some.
- **Cost.** Up to 5 copies of one round are repaired. A store that has rejoined before this change keeps its record.
- **Test.** `test_proposal_that_an_undone_recovery_kept_is_served_with_its_voters`.
