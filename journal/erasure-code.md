# Erasure-code symbols of every round

**Problem.** From 11 peers on, a minority can be [all 5 holders of a round](all-holders-destroyed.md). The loss of a random half of the boxes destroys 1 round in 32.
Each peer has every round for a moment, so it can keep a small share of it without any traffic. It must compute only its own share, for a fleet of 11 to 10,000, and the shares
must stay valid when the roster changes.

## The code

CPU time on one core of a shared AMD EPYC VM: the median of 3 for an encode, and one run for a decode. The encode is what one peer needs for its own share. The
Reed-Solomon codes have one fragment per peer, and a quarter of the fragments decode.

| code | model | encode, for 11 / 24 / 1,000 / 4,000 peers (ms) | decode (s) |
| --- | --- | --- | --- |
| Sparse XOR in NumPy (chosen) | 4 MB | 10 / 3.6 / 0.2 / 0.1 | 0.12 to 0.20 |
| | 80 MB | 202 / 61 / 2.5 / 0.9 | 1.3 to 1.8 |
| `reed-solomon-leopard` 0.2.1 | 4 MB | 19 / 11 / 11 / 16 | 0.02 to 0.07 |
| | 80 MB | 1,149 / 619 / 460 / 634 | 0.75 to 1.9 |
| `zfec` 1.6 | 4 MB | 5.4 / 5.3 / refused / refused | 0.02 to 0.03 |
| | 80 MB | 62 / 54 / refused / refused | 0.17 to 0.63 |
| `pyeclib` 1.8, ISA-L Cauchy | 4 MB | 18 / 5.2 / refused / refused | under 0.01 |
| | 80 MB | 354 / 146 / refused / refused | 0.10 to 0.13 |
| `raptorq` 2.0 | 4 MB | at least 20, for its setup | 0.02 |
| | 80 MB | at least 295 | 0.29 |

- `zfec` stops at 256 fragments, and `pyeclib` also refused 1,000.
- Leopard computes all fragments at once, 4 models of memory on every box. Its fragments belong to one fleet size, so a larger roster needs a new encoding.
- RaptorQ is the right kind of code. But its Python binding returns only all source packets and the first N repair packets, so the last peer would compute those of all others.
- The XOR code is under 100 lines. With 1,000 peers on one machine it costs 0.2 core-seconds a round, where Leopard would cost 11.

A symbol is the XOR of 31 of 1,024 blocks. The payload is cut into stripes of 512 KiB, so nothing is copied for padding and each stripe stays in the cache.
The decoder inverts the bit matrix once with Python integers, and multiplies each stripe by the method of four Russians.

| spare symbols | 0 | 1 | 2 | 4 | 8 | 12 | 32 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| rank failures in 2,000 seeds | 1,415 | 823 | 461 | 131 | 9 | 0 | 0 |

That is the 2^-spare of a dense random matrix, so 32 spare symbols fail about once in 4 billion.

## The refresh

Wipes, replacements and growth use up the margin, and older rounds have no symbols. These designs were weighed, and only the last was built:

| design | finding |
| --- | --- |
| One peer surveys the margins, and pushes symbols where they are low | It moves the fewest bytes, but needs an owner, a periodic survey of the whole fleet, and a second path for the upgrade |
| A peer without symbols downloads the model | No new message, but 1,000 times the bytes at 4,000 peers |
| A peer without symbols has a holder encode them | The rule is local: every peer has its quota of every round. A wiped box downloads 4/n of the archive, beside the 5/n of its copies |

A refresh that finds no copy has the round restored, since the [independent test](independent-test-of-symbols.md) lost a round to two successive minorities.

The survey remains only for the audit, the restoration, and a removal. That one waits only if it lowers some margin to below 0 and a staying peer can still refresh.
Waiting for every peer's refresh would have blocked the removal of a stolen box for the whole backfill after an upgrade.
A quota is replaced only below 1.25 times the need, since otherwise each removal would rewrite every file of the fleet.

## Files

One file per round is 105,000 inodes and 210,000 fsyncs per box and year. At 4,000 peers and 80 MB a file has 79 kB, and ext4 has an inode per 16 kB, so the bytes run out first.
Segment files would save the inodes and one fsync in two, but need torn-write recovery, and a rewrite for each prune, refresh and recovery. They were not built.

## On real processes

11 peers with an 80 MB model, on one loaded machine. Release 0.3.0 wrote 6 rounds, and 35 s after the upgrade every peer had symbols of all. After the 5 holders of round 1 were wiped,
`restore-round` took 11 s until 3 peers held it. The wiped peers had their symbols again 52 s after their start.

Median seconds per round of `cluster up --trainer noop`, with back-to-back rounds, in alternating runs of 620cb6d and its parent. Other work kept the load of the 32 cores between 42 and 150,
so a change of under about 20% would not show.

| fleet | without symbols | with symbols |
| --- | --- | --- |
| 24 peers, 4 MB | 0.72, 0.73, 0.74, 0.79, 0.83, 0.83, 0.92, 1.19 | 0.70, 0.70, 0.71, 0.79, 0.80, 0.80, 1.14, 1.19 |
| 100 peers, 4 MB | 1.78, 2.05, 2.51 | 2.00, 2.02 |
| 11 peers, 80 MB | 7.14, 7.43, 8.17 | 7.48, 7.79, 8.33 |

## Wrong guesses and limits

- A target of 2 x 1,024 symbols gave 341 per peer of 11, so 3 peers had 1,023 and the margin was 2 instead of 3. The target is now twice the required count.
- Rounding the cap of 10 models down left 8,545 peers at 60% with one symbol each, too few. It is rounded up.
- The first test of the replacements' wait also passed without the wait, since the refresh was faster than the next change.
- The simulator found that a prune between the destruction and the restoration loses the record that the prune keeps. A pruned round has no symbols, or a prune would free less than half of the space.
- A checksum does not show a symbol that was computed wrongly. The restoration verifies the hashes, and tries up to 16 random sets of peers, each of which avoids one faulty peer with a probability of a half or more.
