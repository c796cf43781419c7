# A second replacement inherited the address from before the first

- **Found by** an independent test on real processes.
- **How it showed.** After `members replace --address --output-directory`, the next replacement listened on the first address.
- **Cause.** The [former addresses](replacement-with-a-former-address.md) were those of the member's current id, and a replacement changes the id.
- **Fix.** They are now those of every roster entry with that name. It costs nothing.
- **Test.** `test_replacement_inherits_no_address_that_an_earlier_replacement_has_changed`.
