# A mistaken recovery halts the fleet through a wiped member

- **Found by** an independent test on real processes. A cut-off site was removed, and its operator ran `recover` there. The fleet went on after the link had returned, until one member started wiped or with an old roster. Then every member halted for good.
- **Cause.** That member does not know of the removal. It obeys the signed recovery and passes it on, and the others obey a member.
- **Still open.** A lost majority that has removed the survivors gets the same proof in the same way. Ignoring it would let that majority go on committing a second history, so the halt stays.
- **Test.** `test_recovery_by_removed_peers_does_not_halt_the_fleet_through_a_member` is expected to fail with a wiped member, and passes with an intact one.
