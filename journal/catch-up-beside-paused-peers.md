# A returning box waited for the paused peers of its site

**Found by** an independent test of the catch-up fixes: 70.8 s in a site of 5, with 41 s per model.

**Cause.** A box leaves the import to the peers that rank before it, unless a port probe shows that they have stopped. A paused process still listens.

**Fix.** From the second probe on, a peer that listens must also finish a handshake. The case then took 59.5 s, in one run on a loaded machine, so the margin was thin: three later runs took 58 to 62 s.
The second probe waited for a whole step, which is 12 s on that link. It now follows within two heartbeats, and three runs took 52 to 55 s.

**Cost.** Handshakes inside a site that has supplied nothing for a whole step. A peer that is too busy for one causes a second import.

**Test.** `test_peer_catches_up_in_time_while_the_rest_of_its_site_is_paused`
