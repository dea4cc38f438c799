# Chance failures outside the fault tests

Whole runs of about 4,650 tests kept failing on one test each. A rate of 1 in 10,000 per test fails over a third of such runs, and plain repetition cannot find it: one pass over the tests outside `tests/faults` takes about four hours of one process. So the runs were perturbed, and most tests that use processes were also read for races.

## What was run

The machine had 32 cores, and a load average of 90 to 270. Each run was one pytest process on 2 to 12 cores.

| Perturbation | Runs | Tests | Failures |
|---|---|---|---|
| None | 19 | 192 | 0 |
| SIGSTOP of random processes of the test, for up to 1 s | 131 | 1,334 | 0 |
| A random delay of up to 1.2 s before each step of a node's background loops, mostly with such pauses | 172 | 1,658 | 0, besides 2 from a change of the checkout during the run |
| Pauses of up to 2.5 s, or of 1.2 s with delayed loops, about twice a second, on the files that seemed most fragile and on the newest ones | 50 | 887 | 3 |
| 40 times as many Hypothesis examples, drawn at random | 1 | 6 | 1 |

`upgrade/test_clusters.py`, `test_backups.py`, `test_site_directories.py` and `test_vote_version_1.py`, and `admin/test_openapi.py`, had no perturbed run.

The first guess, that long stalls cause the failures, was wrong. Over five minutes beside a whole CI run, the slowest of 5,735 syncs took 45 ms, and the latest wakeup 18 ms. Load does make CPU-bound work two to four times slower. The dangerous test is therefore one that queues much work behind a fixed timeout. Wrappers around `wait_until`, `Popen.wait`, `wait_for_teacher` and `asyncio.timeout`, active in some of the later runs of long files, found no wait that used over a quarter of its timeout.

## Failures that occurred

| Test | Cause | Change |
|---|---|---|
| `test_batches_stay_within_the_request_limits_of_etcd`, in 1 of 2 perturbed runs and in one whole run | 300 transactions share the product's 15 s, and took 5.6 to 6.7 s when they passed | The timeout is lifted, and any refusal by etcd now fails the test, even if a retry succeeds. Without the batch limits it fails |
| `test_rounds_that_close_during_a_scan_get_its_limits`, in its only perturbed run | A complete round closes after the last receipt. Two sites still read it as open, got their receipts again, and were missing from the next round | The test waits for the close. No other test that was read uploads twice without a wait |
| `test_restarted_removed_node_serves_the_list_after_a_restore_and_a_rotation`, in its only perturbed run | A delayed loop had not stored the last endpoint list when the test killed the node, which then served the previous one | The test first waited for the file, which hid [the defect](bugs/removed-node-serves-previous-list.md) |
| `stored data lost` without a fault | A scrub or a read overlapped the deletion of an unreferenced blob. The node then incremented its storage epoch | The node remembers its latest deletions. A test forces both interleavings. A whole run showed the same message after deletions; the log of the first report no longer exists |
| A trusted label 1 code beyond its guarantee, at a width of 52 codes | The label jumped by 117 codes, the longest step of 2.25 widths, from 10 codes above unanimous honest votes. The guarantee is two widths and 2 codes | None in the rule; it is a known issue with an expected failure |

With `derandomize`, Hypothesis 6.187 takes constants only from the modules that the test imports. Its examples are thus fixed for one commit, but a change of the source can make it find that last case.

## Tests near their timeouts

| Test | Before, in a whole run | Change | After, alone on the busy machine |
|---|---|---|---|
| Distilling sites | 1,060 of 1,200 s | A round waits for the previous round's deletion instead of its own. That wait was 1.1 of 2.7 s per round | 254 s, at a lower load; the old version was not timed then |
| Generated requests to the operator routes | About 390 of 600 s, estimated from the file's 571 | Two complementary tests | 44 and 40 s, instead of 106 |
| Extreme requests to every route | About 300 of 600 s, estimated from the file's 356 | Two complementary tests | 86 and 60 s, instead of 147 |
| The scan's memory limit | 733 of 1,200 s | None: fewer sites or memory samples would test less | |

## Races found by reading

None of these was reproduced, so their rates are unknown.

| Kind | Tests | Change |
|---|---|---|
| Statistical assertions under a random cluster secret | The demo, the tutorial, the local round benchmark, and upgrades after a key rotation | A `sitecustomize.py` seeds `cluster init` and `rotate-keys`, also in earlier releases. Each test now checks one secret |
| `copytree` or `rglob` on a running node's directory, where a temporary file is renamed or a round's directory deleted | 10 tests and the etcd members' backups | `tests/stored_files.py` |
| A request right after SIGSTOP, which is asynchronous | Metrics without a quorum | It waits until every thread of etcd has stopped |
| Direct calls to etcd with a timeout of 2 s and no retry | 5 tests of its files and its leader | A long timeout, or retries |
| nginx logs after it responds, and was killed first | The endpoint that answers 502 | It waits for the line |
| A sleep of 50 ms until a handler has started | 2 tests of channels | An event |
| A node closes a connection without a request after 30 s | The upload through every worker, which had once failed on a closed connection | It parsed all sockets of the machine 54 times meanwhile, at 84 ms each with 6,500 sockets. It now does so 6 times |

## Left as they are

- `test_standby.py` once warned of a temporary file that was already deleted. No temporary file outlived its test when they were counted, and the warning cannot fail a run.
- The fragment reconciler takes a replaced index object for a lost directory. An index that is evicted before its directory exists could cause a false report within one pass. That costs one increment of the epoch, whereas the simple remedies could miss a real loss.
- `test_attempt_budget.py` replaces a directory with a file, and the node could recreate the directory in between.

## Whole runs after these changes

Two of three passed. The third failed on `test_older_of_two_concurrent_backups_neither_commits_nor_deletes`: the newer
backup had deleted a superseded file of which the older one still had to write a second copy. The older one rightly
failed, but called the file "missing or damaged". A failed backup to a bucket now compares the index's ETag, and names
the other backup. The test is unchanged. So rare races remain, and one whole run in three may still find one.
