# Five intermittent tests without a proven cause

Each had failed or warned once. They ran again on 4 cores of a machine with a load average of up to 90.
One repetition found [a defect of readiness](bugs/idle-node-with-failed-disk-is-ready.md), and a wait
in a sixth test had hidden [a stale list of endpoints](bugs/removed-node-serves-previous-list.md).

| Test | What was tried | Result |
|---|---|---|
| `test_one_copy_suffices_and_its_long_timeouts_end`, 4 nodes | 129 plain runs; 24 with pauses of etcd of up to 1.2 s; 48 with stalls of the supervisors' event loop of up to 2.5 s; 8 with one late supervisor and without the wait that was added after the failure | No failure, so **the cause is unknown.** The guess of an early declaration is wrong for today's text: the awaited status cannot appear while a node is silent |
| `test_node_with_a_failed_disk_counts_as_silent[12s-restart]` | 15 runs | One failure, of readiness. The timeout of `declare-lost` did not recur |
| `test_overload.py` | 2 runs in which the burst took 61 and 77 s, and one on a single shared core, ended after 3 minutes of the burst | No worker was lost. The benchmark now reports why a worker was lost, and the test fails if one exits by itself, which the tolerance for replaced workers had hidden |
| 105 etcd keys after 500 rounds | One run that printed the keys | No leak. 90 keys were fixed, and there were 6 markers of refused transactions, and 3 uploads and 2 attempts of the open round. With 10 sites, that explains up to 106 |
| `test_attempt_budget.py` | Reading | A node could create the directory again between its deletion and the file's creation. One `renameat2` now exchanges them. `test_two_nodes.py` had the same race |

`test_standby.py` did not repeat its warning in one run that made it an error.

A search for other sources of chance found none. Hypothesis and Schemathesis are seeded. The only
unseeded noise outside the fault suite is that of the agents' recording learner, on purpose. The tests
with the default hourly period that were read stay in round 1, whose window begins at once.

## Three open failures on 0d6a0e6b

One full run had these. Each passed in the previous full run, on c7e184a7, and in three repeats, which shows no fix. The tests are unchanged.

| Test | Failure | What is known |
|---|---|---|
| `test_promises_hold_under_faults[3-coded-0]` | `umount` found the disk busy | The node was killed 70 ms after it had started etcd, and no orphan was left. The holder is unknown. List it at the next failure |
| `test_node_with_a_failed_disk_counts_as_silent[12s-idle-restart]` | `declare-lost` on the node with 12 s syncs timed out after 10 s | An earlier release had the same failure. The command waits for every node's status before its first check, and the restarted node also found the healthy one silent then |
| `test_bad_sites_neither_close_a_round_nor_hold_it_open[random]` | The close came 2.7 s after the deadline; the limit is 2 s | The screening's time was not recorded |
