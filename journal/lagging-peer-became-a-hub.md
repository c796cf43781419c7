# A peer that lagged by ten rounds became a hub

- **Found by** CI: seed 9 of `catch-up/lagging-peer-finishes-downloads`, after a change of timing. All figures are simulated.
- **How it showed.** The peer on 50 kbit/s was a hub of round 15 while it held round 4. Shards filled its link for 27 s, and the fleet committed nothing meanwhile.
- **Cause.** Its links are muted while it lags, so the coordinator had no cache of it for that election. A peer without a status counts as `UNVERIFIED`. All others were worse:
  their earlier uploads to this very peer had been slow, so they stated `SLOW_LINK` or `INELIGIBLE`. The coordinator completed the hubs with the only peer that it knew nothing about.
- **Fix.** When it completes the hubs, the coordinator takes last those neighbours that lack a status in this election, and whose latest cache says that they are ineligible.
- **What failed.** The first guess was the peer's turn as coordinator of round 6. Taking every ineligible neighbour last changed nothing, since all were.
- **Not changed.** A sender still takes a hub's slow downlink for its own slow uplink, until its next timely transfer. A lagging peer that is no neighbour of the coordinator has no known status.
- **Cost.** None. **Test.** The scenario, unchanged: seeds 0 to 9 pass, and 9 failed before.
