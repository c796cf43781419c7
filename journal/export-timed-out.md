# `export` always failed if the peer's fetch took over 120 s

- **Found by** an independent test of the commands, with 20 MB at 1 Mbit/s. A plain HTTP request succeeded after 165 s.
- **Cause.** The peer sends no header until it has the model, and the command's limit for any answer applied although the peer answered every probe.
- **Fix.** For a model, which `audit` fetches too, only the peer's silence ends the wait. The peer's own fetch ends when it makes no progress.
- **Cost.** None. `Client` keeps its documented `request_timeout`.
- **Test.** `test_model_of_a_live_peer_may_take_longer_than_the_request_timeout`.
