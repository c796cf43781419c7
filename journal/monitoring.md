# Explaining a stall without polling

## Problem
An operator asks one peer why training has stopped. That peer knows its 10 links and the last record. Only the coordinator
knows who answers now, and during a stall no new record arrives to say so. Idle traffic was at 790 to 970 B/s per peer
against a budget of 1,000.

Reading the code showed that the peer count in the status was also wrong exactly when it mattered. It used the last record's roll call for the first
three pulses of a ballot, and a coordinator without a quorum resigns after about four. A minority therefore mostly
reported that it heard the whole fleet.

## Options
| option | cost | verdict |
| --- | --- | --- |
| Ask every peer | 4,000 requests per view | Fleet-wide polling |
| Records only | None | Blind during a stall. Kept for lag, curves, rejections and metrics |
| The roll call's bitmap in each pulse | Computed: 500 bytes on about 9 links every 2 s is 2,250 B/s per peer | Over the budget |
| Exceptions in the pulse, when they change | Not built. In 4,000 peers something changes in most heartbeats, and a new link needs the full state | Needs a rate limit and repetition, and costs most when the fleet is least healthy |
| Dial the coordinator on demand | A TLS handshake on the busiest peer per asker, and a detour across cut links | All peers ask at once when they become isolated |
| **Ask along the pulse's tree on demand** | Nothing while nobody asks; 2 KB per hop at 4,000 peers | Chosen |

Each peer on the way keeps the answer for half a heartbeat and passes its age on, so that caches do not add up. When no
peer may lead, as after a minority boots alone or a majority is wiped, the same request climbs the tree of the start-up
poll, whose echoes now also name fenced peers. Problems travel as notices of about 8 bytes in the reports, only while they
last. A fifth flag bit was cheaper in theory, but would have grown the entry of every peer with an id from 2,048 from 3 to
5 bytes.

Frame bytes sent per peer, simulated with 96 peers in 12 sites, 40 s each, between rounds:

| | mean B/s | busiest peer B/s |
| --- | --- | --- |
| nobody asks (before and after the next two rows) | 390, 395 | 671, 672 |
| one peer asks every 2 s | 392 | 724 |
| every peer asks every 2 s | 441 | 814 |
| nobody asks, and every peer has a notice | 404 | 708 |

A site's lag needs no new data: the settled keys already hold one bitmap of contributors per base round.

## The browser
A cookie would be sent to every port of the host and needs protection against forged requests. The API token in a link
would let a pasted link submit updates. So the link carries a token derived by HMAC, which opens one read-only route, in
the fragment. The page is plain modules and SVG: a chart library would have been the largest file of the package, and
the common ones set markup from strings, which the content security policy forbids.

## What went wrong
- The first screenshot with sites down showed every update as late for ever after one empty round. It was a real bug: an
  update settles before its round's model is on disk, so the trainer started on the previous model and was late again.
  No checker saw it, since late updates are included. It now has a regression test.
- The first version called the 6.5 s of a coordinator's failover a stall. It is `degraded` until no quorum is heard.
- A roll call counted as finished after one heartbeat. With 1,000 processes on loaded cores it was not, and the line said
  "hears 611" while 914 peers ran, and once "hears 69" of 450. The peers in the last record now count as heard for one
  failure timeout after its commit. A simulated test covers this; the 1,000-peer run was not repeated.
- An alert that matched each peer's round with `==` against a recording rule of another group never fired: the two
  differ for one evaluation at each commit, which restarts the `for` timer. The promtool test found it; the rules use `>=`.
- A hop gave up on its parent after one heartbeat. It now waits for the request timeout, after 1,000 peers on
  overloaded cores answered almost only "no coordinator answers". That run had no working quorum either, so it does not
  show how much the change helps.

## The dashboard's cost

Nothing polls the fleet. A request for the coordinator's liveness check climbs the overlay, and each peer on the way keeps the answer for 1 s.
After a restart, the first view fetches up to 112 records. With generated records of 4,000 peers in 300 sites and headless Chromium
(`python -m benchmarks.dashboard`; 7 page loads on shared cores of an AMD EPYC machine):

| | median | worst |
| --- | --- | --- |
| The coordinator's CPU time for a round's figures, which are 13 KB of its record | 4 ms | 5 ms |
| `GET /v1/overview`: 220 KB, or 34 KB compressed | 73 ms | 122 ms |
| From opening the link to the rendered data | 496 ms | 561 ms |
