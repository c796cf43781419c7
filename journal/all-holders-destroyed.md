# An old round is lost with its 5 holders

**Found by** the promise check: the 5 peers that a scenario destroyed were the holders of round 1.

**Cause.** A round survives the loss of any 4 peers, and a quorum that of any minority. The two agree in fleets of up to 10 peers, and in no larger one.

**No placement of whole copies is both safe and small.** If a round has no more copies than a minority has peers, that minority can be its holders. So it needs 2,000 copies among
4,000 peers: 40 MB per box and round, or 4.2 TB per box and year instead of 10 GB. No faster repair helps, since the holders can be lost at the same moment.

| attempt | result |
| --- | --- |
| One copy more than a minority, in the simulator | With 21 peers and 11 copies, every round outlived the wiping of 10 holders. The placement table took 0.06, 0.6 and 6.7 s for 100, 200 and 400 peers, and the disks above are out of reach. Not kept. |
| An erasure code with one fragment per peer, any quorum of which rebuilds the round | It needs only 2 models per round in the whole fleet. A Cauchy code over GF(2^16) in NumPy made one fragment of 80 MB for a quorum of 2,001 in 0.13 s, so a rebuild would take about 250 s. Only that kernel was written. |

So a fix is possible, and it is the code. It is safe only once every peer has its fragment, so it also needs fragments for the rounds that a peer has missed, a new encoding of the whole archive at each roster
change, and its own removal, prune, recovery and store format. None of that exists.

**Test.** `test_old_round_survives_the_destruction_of_a_minority`, which was expected to fail. [The erasure code](erasure-code.md) has since fixed it.
