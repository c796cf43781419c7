# Few sources left a link with a long round trip idle

- **Found by** CI. `test_large_model_arrives_in_time_at_a_round_trip_of_600_ms` began to fail with an unrelated change to the hubs. Before it, three seeds took 51, 40 and 42 s of the allowed 60,
  and the case with two other sites was a known issue.
- **Cause.** Each source got two requests of 1 MiB at a time. At 600 ms, two sources then deliver 400 MB in about 60 s, whatever the link. I did not count the sources of the failing run.
- **Fix.** Once the pacer's requests have their largest size, and the shortest round trip exceeds 0.25 s, one source may fill the pacer's window. A thin or congested link never reaches that size.
- **Result,** simulated: 39 and 40 s with four other sites, and 38 s with two.
- **Cost.** Such a peer can have 8 requests queued at one source instead of 2. A source that is slow, or not yet measured, still gets one.
- **Test.** The same, whose second case is now required.
