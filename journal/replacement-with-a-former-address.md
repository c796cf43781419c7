# `members replace` wrote a directory that listened on a former address

- **Found by** an independent test on real processes.
- **How it showed.** After `members update --address` and an edit of the box's `peer.toml`, a replacement's `listen_address` was the former one.
- **Cause.** The new directory inherits from the operator's copy of the old one, which no command updates. Only an address given to `replace` itself counted as a move.
- **Fix.** A `listen_address` is not inherited if its host or port is one that the member had in any earlier roster, and has no longer. Never inheriting it after a move was rejected, since a box behind a forwarded port keeps its own.
- **Elsewhere.** An `api_address` on a former host had the same mistake.
- **Cost.** None.
- **Test.** `test_replacement_inherits_only_the_addresses_that_are_still_valid`.
