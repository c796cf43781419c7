# Weights that one machine computed alone

- **Found by** a review of the arithmetic, and shown with a patched peer: a coordinator that multiplied its coefficients by 4 committed a fourfold step. `status` was `healthy`, and `audit` passed.
  In the simulator, so did wrong clip factors, rejections, metrics and peaks, and a relay's wrong shares and metrics.
- **Cause.** A checksum is combined with the coefficients of its sum, so the two agree whatever those are.
- **Fix.** `aggregation/cross_check.py`. A relay or coordinator sends the digests of its input manifests to another peer, which repeats the computation and returns the digest of its result.
  Two equal results decide, and a peer with another one is named. A hub usually has the manifests, and any other peer fetches them, so a fleet with one hub is checked too.
  The draft carries the digest of the confirmed members, with which a successor verifies the copy that it takes from a hub.
- **Why there.** A voter that refused a record could block a round for ever, since phase 1 can force that record. A check in each hub needs a second hub, and cannot tell who is wrong.
  The hubs get their requests only after the check, since they would take a wrong checksum for their own fault.
- **Equal bits.** `pow` and `log2` depend on the C library, and Python 3.12 changed `sum` of floats. Either could make correct peers accuse each other, so the limits no longer use them.
  A later change of these rules must raise the wire version.
- **Cost.** One round trip per round, and two per batch, usually in the site. A silent peer costs a quarter of a heartbeat interval before the next is asked.
  The first version asked a silent peer again after one request timeout, and a review showed that many of them could then hide a live one (tests/unit/core/test_cross_check.py).
- **Test.** tests/simulation/test_faulty_weights.py, and `coefficients` in tests/cluster/test_wrong_arithmetic.py
