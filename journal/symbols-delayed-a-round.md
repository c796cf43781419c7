# The symbols of a returning site delayed its next round

**Found by** an independent test, which release 0.3.0 passes: a site of 20 peers returns after 20 rounds, on a link that carries the model in 39 s.

**How it showed.** The site lacked the next round for over 100 s.

**Cause.** A trace of all requests showed that the [repairs](repairs-delay-a-round.md) were not at fault. Each peer fetched its missing symbols by itself, outside the site's flow control.
When the round arrived, 17 requests of 256 KiB were under way or about to be, which is a whole model, and each took 20 to 79 s. Pauses between requests do not limit how many peers ask at once.

**Fix.** A refresh reads through the same peer as the repairs, one piece of its flow control at a time, and so also yields to a round. A short reply widens the window only by its true size, because the symbols of a bare record are tiny.

**Elsewhere.** A restoration still reads symbols directly. Only one peer runs it, and the round has no copy meanwhile.

**Result.** 50 s (real processes, one run).

**Cost.** Symbols cross the LAN once more. `ReadSymbols` names its owner, and `ReadForRefresh` is a new message.

**Test.** `test_symbols_of_a_whole_site_do_not_delay_a_new_round`.
