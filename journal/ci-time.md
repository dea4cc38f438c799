# The duration and reliability of CI

`.ci/run` took 49 minutes on a 32-core machine, against a target of 35, and two runs in a row failed on one race each. The fault suite took 28 minutes. It started only when the fast and slow suites had ended, and the conda-forge demo came after it.

## Where the time goes

A sampler added up the CPU time of each test's process tree once a second. The 32-core machine was shared, with a load average of 15 to 180, so the wall times are long and noisy. Each figure is one run.

| Test | CPU seconds | Wall seconds |
|---|---|---|
| Fault matrix, 9 nodes (6 tests) | 624 to 804 | 219 to 433 |
| Fault matrix, 5 nodes (6) | 235 to 431 | 111 to 385 |
| Fault matrix, 3 nodes (6) | 141 to 200 | 79 to 215 |
| The scan's memory limit with 6,000 sites | 714 | 642 |
| Power loss around a change of voters (12) | 38 to 71 | 29 to 39 |
| Bad sites at a deadline (3) | 34 to 37 | 92 to 100 |
| Retries after a lost attempt (7) | 9 to 20 | 28 to 40 |

Most fault tests need about one core or less, because they wait for the product's real timeouts. The suite had assumed two. The nested pytest of an isolated test costs 1.6 to 2.2 CPU seconds.

## Options

| Option | Outcome |
|---|---|
| Shorten the waits or the workloads | Rejected: they are what the tests check |
| Replace the nested pytest | Not built: about 2 s of a test that averaged 70 s |
| Run the fault suite beside the others, with a fixed number of processes each | Not built: the split must be tuned again whenever a suite grows |
| One pool of 3 processes per 4 cores for all suites, longest tests first | One run passed and one failed; see below |
| **The same pool with 1 process per 2 cores** | Chosen. Lint and the conda-forge demo run beside it |

`tests/longest_first.py` orders the work by `tests/durations.txt`. xdist's `load` mode cannot do that: it gives each process two consecutive tests, so the two longest would run one after the other. The pool and the order were not measured separately.

## Result

With 24 processes, the first whole run passed all 4,639 tests in 30.6 minutes. Its order came from estimates, and other work kept the load average between 90 and 245 for most of it. This is not the machine of the 49 minutes, which is about 1.7 times slower than this one when both are idle, so the two figures do not give a speedup.

| Stage | Seconds |
|---|---|
| Installation, with the system packages already present | 102 |
| All tests, in 24 processes | 1,736 |
| Lint and the conda-forge demo, beside the tests | 72 and 209 |

The 315 work units of at least 20 s add up to 34,936 s, which is 84% of the pool's time; 21,130 s are fault tests. A better order can therefore gain little, and any further gain needs less work. The longest units are the distilling sites (869 s), the scan's memory limit (773 s) and `test_high_water_marks.py` (711 s). The first two have timeouts of 1,200 s. `tests/durations.txt` is from this run, with estimates for later tests.

The second run with 24 processes failed, at a load average of up to 270 and with 39% of the CPU time stolen by the host. The distilling sites and the scan with 6,000 sites exceeded their 1,200 s. The scan with 600 sites exceeded the product's own timeout of 300 s, which now counts from the last finished job.

The wrong guess was to size the pool by the average test. The longest tests also use the most cores, so starting them first starts them together, and the CPU-bound ones then run at their slowest throughout. The pool now has 16 processes. At the first run's durations, the recorded units alone would take them 36 minutes, so the target of 35 is probably missed; less contention will shorten them by an unmeasured amount.

## Races

| Test | Cause | Change |
|---|---|---|
| A node exits by itself, and the test cuts its disk's power | `umount` ran while the node's children were exiting | Disk operations wait until process 1 has reaped every orphan |
| The seeded stale read | About 4 s into a partition the node refuses reads at once, which ended the defect before a slow round was published | The defect also covers that refusal. It is still caught after a further 20 s |
| Exact sets of status problems | A healthy node counted each new upload as a repair until it had read its index | The product counts only uploads that it has found incomplete |
| Seven files with an hourly period | Windows begin on the full hour | The period is lengthened by under 10 ms, so that its last multiple was 10 s ago |
| Early analyses | Uploads, analyses and the close had to fit into 30 s | The lead time is longer than the window |
| 500 rounds leave at most 100 etcd keys | One run left 105. The open round's uploads and the markers of refused transactions depend on timing; that run's keys were not recorded | Those keys are left out. The limit is 97, since even 30 rounds leave three markers. The next run had 100 keys, of which 93 count |
| Any use of `ast.parse`, also by pytest's reports | Python 3.11.7 fails if a finalizer formats a traceback meanwhile. It crashed a whole run | The collector is off during the call |

[A later entry](chance-failures-in-fault-tests.md) has the chance failures of the fault tests.
