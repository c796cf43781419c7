# A transient EIO at a start fenced the fleet

- **Problem.** A start took `EIO` from `rounds/` for damage. If that hit a majority, as a storage network can after a power cut, they stayed fenced until a `recover`.
- **Why a fence is not needed.** It guards against a forgotten promise or vote, and the intact state file has both. Rule S3 only forbids reporting a vote whose
  model the peer cannot serve, and a running peer already withheld its promise for that.
- **Options.** Waiting in the start until the read succeeds would block a peer with one bad sector for ever, which today fetches the file again.
  **Chosen:** no fence if every failed read was `EIO`. A missing file or a wrong hash still fences.
- **What the first version missed.** Without the fence, an isolated peer would report the readable round before its latest (P4), so the held round no longer decreases.
  A test of that then found that a latest round in `archive/` was never held again once it became readable, since only `rounds/` was searched.
- **Model check.** `read_errors` in `spec/commit.pml` has no violation in 1.9 million states. Dropping the unreadable vote breaks agreement.
- **Tests.** The last three in `tests/simulation/test_disk_outages.py`.
