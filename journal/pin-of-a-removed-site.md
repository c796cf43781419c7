# The pin of a removed site blocked a prune, and bad input gave tracebacks

- **Found by** an independent test on real processes. After `members remove --site canary`, that site's pin refused `prune`, and no peer showed it.
- **Cause.** No change removed the pins of a site without members.
- **Fix.** The ledger drops them with any removal, move or recovery, and those of an earlier release with the first new change. The refusal of a prune names the site. A site's config stays, since `config show` lists it and it blocks nothing.
- **Bad input,** from the same test:

  | input | was | cause and fix |
  | --- | --- | --- |
  | An escape sequence in a model's tensor name | Sent to the terminal | `main` printed errors as they were, and now escapes them |
  | A model or key file above the memory | `MemoryError` | A key is read up to 1 MiB, and the model's error is converted |
  | `--keep-rounds` with 400 digits | `OverflowError` | The message formatted an integer as a float |
  | `upgrade 0.0.0` | Success | 0.0.0 stands for no upgrade, and is refused |
  | A change of 500,000 nested arrays | 500 | `SignedChange.decode` converts the `RecursionError` |

- **Cost.** A site that loses all its members and then gets new ones needs its pin again.
- **Tests.** `test_pin_ends_with_the_last_member_of_its_site`, `test_deeply_nested_change_is_malformed`, `tests/launcher/test_bad_input.py`.
