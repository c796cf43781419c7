# A command and a peer of different releases

**Found by** an independent test of the upgrade from 0.2.4, on real processes.

**Symptom.** The 0.2.4 command committed `members replace` on an upgraded fleet, and wrote a directory that crashed at every start.
In the other direction, the new `prune` made 0.2.4 peers write [stores that no later release replays](failed-migration.md).

**Cause.** A command decodes the ledger, signs changes and encodes checkpoints with its own types, and nothing compared them with the peer's.

**Fix.** Every signed request is a MessagePack body, so the two functions that send and read one compare the store and wire versions.
The peer requires them in a header. The command first reads them from `/v1/status`, since an earlier peer ignores the header.
A query parameter would not do: 0.2.4 ignores those on the recovery routes. Queries are not refused.

**Cost.** One status request per signed request. The operator's machine needs the peers' release for any change.

**Test.** `test_signed_requests_need_equal_formats_in_both_directions` in tests/compatibility/test_upgrade_order.py.
