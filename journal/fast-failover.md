# Failing over in seconds

## Problem

With 4 MB on the WAN a round takes 7 s, and a frozen hub, relay or coordinator added up to 13 s. The timeouts had been chosen for 80 MB, where a
false suspicion costs every site a minute of its uplink.

## Design

| part | why |
| --- | --- |
| Pings four times a second, only between the coordinator and its hubs and from a sender to its relay, from 10 s before the opening | A shorter heartbeat interval would multiply the idle traffic of every site. An idle fleet sends no ping |
| The timeout is half the time to resend the peer's chunks, and at least 1 s | Waiting and replacing then cost about the same. With 80 MB in the exact precision, only a refused connection is faster than `failure_timeout` |
| A late ping starts one flooded heartbeat, which every peer answers at once | It is an indirect probe of the suspect, the coordinator's answer to a suspicion, the list of the peers that failed too (F2, F3), and the list of replacements. The verdict waits for twice the time of a quorum |
| A suspect that answers multiplies the fleet's timeouts by 1.5, and each round by 0.95 | Roles rotate, so no peer has a history of its own. It also bounds how often a half-connected hub can challenge (rule S5) |
| A site reports its silent relay | A fleet of under 20 otherwise waited 6.5 s for that peer's own update |

No rule of voting changed. The models in `spec/` let any peer start a higher ballot at any time, which covers an earlier suspicion.

## Deadlines in place of the diagnosis

A sender used to probe a third peer before it blamed a hub, and the coordinator then measured the hub's intake. The sender's other shards are the same evidence,
for free: a shard is overdue at three times their median duration, plus two suspicion timeouts. A wrong report moves nothing, since only the coordinator replaces a hub.

| first attempt | what failed | now |
| --- | --- | --- |
| Only finished uploads measure the uplink | A site at 200 kbit/s was elected again every 10 rounds, and its update never arrived | A transfer counts from its deadline on |
| Any overdue upload withdraws the sender from the elections | One slow hub withdrew all its senders, and 10 rounds had one hub | A shard that meets its deadline clears the verdict |
| Reports count only before the close | With a collect timeout of 2 s, a hub at 1 Mbit/s held a round for 49 s | They count until the proposal |
| The relay's pings restarted with each repeated offer | A miss was forgotten, and detection took 3.2 s | One monitor for as long as the relay holds the vector |
