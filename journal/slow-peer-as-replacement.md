# A peer with a slow uplink replaced a lost hub

- **Found by** the row `failover-with-unacknowledged-update`, on about half of the seeds: the commit took 28 to 51 s instead of at most 20 s.
- **Cause.** A peer withdrew from the election only after a finished upload had measured its uplink, which takes longest on the slowest link.
- **Fix.** It also withdraws while a transfer is overdue, a probe shows that its own uplink is the cause, and the rate is as low as that measurement requires.
- **Cost.** Probes during an overdue second copy. A peer that was elected before its first probe still becomes a hub, which fails `relay-port-slow-after-acknowledgement` on seed 2.
- **Tests.** That row, and its seeds in `tests/simulation/test_scenario_seeds.py`.
