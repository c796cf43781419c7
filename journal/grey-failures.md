# Grey failures on 400 peers

A starved hub, a yard at a quarter of its rate and three flapping sites may together cost the others 10 s per round. With 64 real peers they cost 6.5 to 16 s.
There the affected peers exceed the 5% that a round may leave out, so the question was whether the target's fleet of 400 has the problem at all.

Simulated: `python -m benchmarks.failover --fault grey --peers 400 --max-site-size 100 --round-period 20 --training-time 3`, seed 0, at 2daac6e7. A round without a fault takes 20 s.

| fleet | start of the faults in the round | the next four rounds, s | late updates of the others, in the first |
| --- | --- | --- | --- |
| 400 peers | 10% | 21.4, 25.0, 18.5, 18.1 | 0 |
| 400 peers | 60% | 21.3, 24.1, 18.1, 26.4 | 0 |
| At most 6 per site (168 peers), shortly before | 10% | 30.1, 15.4, 22.2, 18.3 | 0 |
| The same | 95% | 22.4, 23.7, 18.6, 20.8 | 0 |

So the worst cost at 400 peers is 6.4 s, and nothing was changed. In the round of 30.1 s the starved hub was replaced before the opening, and the close came 9 s after it.
The likely cause is that a round waits a request timeout beyond the stated upload, also if only stragglers are in transit. 
**A failover renewed that wait.** 400 real peers on separate machines lost 9.4 s in one run. The starved hub was replaced 5 s after the opening, and the round then waited 4 s more for three flapping sites.
If only stragglers are in transit, their timeout now counts from the flush, and a new plan leaves them one heartbeat and an upload.
In the simulator, a hub that fails while a round waits for one slow box cost 4.7 s, and now costs under 3 s. The benchmark above gives the same rounds with and without the change.
[A second run on separate machines](release-on-4000-peers.md#grey-failures-on-400-peers), after that change, lost 10.6 s.

**The exact precision's latency** needed no change either. The simulated 24 peers have a p99 of 97 s, of which the links need 85 s. A real run gave 100.7 s, where an earlier one had 123 s. The difference was not traced.
