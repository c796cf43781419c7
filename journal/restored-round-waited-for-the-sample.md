# A restored round stayed on one disk until the sample reached it

- **Found by** an independent test. Among 2,600 rounds, one that was copied into `archive/` as the runbook says had no second copy for about 8 checks.
- **Cause.** The [schedule](archive-check-grew-with-the-history.md) took every stored round but the newest 48 for complete at a start.
- **Fix.** A start reads the change time of each archived record, in the background. A round whose record has changed since the first of those 48 is checked until all its replicas have it. `cp -p` cannot set that time, and a second restart does not forget it.
- **Rejected.** A check of all rounds after each start: it makes the replicas sync every file, which the schedule was built to end. A stored list of rounds: a new format.
- **Also fixed,** from a review: a loss did not extend the check to all rounds if the round's previous check had no result.
- **Cost.** One `stat` per archived round before the first check. If the clock was set back before the copy, the sample finds the round as before.
- **Tests.** `test_round_that_an_operator_restores_is_passed_on_by_the_first_check` and `test_loss_that_a_replica_reports_only_in_the_second_check_extends_that_check_to_all_rounds`.
