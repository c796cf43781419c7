# Full disks were reported as fences, and the advised recovery froze the fleet

**Found by** an independent test of an upgrade with 3 of 5 disks full, on real processes.

| symptom | cause | fix |
| --- | --- | --- |
| `status` called intact peers fenced, and advised `recover` | A quorum read had one answer for a fence and for a failed write | The second has an answer of its own, which counts towards no quorum either, and shows as a disk error |
| That `recover --yes` failed, and nobody voted once the space was back | The survey did not show that a survivor cannot save a freeze | It refuses before the freeze, and names those peers |

**Cost.** One more field in two messages. A disk that fails between the survey and the freeze still needs a second `recover`.

**Tests.** tests/simulation/test_full_disks_at_start.py.
