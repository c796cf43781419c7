# A lower `--max-staleness` expired updates that were acknowledged during the command

- **Found by** an independent check of a client record, with no fault. Four boxes got a 202 after the command had closed the round. It exited with 0, and all four updates expired within 10 s.
- **Cause.** The command only asked which updates were held, so its evidence was old at the commit. The check also assumed the next round, although the change could be offered for a later one, in which more updates expire.
- **Fix.** Every peer takes the lease of a removal, which stops its acknowledgements across restarts, and then reports its updates, including those that it is still writing. It copies nothing, and still takes others' copies.
  The loss is checked again for each round. A lease outlasts the round in which it was taken, so the answers of a large fleet do not expire while they are collected.
- **Cost.** New updates get 503 in the whole fleet while the change commits, and after an interrupted command until the round ends. A box that is cut off meanwhile refuses them until it returns. `Client` retries that.
- **A regression of the first version.** After a restart, every marker meant a removal, so the box refused the copies of a repair, and an independent test lost an update. The marker now says which it is.
  That test also showed a box that was off during the survey, returned and acknowledged. A peer with the lease now refuses a new copy from an owner without it.
- **Test.** `test_no_update_is_acknowledged_while_a_lower_max_staleness_commits`.
