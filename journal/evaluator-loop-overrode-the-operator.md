# The evaluator loop replaced an operator's pin with a worse round

- **Found by** an independent test, which pinned or unpinned while the loop scored the old pin.
- **Cause.** The loop read the pin, evaluated it, and then pinned without a condition.
- **Fix.** `model pin --if-pinned ROUND` compares the pins of the roster for which it signs the change. A later change makes that signature invalid, so the comparison holds at the commit.
- **Not chosen.** Reading the pin again in the script leaves the start of a command as the window.
- **Limit.** A change with the admin key outlasts those of signing keys by design. So a loop with the admin key can still override a signing key's pin that commits while its own is pending. The manual gives the loop a signing key.
- **Test.** `test_loop_keeps_what_the_operator_commits_while_it_scores_the_old_pin`.
