# Misleading output of `status`, `sites` and `members`, and a counter that fell

**Found by** an independent test, and a trial of the manual.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| At a normal first start, `status` advised deleting `data/` | A new box cannot be told from a re-imaged one | The advice is to stop the peer, which is harmless. The runbook has the deletion | `test_status_at_a_first_start_advises_no_deletion` |
| `members` printed 3,900 equal warnings | One per box | One per message | `test_members_warns_once_while_every_box_checks_a_release` |
| A WAN counter was 0 for one round after `recover` | That record has no report | The metrics and each site's sum continue from the last report, and an unknown total is omitted | `test_wan_counter_does_not_fall_at_a_recovery` |
| `sites` averaged a loss across a rollback | It ignored replacements | The means start after the last one, and a note says so | `test_site_metrics_start_after_a_rollback` |
| `status` was `degraded` for a whole pause | Only a training cleared the trainer's error | In a pause, a running trainer clears it | `test_error_of_the_last_training_ends_with_a_pause` |
| The status line had a literal `\n\t` | The error had several lines | They are joined | `test_error_of_several_lines_is_one_line_of_the_status` |

The WAN bytes that a killed peer has not yet passed on, up to two rounds' worth, stay lost. Saving them would cost a flash write per round and peer. With 4 restarts in 20 rounds, 21% are missing (`test_wan_bytes_of_a_box_are_complete[restarted]`, expected to fail).
