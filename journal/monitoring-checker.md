# Checking the monitoring against injected faults

## Problem

Two independent tests found the same kinds of false statement, since each fix had followed a list of cases. No random run read `status`, `rounds`, `sites`, the metrics or the dashboard.

## Options

| option | verdict |
| --- | --- |
| Attach the monitoring to every seed | Its notices and requests use the network, so every fixed seed would change its trace. Most faults there also last too briefly for any statement to be due |
| Build the statements from the peers' memory, without messages | It keeps the traces, and skips the exchange in which earlier bugs were |
| **A kind of run of its own** | Chosen. The peers run the real `FleetMonitor`, and a viewer asks random peers as part of the load. The checker only reads the answers and the log of faults, and a test compares the traces with and without it |

A run has three episodes of one or two faults: kills, power losses, pauses, partitions, a slow link, restarts without a trainer, wrong clocks, a pause of the fleet, and a removal. Pins, config changes and rollbacks commit in between.
A statement about the present is judged once no fault has begun or ended for 5 failure timeouts, and one about trained rounds after 3 more rounds. Stated times and causes are judged at once. A seed costs about 18 s of CPU.

## Finds

| how it showed | cause | fix |
| --- | --- | --- |
| A round waited 6 s for a site without a trainer, lost a hub, and named a healthy site | Only the last collection was recorded | The longest one is |
| The same for `disseminate`, after 2.5 s of waiting for a hub that was cut off | The same | An attempt that ends in a failover names the replaced peers, if it was the longest |
| A majority was paused just before it saw a commit, and 55 s counted in two rounds | The next coordinator measured `accept` up to its own late view of the commit | `accept` shrinks when another peer knows an earlier commit. The conversion of the parent's clock waits for that too |
| A majority was killed just after a commit, and the round of 101 s named no site | Those peers had not saved the commit, so they reported their stop for the round before | A stop extends over the commits that a peer learns of without having followed them |
| An even split of 24 s just after a proposal was missing from the round | The next coordinator had seen only the repeated proposal | After a further ballot, `accept` is at least the time since the parent, less the phases in the report |
| A coordinator that had just been cut off called a running peer down | Its peers time out one by one, so for a moment the rest were a quorum | It states no start of an outage unless a quorum has answered its last heartbeat |
| With a hub behind a link that had become slow, a healthy site was named | Every site's transfer is slow, and the coordinator sees only which was last | **Open.** It needs each sender's and reader's time for each hub. Naming no site unless the last one stands out would hide a slow trainer among trainers of similar speed. The checker accepts any site in such a round |

A review of the page added one: a peer without a quorum called its own site `healthy`. It is now `degraded`, and the checker asserts that.

Two violations were true statements, and the checker now accepts them. A change that closes a round between two updates can leave sites late for a few rounds.
After the removal of a hub, the uploads to it were retried for 10 s, and the next round named the healthy site that it had waited for.

## Limits

Disk faults, one-way cuts and recoveries are not in these runs. The duration of a round is not judged if a stop coincides with wrong clocks, since only two clocks can measure an outage of a quorum.

**Tests.** `tests/monitoring/test_statement_checker.py` has fixed seeds and six planted bugs.
