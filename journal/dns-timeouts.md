# Lookups of a lost site's names blocked every dial

- **Found by** an independent stress test with host names: 6 connected peers of 10 committed nothing for 12 minutes, and SIGTERM took 278 s after an outage.
- **Cause.** The event loop runs two lookups at a time, keeps cancelled ones queued, and waits for them when it closes.
- **Fix.** `transport/resolver.py` runs one lookup per name in a daemon thread, and uses the last address when a lookup takes over 0.25 s or fails temporarily.
- **Cost.** One thread for each name that is being resolved. With a slow name server, one dial after a change of address goes to the old one.
- **Tests.** `test_stalled_lookups_delay_neither_another_name_nor_the_exit` and its neighbours in `tests/unit/test_tls.py`.
