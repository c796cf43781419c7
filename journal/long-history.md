# Peers and commands after 100,000 rounds and 10,000 changes

**Problem.** A fleet commits 105,000 rounds a year, and the longest run had 2,000.

`benchmarks.long_history` writes such a history into the stores of 7 real peers, with a pin as each change, and starts them. That is the worst case for the archive: each peer holds 71,000 rounds, where one of 4,000 holds 130.
The period is 8 s, so periodic work runs 19 times as often as at the default. One run per column, on a machine with a load average of 15 to 85, so CPU times vary by about 0.4 s.

| measure of one peer | 400 rounds | 100,000, before | after | after, `--keep-rounds 100` |
| --- | --- | --- | --- | --- |
| CPU time of a start, s | 1.5 | 2.7 | 2.8 | 2.1 |
| A return after 50 rounds: CPU time, s; received kB | 1.3; 15 | 8.8; 1,786 | 3.1; 25 | 2.1; 25 |
| CPU while running, % of a core | 3.0 | 49 | 5.6 | 6.5 |
| Received while running, kB/s | 2.9 | 80 | 3.4 | 8.5 |
| Slowest status request, s | 0.47 | 0.86 | 0.07 | 0.52 |
| Anonymous memory, MB | 61 | 104 | 92 | 77 |
| Ledger that a command downloads, kB | 1.3 | 3,100 | 1.6 | 1.6 |
| CPU time of 14 commands, s | 0.7 to 1.5 | 0.7 to 1.6, of 10 | 0.7 to 1.6 | 0.8 to 1.6 |
| A new member: CPU time, s; its directory, kB | 1.3; 16 | not run | 1.3; 3,100 | 1.9; 3,100 |

The status times are mostly the machine's load. Measured inside the peer, the longest iteration of the event loop took 0.13 s of CPU time, of which 0.09 s were a garbage collection.
In the column "before", the returning peer was also fenced by a mistake of the benchmark, which delayed its first vote. The last column is of an earlier commit, where a start beside an incomplete newest round caused one check of all rounds.

The fixes: [the archive's check and sync](archive-check-grew-with-the-history.md), [the commands' ledger](commands-downloaded-the-change-log.md) and [the rewritten logs](logs-were-rewritten-whole.md). A start also replays the log once instead of twice, and a catch-up yields to the event loop after every 256 signatures.

## What still grows

| what | size | why it stays |
| --- | --- | --- |
| A start lists the archive and replays the log | 1.3 s of CPU time | The files are the truth about what a peer holds, also after an operator's `cp`, so a stored index would need the same listing to be checked. The replay alone takes 0.05 s, so a stored roster was not built |
| The index of the archive, and the log, in memory | 31 MB, or 16 MB with retention | A peer answers for its copies without I/O. The manual now states 0.5 kB per archived round and change |
| A check of all rounds, after a loss, a change of the members or a replica's outage | About 10 s of CPU time, in groups of 1,024 rounds | Each copy may be affected |
| A return, and a new or wiped member | 16 bytes per missed round, and 150 per missed pin | The hashes prove the branch (rule S11), and only the signed changes prove a roster. A year of rounds with a pin in every tenth takes 190 s on 128 kbit/s, which exceeds P4. No fix was tried; it needs a signed snapshot of the roster. See `test_wiped_peer_on_128_kbit_fetches_a_log_of_10000_pins_within_60_seconds` |
| The state file | 1 bit per round: 13 kB | Each record commits to the set of unchanged rounds |
| Each check's pass over the list of held rounds | Part of the 2.6% above | It selects the sample |

**Not measured.** A fleet with symbols, which has one file per round on every peer. By reading, a start lists them, and the scrub and the refresh are already paced. `recover` and `audit --all` read every round by design.
