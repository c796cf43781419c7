# A short collect timeout was ignored

- **Found by** two independent tests of the data path: with `--collect-timeout 1`, empty rounds took 5 or 13 s.
- **Cause.** The first plan of a round got the resend time of a failover.
- **Fix.** It gets at most the collect timeout. The same rounds now take 1.0 to 1.2 s on real processes.
- **Cost.** With a timeout below one heartbeat, a round can close before it hears of a pending update, which is then deferred.
- **Tests.** `test_short_collect_timeout_closes_the_first_plan`. `test_round_waits_past_its_timeout_while_that_costs_less_than_a_further_round` relied on the bug, since its peers
  first reported their pending updates after the timeout. They now report before it, and the assertions are the same.
- **What it had hidden.** The rounds of `lagging-peer-control-traffic` took 5 s instead of 1 s. At 1 s, a lagging peer received 4,431 B/s of control traffic, with a limit of 2,500.
  Adverts are now throttled too, on all its links from other sites (at most 2,306 B/s on 4 seeds). It then hears a coordinator late, so it no longer stands itself.
