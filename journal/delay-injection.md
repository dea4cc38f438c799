# Injected delays, as a search for intermittent tests

**Problem.** Whole runs of 5,200 tests kept failing on one test each, most recently through
[a stale flag in the status](bugs/status-reports-freed-disk-as-full.md).
[Earlier searches](chance-failures-in-tests.md) had paused processes and delayed the background loops,
but not in the fault suite, and not in the tests that were added since.

**Method.** [`experiments/delay_injection.py`](experiments/delay_injection.py) loads into every process
of a test. It is a tidied copy of the script that ran, and lacks three of its kinds: the late starts,
the slow uploads and the reported core count. Each run was one pytest process, 6 to 14 at once on 6
cores of a shared machine, whose steal time reached 52% in the last quarter of an hour.

| Delays | Runs | Tests | Failures |
|---|---|---|---|
| None | 36 | 315 | 0 |
| Loops by up to 3 s, the etcd mirror by 0.15 s, and the client's requests by 2.5 s | 178 | 849 | 1 |
| Loops and the mirror, with statuses that are up to 1.5 s old and late peer calls and disk jobs. Most runs also delayed the client and the starts of nodes, and some reported 32 cores | 211 | 986 | 2 |
| 1.2 s before each upload, so that short windows end between two uploads | 2 | 55 | 0 |
| Stalls of pytest's own event loop by up to 0.6 s, as in a garbage collection | 7 | 648 | 1 |

The tests of the SDK's randomized backoff and endpoint order also passed 300 times each.

**No failure showed a race.** The first and the third test below later passed once on a quieter
machine, without delays. The second was not repeated.

| Test | Cause |
|---|---|
| `test_five_nodes_grow_to_nine_and_shrink_to_five[replicated]`, and the node removal in `test_several_tasks.py` | Overload. A publication took up to 19 and 9 s, and the node change waits for the backlog, so it exceeded its timeout |
| `test_restarts_beside_a_silent_minority_need_no_operator[5]` | Overload. The nodes took 15 to 24 s only to start again, and `cluster restart` exceeded its timeout |
| `test_node_with_a_slow_cpu_is_reported_and_still_serves` | It failed on any node with over four cores. That had been fixed meanwhile |

## The simulated cluster is not deterministic

Six runs of `tests/server/test_simulated_cluster.py`'s scenario with seed 0 ended at six different etcd
revisions, from 115 to 181, also within one process. The source was not traced; attempt IDs, the wall
clock and sets of objects are candidates. Each run of a test on that cluster is therefore a new draw,
and a seed does not reproduce a failure. The tests that assert exact counts or a detection were repeated:

| Test | Runs | Failures |
|---|---|---|
| `test_only_assigned_shards_are_cached_while_uploads_wait` | 41 | 0 |
| `test_standby_caches_a_shard_if_memory_allows_and_the_teacher_is_equal` | 28 | 0 |
| `test_forgotten_idempotency_keys_are_detected` | 25 | 0 |

So few runs exclude only rates above about 10%.

## What this does not show

**The injection missed the one known race.** With that fix reverted, three runs of its test under
these delays all passed. The race needs etcd's restart and the command's start to be faster than
the loop, and an overloaded machine slows both. The guess that more load finds more races was thus
wrong for this kind, and the three timeouts above were its only yield. A later search should use a
quiet machine, and stop one loop at a time for longer, as that bug's test does.

Most tests ran once, so a race that needs two delays to coincide is likely to remain. The fault
matrix, the models, the year, the 500 rounds, the memory limits and most upgrade tests did not run.
