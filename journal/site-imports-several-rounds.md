# The peers of a slow site imported different rounds at once

**Found by** an independent load test with a record of clients' requests.

**How it showed.** Six peers on a link that carries a model in 8 s lagged by up to 99 s, with rounds of 2 s and no fault.

**Cause.** Each peer took the newest round when it became free, and each round had another importer. So up to six models shared the link, which kept the peers out of step.

**Fix.**

- A peer that lags joins the import in its site that is nearest to its end.
- Peers that lack the previous round rank their site in a fixed order, so a new round adds no importer.
- A peer that abandons a download says so at once, and those that it supplied follow. They waited 18 s for further chunks, and then all imported.

With only the first of these, 12 simulated peers still missed 60 s. With all three, the longest lag of 3 to 12 simulated peers was 36 s for a model of 16 s, and 40 s for one of 19 s (7 runs).

**Test.** `test_site_follows_rounds_that_are_shorter_than_a_download`.

**Still open, but [reduced later](control-traffic-delayed-a-slow-site.md).** With 8 real peers on 1 Mbit/s, a model of 19 s and rounds of 2 s, an independent test measured lags of 61 to 89 s. Two traced runs had 62 and 72 s.
Nearly every model had a single importer, and still took 26 s or more: only 14.4 of the link's 24.2 MB were chunks. Heartbeats took 2.9 MB despite the throttle, and small replies 1.6 MB.
The throttle bounds each link, and a site has many. A bound per site was not attempted. The simulator's frames up to 1,500 bytes take no bandwidth, which hid this.
`test_control_traffic_of_short_rounds_leaves_a_slow_site_time_to_catch_up` shapes them too, and failed on 1 of 3 seeds with 12 peers and a model of 20 s.
