# A publication waits for every earlier collusion scan

**Problem.** A tester cut one of five nodes off for a second at a time during the first publication. In 2 of 8
attempts, version 1 left the colluders unlimited on 12 of 20 findings, and the attacked labels moved by 0.11
logits instead of 0.02. The status showed nothing. A fault may cost time, but never a right answer.

The scan had been built as optional work, although its result is an input of later labels. Reading the code for
that mistake gave seven ways in which equal receipts could give different labels:

| Cause | Now |
|---|---|
| A scan before a first release was dropped after three failures | It is retried, and raises an alert |
| So was a scan after a publication | The same |
| A scan that had yielded for five minutes, or that rounds outpaced, was skipped | It stops yielding once a round closes |
| A nearly full disk deleted the uploads of a pending scan | It keeps them, and the scan stops yielding |
| Nodes did not repair the uploads of a published round | They do until the scan ends |
| **A round took the limits that existed at its close.** No fault was needed: a scan that ended a moment later missed it | A round takes the limits after all earlier scans |
| Only the coordinator's memory had the groups of a first release. Its successor scanned again, on statistics that already had the limits | They are recorded with the statistics |

**Options.**

| Option | Result |
|---|---|
| More retries, and a warning on a skip | Rejected without a run. It leaves the last five rows |
| Scan before every publication | Deterministic, but adds the scan to every teacher wait: about 10 s at 600 sites |
| Apply a scan's limits two rounds later | Hides the scan between back-to-back rounds, but gives each attack a second step and changes the rule. Not built |
| Update the waiting rounds' closures when a scan ends | One closure can have 1.1 MB, so two exceed an etcd request |
| **One active round at a time: publish, scan, then the next** | Chosen. It deletes the skip rules, and one function orders the work |

**Cost.** Hourly rounds wait for nothing. With `round.period_seconds = 0`, a round that closes before the previous
scan has ended waits for the rest of it, which then uses all cores. A disk with space for under two rounds can
refuse uploads with 507 until the scan ends. A scan that can never complete, as after the loss of more than a
minority, stops publication until the cluster key skips it.

**A wrong guess.** The task scheduler already moves a failed node's tasks, so plain retries looked sufficient. But a
node keeps its selection in memory. If it fails afterwards, the search fails on every *other* node, and the next
attempt gives the selection to the same flapping node. The search now names the node that it could not read, and
later attempts leave that node out while f + 1 others remain.

**Rule versions.** All nodes hash the same slices, so their digests would agree on a version with shards of two
rules. Every task now names its rule's version, and a node refuses another one.

**Tests.** `tests/server/test_scan_interruptions.py` compares each teacher with `Aggregator`'s, byte for byte.
