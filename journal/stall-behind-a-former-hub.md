# Coordinators stepped down in turn behind a slow former hub

- **Found by** a variant of the row `only-fast-source-was-slow` in which the uplink stays slow. Four coordinators in a row began to read the same partial sums from the former hub, and the round missed P5.
- **Cause.** With slow sites, the progress rule expects little gain from a resend, so the stall timeout came first. That blamed the coordinator, and its successor started the read anew.
- **Fix.** At that timeout, the former hubs of the unfinished shards are excluded. The coordinator steps down only if there are none.
- **Cost.** The sites resend those chunks. A coordinator that is itself the cause stays for one more plan.
- **Test.** `test_stall_of_all_hubs_excludes_their_former_hub`.
