# A peer waited for another site's chunk that its own site already had

- **Found by** the row `outdated-download-heartbeat-5`, seed 0, after a change of timing: a catch-up took 49.7 s instead of 39 s.
- **Cause.** After an outage, two requests went to a connection in TCP's backoff. Their chunks were asked of no site-mate until the timeout, which the outage had lengthened.
- **Fix.** A request to another site no longer keeps a chunk from being fetched inside the site.
- **Cost.** Such a chunk can cross the LAN once more.
- **Test.** That row.
