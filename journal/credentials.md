# Credentials: revocation, renewal and the authorship of updates

## Problem
Release 0.1.0 accepted any certificate of the fleet's CA whose id was in a fixed roster. Reading the handlers showed three
gaps. No key could be revoked or replaced. `Offer` and `Submit` took a manifest that named any peer. And `Forward.origin`
was a plain integer, which the target passed to its handler as the sender.

Times are from a 32-core AMD EPYC VM that other jobs were using (load average up to 330), with cryptography 51.

## What the roster says about a key
| option | result |
| --- | --- |
| Short X.509 validity | Rejected. A box at 1970 would refuse everyone, and a forgotten renewal would stop the fleet. |
| Pin each member's public key | Rejected on paper. A peer that is off during a fleet-wide renewal refuses every new key, so it can never learn the roster that lists them. Rosters of 0.1.0 have no keys either. |
| Pin keys, but accept a certificate for a later roster version | Rejected on paper. An unrelated change between installing and committing takes that version, and locks out every renewed peer. |
| **The lowest accepted generation of each member** (chosen) | One integer. Newer certificates always pass, so the order of installing and committing cannot lock anyone out. |

The price: a certificate that was issued but never committed is accepted until a later one is committed. It exists only on
the admin's disk. The generation is the issue time, and at least the previous one plus 1, so a retried `members add` that
reuses an id supersedes the directory of the failed attempt. A counter would have given both the same number.

"Expiry" is thus a due date for a warning and a metric. The peer's clock decides only a log line.

## Renewal
Copying 4,000 new directories is what a renewal should avoid, so it goes through one peer's API. That peer is not trusted
with more than it has. Each of these follows from a way in which it could have cheated:

- The member signs its new public key, or the relaying peer would get a certificate for a key of its own.
- The signed data includes the new generation, or an old answer could be replayed to recertify a revoked key.
- The confirmation is signed with the new key, or a false one would revoke a member's only key.

The new key stays in memory until its certificate arrives. Two files cannot be renamed atomically, so both are first
written to `peer.pending`, which the next start completes. They are not under `data/`, because a wiped store would then fall
back to a revoked key.

Open connections keep the certificate that they began with. The revoking commit would close all of them at one moment, so
each member closes its own over two heartbeats after installing. With rounds of about a second this still disturbs the roll
call: in 2 of the first 3 renewals of 60 peers, one round had 37 updates in place of 60. No round was empty, and
in 3 later renewals, which took 5 to 7 s in place of 15 to 40 s, every round had 60. Swapping links
one at a time, each after its replacement is up, should avoid that, and was not built.

## Who wrote an update
| option | cost at the coordinator, 4,000 updates | result |
| --- | --- | --- |
| Check the sender | none | Does not work. Any peer may be a relay or a carrier, so `Submit` legitimately names anybody. |
| **The owner signs, and the certificate travels along** (chosen) | 0.62 s in one run, 1.0 s in another | 470 bytes per update, left out of slices and records |
| The same with every certificate cached | 0.37 s beside the 1.0 s | A peer coordinates once in 4,000 rounds, so its cache is cold. Keys in the roster would give this, but 0.1.0 has none. |
| Verify in 4 threads | 1.9 s of wall time beside the 1.0 s | Slower, against expectation. |
| Each hub verifies a share | 1/20 of it on each hub (computed) | Not built. Twenty more peers could then let a forgery pass, and a forged `Submit` would hold the victim's key until the plan restarts. |

Signing takes 0.03 to 0.05 ms. Voters do not verify, which would cost every peer that second, so a dishonest coordinator is
outside the model. A superseded certificate still verifies an update, since a second copy must outlive its owner's renewal.

Detours are rare, so both ends simply sign the request, the reply and the digests of their payloads.

## Limits
- Three peers with a tiny model and 15 rounds a second sent 430 messages a second each, to both others together. With an
  80 MB model it was 84. The limit of 5,000 for each pair leaves room for faster machines.
- A limit on all handshakes of one address would hit a site behind NAT, and 1,000 peers on loopback. Only failed ones count.
- The old connection limit could be filled by 2,048 silent sockets of a stranger. Now such handshakes make room.
- A locked-out box keeps dialling: 7 refused connections a second in all, in a fleet of 6. They are not counted as failed
  handshakes, since that would throttle the members behind the same address.
- The API delays before it refuses. A client that polls in a loop has one request in flight, and so never sees a 429.
- A connection that never sent a frame had no channel, so neither a removal nor the idle timeout closed it. The network now
  reports it when it is accepted.

## Cost

`python -m benchmarks.credentials --peers 60`, real processes on a shared 32-core AMD EPYC VM.

| operation | measured |
| --- | --- |
| Verifying an update's certificate and signature | 0.3 ms of CPU, or 70 ms per round on each hub of 4,000 peers |
| An update's signature and certificate | 0.5 KB, not stored in the record |
| Renewing 60 members that train in 1 s rounds, with the commit | 4.7 to 6.5 s (3 runs); 15 to 40 s in 3 runs on a more heavily loaded machine |

## Which certificates a peer accepts

A certificate names a peer id and a *key generation*, which is its issue time in milliseconds. The roster names the lowest
generation that it accepts of each member. A certificate from `members add`, `members replace` or `recover` is *provisional*: it
is issued before its change commits, so another command may issue the same id. A renewed one is not provisional.

| certificate of this fleet | result |
| --- | --- |
| Enrolled id, provisional, and not exactly the roster's generation | Locked out. Unless it is the superseded certificate of the member's enrolment, it is first asked like a newer id, since another branch may have enrolled it. A directory from an earlier release has no such mark, and locks itself out if the roster has another name for its id. |
| Any other with an enrolled id, and at least the roster's generation | Accepted. So a peer that was off during a renewal accepts the new certificates. |
| Enrolled id with a lower generation, or a removed id | The connection is closed. Its holder logs `locked out by peer N` with the cause, and is sent the signed change that removed it. |
| An id that is newer than this peer's roster | Served nothing. This peer asks it for the signed roster changes that it has missed. If those of another branch enrol it, the two report the fork. |
| Any | The two exchange their latest signed recovery, which can [suspend](../docs/runbooks.md#a-peer-is-suspended) either. Only the admin's signature counts. A suspended peer also asks a removed one for a history that enrols both. |
