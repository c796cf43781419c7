# Choosing hubs by their speed: not built

Every site waits for the slowest hub. The idea was that each box states its CPU time for rebuilding the model, and that the election moves the slowest of its hubs behind the four backups, which keeps the rotation.

The traces of 1,000 peers on separate machines do not support it. The median batch was at the hubs after 6.7 s instead of 4.4 s in rounds 8, 10 and 18.

| round | the busiest hub's CPU s; run queue s | the median hub's |
| --- | --- | --- |
| 6 | 2.9; 1.7 | 1.9; 1.1 |
| 8 | 3.7; 2.1 | 2.1; 1.1 |
| 9 | 3.9; 1.7 | 2.5; 1.3 |
| 10 | 3.1; 5.0 | 2.0; 1.2 |
| 18 | 3.2; 6.7 | 2.5; 1.5 |

Round 9 had the hub with the most CPU time, and was not delayed. In rounds 10 and 18 the hub waited for a core that other peers used, and the VM of round 18's hub had hubs with 1.6 to 2.1 s of run queue in rounds 6, 8 and 9.
So an earlier measurement would not have predicted these delays. Those VMs were even. On VMs that stay 2 to 3 times slower the design may still gain, which only such a cluster can measure.
