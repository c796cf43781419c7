# A wrong address for the last dialable box stranded the fleet

- **Found by** an independent test, whose [fix](independent-test-of-nat-and-upgrades.md) left two cases open, and by random seed 1600000288.
- **How it showed.** The only box that other sites could dial got a wrong address. After a restart no site reached another, so no change could correct the roster.
  Likewise, a wiped one-box site behind NAT never rejoined once every dialable member of its first roster had moved or left.
- **Cause.** The check of a change was skipped if any dialable member kept its address, even one that was down, and in every fleet that declared no outbound-only site. And a peer dialled nothing but its own roster's addresses.

## Fix

1. `membership/address_admission.py` also refuses a change that gives up an address which is shown to work, unless one of the new roster is shown to work too.
   Refusing every change without that evidence was rejected: the removal of a dead box needs only a quorum, and a site whose public address has changed is corrected in steps.
2. No check covers a box that fails later. So a peer without quorum contact, or a gateway without a link to another site, dials the members' former addresses, which are in its ledger. A member that answers is dialled there until such a dial fails or the roster changes.
   The fleet thus reconnects by itself, logs the wrong address, and can commit the correction.
3. If no address that a box has ever known works, and nobody can dial it, only an operator can tell it one. It reads the optional file `seeds` before each such dial, so no restart is needed.
   A key in `peer.toml` would stop earlier releases, which start first. A seed is only a hint: the certificate and the signed changes decide as before.

The simulated operator no longer keeps an address of the first roster. It gives seeds to a box behind NAT that knows no address which works.

- **Cost.** Up to two dials per 2 heartbeats from an isolated peer, and none in a fleet without former addresses or seeds. A removal or move may take two more handshakes. No format changes.
- **Not covered by the check.** Evidence comes from the asked peer's own dial-back status, or its handshakes with other sites. So it cannot show that another box of its own site is the last that works.
- **Tests.** `test_last_address_that_works_is_not_given_up`, `test_fleet_restarts_with_a_wrong_address_for_its_last_dialable_member`,
  `test_wiped_box_that_knows_no_current_address_rejoins_through_a_seed` and `tests/unit/test_seed_file.py`.
