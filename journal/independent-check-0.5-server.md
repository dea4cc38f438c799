# An independent check of scan order, vote version 1 and etcd in 0.5.0

A model that wrote none of the code ran each case once, on local clusters with 40 sites.

## What broke

Both are fixed, and `tests/server/test_scan_interruptions.py` failed for each before the fix.

- **A retraction hid a skipped scan.** The replacement copied `unscanned_rounds` from the latest manifest. It republished labels that had no scan, and its manifest listed no skip. It now copies the restored version's list.
- **The alert of a failing scan kept its first cause.** After a transient failure, every fragment of the round was deleted, and the alert still named the transient one. The operator decides on that text whether to skip, so it now has the latest cause.

## What held

| Case | Result |
|---|---|
| A scan fails while the next round is closed. Then a pause, a retraction, pruning, a key rotation and a restart of all nodes | The scan completes during the pause, and both later rounds limit the six colluders |
| A proxy-set update reverses the images and adds a first column before the scan ends | The limits follow the finding to its new column |
| A round is abandoned during its failing scan, and two more while they wait for another scan | The alert moves to the next round, and later rounds have the limits |
| A backup is taken during a failing scan, and restored | The alert ends, and the next manifest lists the skip |
| All fragments of a pending scan are lost | The alert names `skip-scan`, after which the next round is published |
| An upgrade from 0.3.0 or 0.4.0, whose scans had not finished since round 2 | Round 5 has the limits of round 2's scan. The old and the new SDK download later versions |
| One open round of 0.4.0 has uploads of three released SDKs. After the upgrade it gets the current SDK's, and a node dies | It has 40 uploads and no wrong label. The old SDKs' retries succeed. The capped votes withhold 27% of one finding for one round, and the 7 rare positives in both rounds that ran |
| 768,180 ranges of vote version 2, through the decoder of migrated rounds | The levels are equal, and none counts as capped |
| 3.2 GiB of records of random sizes, including empty ones, through a pair of peer ciphers | All decrypt, under four keys |

A site that uploaded with the 0.3.0 SDK, and repeats the same scores with the current one in that round, gets `already_uploaded` instead of its receipt. The first upload counts.

## Changed tests

- The rewritten scan tests no longer reached a postponed scan. A new test postpones one with an endless upload backlog, and compares the next teacher with `Aggregator`'s.
- The oracle of the upgrade from 0.2.0 calls the server's `withhold_capped_cells`, so it cannot find a defect in that function. `tests/upgrade/test_vote_version_1.py` checks it against the sites' scores.
- The quota's tests went with the quota. The two narrowed expected failures each gained passing tests of the part that was fixed.

## Not tried

A change of the nodes or a fork during a pending scan; stored split rows on a running cluster; etcd 3.5; a key renewal between running nodes; and more than three nodes.
