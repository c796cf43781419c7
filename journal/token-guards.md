# Two gaps in the guards of the API token

**Found by** an independent test of the secrets: commands used a token file of mode 0644 silently, and `Client(address, token)` printed a token of two lines in a traceback.

**Cause.** Only a peer's start checked the mode, and only the reader of the file checked the text. **Fix.** Every read restricts the mode, and both paths share one check. **Cost.** None.

**Tests.** `test_client_restricts_the_mode_of_the_token` and `test_token_of_two_lines_is_refused_without_being_printed`.
