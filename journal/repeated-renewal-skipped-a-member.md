# A repeated renewal skipped the member that had been off

- **Found by** an independent test of the operator's commands, on real processes.
- **Symptom.** After `certificates renew --older-than 0` with one box off, the documented repetition renewed nothing and exited with 0.
- **Cause.** The selection used only a certificate's age, and that box's was under 30 days.
- **Fix.** Before a renewal without names, `admin/renewal.json` records the generations to revoke. The next one also selects the members for which the roster still accepts those.
- **Cost.** The repetition needs the same admin directory. With a read-only one, the command says that the repetition must name the members.
- **Test.** `test_repetition_renews_a_member_with_a_recent_certificate_that_was_off`.
