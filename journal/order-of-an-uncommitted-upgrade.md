# A removed member could start a release whose upgrade never committed

**Found by** a review, and recorded as a limit of [fleet upgrades](fleet-upgrades.md). A removed box that held a signed, uncommitted order could witness it with its own key.
A peer that had missed the removal, or any peer after a later recovery, then started that release, from which there is no way back.

**Cause.** The admin signed the order before the vote, so the proof of its commit rested on one witness. No receiver can judge every witness: it may lack the removal, or be on another branch.

| option | result |
| --- | --- |
| Apply lock-outs across recoveries | The survivors could not follow an honest lost majority (`LOCK_OUT_SPANS_RECOVERIES`), and the lagging peer remains |
| Several witnesses | The preamble cannot change, and a commit that only one peer has learnt would stop the fleet |
| Sign the order after the commit | Chosen |

**Fix.** `hubfleet upgrade` commits two changes. The first, the *decision*, has only the release, so no proof can be made of it, and it switches nobody. The command signs the order once its peer's ledger has the decision.
So every order that exists names a release that the fleet has committed to. The preamble and the switch at the order's commit are unchanged.

A removed box can still pass on an order whose own change has not committed. The peer that believes it would be alone in the new release, since the others reject that witness.
So a peer whose ledger has the decision accepts the order from anyone, and witnesses it itself.

**Limits.** The commands of earlier releases signed the order first. For those orders the witness check remains the only protection.

**Cost.** One more round, which a change closes early. If the command ends between the two changes, the fleet runs on in its release and refuses a lower one, and repeating the command completes the upgrade.

**Tests.** `test_upgrade_that_never_commits_signs_no_order`, `test_repeated_command_completes_a_decided_upgrade` and `test_decision_switches_nobody_and_the_fleet_follows_a_box_that_a_removed_one_has_switched`.
The search `decision` of spec/upgrade.pml holds `NO_EARLY_START` without an exemption. The promise check's `commit_on_one_peer` now sets its trap after the decision.
