# A dashboard request crashed a starting peer

**Found by** the promise check's `controls_compact`, with real processes. After a `model set` with another format, a peer restarted, and exited at once with
`AttributeError: 'TlsNetwork' object has no attribute '_loop'`. The command that ran through it then timed out.

**Cause.** The API answers while the store opens, and `TlsNetwork` gets its loop and its frame handler only in `listen`, which follows that.
`GET /v1/overview` starts the [survey of replaced updates](replaced-updates-were-not-reported.md) if a recent round is a replacement. Its dial raised an error that is no `OSError`, which ends the peer.
Any start soon after a `model set` was exposed while a dashboard was open.

**Fix.** `connect` and `probe_port` wait for `listen`, within their callers' timeouts, which covers every request that dials early. No survey starts before the messenger, since it could get no reply.

**Not chosen.** A `ConnectionError` would mark each dialled peer as unreachable at the start. Listening at once would bind the port before the store is checked.

**Why no simulation found it.** The simulated network needs no `listen` for a dial.

**Test.** `test_dial_before_listen_waits_for_it` in tests/unit/test_tls.py.
