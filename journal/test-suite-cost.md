# The time and disk space of the test suites

`make test` must finish within 10 minutes on 2 cores. It took 14, and one run of all suites kept 37 GB of temporary directories.

Each row is one run of `taskset -c 30,31 make test` on a busy 32-core machine, so differences of a minute may be noise. The changes within a row were not measured separately.

| Change | Wall time | CPU time | Peak disk |
|---|---|---|---|
| None; passed tests already delete their `tmp_path` | 14:02 | 23.9 min | 4.4 GB |
| Cache bytecode despite `PYTHONDONTWRITEBYTECODE`; delete shared fixtures' directories after their teardown | 11:49 | 19.9 min | 1.7 GB |
| Stop the client tests' cluster after its last test; remove a 30 s sleep, a rate limit and two scans of zeros | 10:37 | 17.2 min | 1.0 GB |
| A third process; `test_tracking.py` (60 s) becomes a slow test. From a fresh clone, with about 40 s of installation | 9:04 and 9:15 | 16.3 min | 1.7 GB |

A higher threshold of the garbage collector in the test processes gained nothing beyond the noise. Disabling the collector during a node's imports saves about 0.2 s of 0.9 s; it was not adopted.

## Defects that the slow or failing tests showed

- **An abandoned socket stayed open.** One test waited 60 s for about one connection in a hundred. The cause was no shortage of CPU time: a local variable of the handshake loop kept the last descriptor until the worker's next socket arrived. The test had suppressed the timeout, and now fails on it.
- **A node killed overloaded workers.** With the overload test confined to 4 busy cores, byte workers missed the ping's 5 s in both runs. Any message from a worker now restarts that interval, and the next run lost no worker.
- **`asyncio.wait_for` can lose a cancellation on Python 3.11.** A test of a killed worker hung in the supervisor's shutdown, and failed at once with `asyncio.timeout`.
- **Deleting `tmp_path` broke an unrelated test.** Finalizers of simulated nodes' temporary files ran later and raised an error. Python 3.11 reported it in the middle of an `ast.parse`, which then failed.
