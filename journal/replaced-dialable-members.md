# An outbound-only site never rejoined after its dialable members were replaced

- **Found by** an independent test on real processes.
- **How it showed.** While the site was cut off, both dialable boxes got `members replace`. The addresses stayed, but 120 s after its link returned the site was at round 2 of 73, with an acknowledged update that nobody else had.
- **Cause.** A dial that met another peer's certificate failed with `WrongPeerError`. A peer was asked for its later roster only on a connection that it had opened, and nobody can dial such a site.
  The simulator found peers by id, so it had no such error.
- **Fix.** After that error, `AddressFinder.contact_address` connects to whichever peer of the fleet has the address. The admission asks an unknown peer for its ledger as on an inbound connection, with the same proofs.
  A known member, as after two boxes have swapped addresses, is asked too, and is then dialled there. The simulated network now finds a moved or replaced peer by its address.
- **Elsewhere.** The dials to the peers that a recovery removed use the same call.
- **Cost.** A second handshake for each dial that meets another peer. No format changes.
- **Result.** The site rejoined 1 s after its link returned (real processes, one run).
- **Test.** `test_site_that_missed_the_replacement_of_every_dialable_member_rejoins`.
