# A catch-up waited for one congested or lost source

**Found by** the `catch-up/*` scenarios on seeds 0 to 39. A slow downlink has two requests in flight, so two that get no reply stop the download.

| scenario | how it showed | cause | fix |
| --- | --- | --- | --- |
| `fast-neighbour-congested` | 36 seeds, up to 31 s for a limit of 26.7 s | Both requests went to a neighbour whose stated rate was wrong, until they timed out. | For a committed round, a source gets one request until it has answered. Without any chunk after a second, the peer dials a second fast source. |
| `only-fast-source-timed-out` | Seed 20, 32.1 s for 32 s | An outage that closed only some links admitted the slow sources for the rest of the download. | A timely reply from a fast source that had timed out ends the stall. |
| `sources-cut-after-outage` | Seed 23, 43.5 s for 32 s | A request went to a source beyond the neighbours, whose failure no link detects. The outage had raised the timeout to 44 s. | Such a source counts as a retired link once it is dropped. |
| `outage-in-download-heartbeat-10` | Seeds 11, 25 and 29 broke P4 | After the outage, both requests went over a pooled connection that was still in TCP's backoff, for over 40 s. | A connection that has been idle for 32 s gets no request. At the default heartbeat it is closed by then. |

**Failed attempt.** Limited to downloads of whole models, the first fix changed nothing: a peer that is one round behind fetches the delta.

**Cost.** One round trip per new source, at most one more dial per download, and more handshakes with a heartbeat interval above the default.

**Tests.** These rows in `test_scenario_table.py` and `test_scenario_seeds.py`.

## Requests behind the peer's own upload

`only-fast-source-timed-out` failed on 1 of 40 seeds before, on 4 after these fixes, and on seeds 24 and 26 after later changes, with up to 32.6 s for a limit of 32 s. In the traced seeds, the fast source's replies
take up to 1 s, which keeps the window at its minimum. In each slow trace, the peer was uploading to that source. A request waited behind the blocks on their connection, and the downlink was idle meanwhile.

**Fix.** For a committed round, a source that receives an upload gets a third request. By then no seed from 0 to 31 failed, but the worst took 31.4 s.
Six slow seeds fell from 25.3 to 31.2 s to 21.3 to 28.2 s, each by at least 2.4 s.

**Cost.** The upload's replies can wait behind one more chunk.

**Test.** `test_committed_round_gets_a_third_request_behind_an_upload`.

## Open at first

`outdated-download-heartbeat-5` fails on seed 2, of 14 seeds: 50.4 s for a limit of 46.2 s, which is within P4. It took 50.6 s before the third request.
The importer has only one request in flight throughout. The suspected cause is a request of the abandoned download that keeps the pacer's other slot. No fix was tried.
The row now passes on seeds 0 to 39, in at most 44.0 s, and seed 2 is required. Release 0.3.0 passes that seed too; the change that ended the failure was not traced.

## The only working fast source leaves

`fast-neighbour-congested` took 29.5 s on seed 0, for a limit of 26.7 s. The link to the dialled source ended after 19 s, and the congested neighbour counted as a fast source until its request timed out.
A download now needs a spare source again once the sender of its latest chunk is gone: 24.9 s (simulated).
