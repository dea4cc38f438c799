# The close did not wait for sites that faulty nodes had held

**Found by** a model that recorded histories under faults.

**How it showed.** The byte workers of one node hung 3 s before the deadline. The round closed 0.3 s after it, and that
node's sites got receipts of the next round 2 s later. Sites also lost their round if they tried two nodes whose etcd had
stalled, or if their attempt failed 60 s after the deadline.

**Cause.** Each known cause of a delay had its own report, and the close took their maximum. A hung worker had none.
A site's waits at several nodes add up. And the time for a retry counted from the deadline, not from the loss.

**Fix.** The close adds 10 s per *faulty* node to the delay of the uploads, for at most half of the nodes and one window.

- A node is faulty if it gives no report, if its service has been interrupted for over 4 s for any reason, or if it replaces a byte worker.
- A fault counts for 10 s after its end, and for 60 s while an upload is in progress, whose site may have moved. One from before the round does not count. Nor does a node that has refused requests for over 60 s.
- Around the deadline, each report pings all byte workers. An unanswered ping holds the close until the worker answers or is replaced. So does, for up to 10 s, a disk probe that has been pending for 0.5 s while a quorum's probes have ended. The first version lacked that: with two disks frozen 2 s before the deadline, and sites that had not begun an attempt yet, four runs of five closed at once.
- A lost attempt, or one of a silent gateway, holds the close for 60 s from the loss. So does one that met a full disk, if the other disks suffice for a retry.
- A node that has withdrawn reports no uploads, and etcd's records decide as for a dead one. A session that waits for a hung disk would otherwise hold the close without a limit.

**Rejected, without a measurement.**

- Summing every node's stall. One election of 1.5 s on 27 nodes would delay the close by 40 s.
- Counting a late ping as a fault at once. A busy machine would then delay each close until the next poll, 1 s later.
- Counting two nodes per region, after which the SDK leaves it. The SDK's regions are measured distances, and need not be the configured ones.

**Cost.** A round that closes at its deadline now waits 10 s per unresponsive node, instead of 10 s for all: 90 s while nine
machines of 27 are silent, and 30 s since [the SDK probes for a ready node](silent-nodes-cost-round.md). A round with all receipts does not wait. A node that refuses connections costs nothing, as before.

**Tests.** `tests/faults/test_failover_time.py`, `test_deadline_is_final_after_the_delay_that_the_cluster_caused` and
`tests/server/test_gateway_errors.py`. The reporter's script for two nodes that lose their
etcd port needs nftables, which the test machine lacked. The fault test pauses two members instead.
