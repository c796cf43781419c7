# A returning box starts again if its site's importer stops (open)

- **Found by** an independent test of the catch-up fixes: 68 and 69 s, with one model in 36 s.
- **Cause.** The box lacks the parent, so it waits for the model that the site's importer computes from the delta, and can use none of that import.
- **Not fixed.** No fix was tried. The wait stays, since without it the return alone delayed the whole site to 67 to 79 s. The box could take the parent over the LAN, and then join the delta's import.
- **Test.** `test_peer_that_awaits_a_delta_import_catches_up_in_time`, which is expected to fail with the kill.
