# `audit --all` waited for a paused peer in every round

- **Found by** an independent test of the audit, which took over 5 minutes with one peer stopped by SIGSTOP.
- **Cause.** Each search for a record, a model or its holders waited for that peer to time out again.
- **Fix.** A peer that has delayed a search is still asked, but awaited only if the others give too few results. A probe ends that as soon as it answers.
- **Cost.** Up to 8 probes while searches run. A list of at least 3 holders can omit a peer that has just returned.
- **Test.** `test_searches_for_many_rounds_wait_only_once_for_a_paused_holder`.
