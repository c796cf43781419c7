# A member with a wrong address counted itself as dialable

- **Found by** an independent test on real processes.
- **How it showed.** Through such a member, the last one that other sites could dial was removed.
- **Cause.** The check trusted the asked peer's dial-back status, which came from connections to its former address.
- **Fix.** A peer that has moved counts itself only if it can also connect to its address in the roster. Resetting the status does not suffice, since peers that have found the former address keep dialling it.
- **Cost.** Behind a router without hairpinning, a moved peer needs the evidence of another site, or the change must go through a peer there.
- **Test.** `test_member_with_a_wrong_address_does_not_count_itself_as_dialable`.
