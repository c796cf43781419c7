# Three errors in the inputs of the roster commands

**Found by** an independent test of the roster commands. `tests/unit/test_roster_commands.py` shows each. The fixes cost nothing.

| effect | cause | fix |
| --- | --- | --- |
| `members update --inventory --site` dropped a new address | The options were applied as the old row of the site's first member. NAME had the same mistake. | The options apply to the result of the inventory. |
| `members replace --address` reset `api_address` | Neither local address was kept if the address changed. | `api_address` is kept unless it is on the old host. |
| A token of two lines was printed in a traceback | Only an empty token was refused, and the HTTP library quotes an invalid header. | A token must be one line of printable ASCII. |
