# A member with a wrong address counted itself as dialable

- **Found by** an independent test on real processes.
- **How it showed.** Through such a member, the last one that other sites could dial was removed.
- **Cause.** The check trusted the asked peer's dial-back status, which came from connections to its former address.
- **Fix.** A peer that has moved counts itself only if it can also connect to its address in the roster. Resetting the status does not suffice, since peers that have found the former address keep dialling it.
- **Cost.** Behind a router without hairpinning, a moved peer needs the evidence of another site, or the change must go through a peer there.
- **Test.** `test_member_with_a_wrong_address_does_not_count_itself_as_dialable`.

## Other sites now test the address
- **Found by** a review. Without hairpin NAT the removal was refused, and with another program at a wrong address it passed.
- **Cause.** A dial from the peer's own box says nothing about other sites, and an open port is no member.
- **Fix.** The peer asks up to 8 live members of other sites for a handshake at its address. They dial only the sender, and only where their own roster has that address.
- **Cost.** One new request, `ProbeAddress`. The cost above is gone.
- **Test.** `test_removal_through_a_moved_member_depends_on_whether_other_sites_reach_it`, which was an expected failure.
