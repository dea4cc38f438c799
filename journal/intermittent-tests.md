# Intermittent tests

## Five without a proven cause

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

## Three failures on 0d6a0e6b

One full run on a loaded machine had these. A model then forced each, and all three were defects of the tests.
The failed run recorded too little to prove that it had the same causes, but its symptoms match.

### `umount` found a disk busy

In `test_promises_hold_under_faults[3-coded-0]`, a node was killed 70 ms after it had started etcd. A new thread can make
the kernel resize the process's futex table, and the kernel keeps the address space until that has ended, even after the
process was reaped. So etcd's mapped database stayed open, although no process held it. Measured on Linux 7.3, with an
`umount` right after the reaping:

| Process | Busy |
|---|---|
| etcd, killed after 20 to 70 ms | 50 of 50, for 14 to 225 ms |
| etcd, killed after 10, 200 or 400 ms | 0 of 30 |
| Python with a mapped file, killed after starting 5 or 9 threads | 30 of 30, for up to 1.6 s |
| The same with 4 threads, with no mapping, with a pause of 0.3 s, or with `PR_FUTEX_HASH` set to the global table | 0 of 15 each |

The guesses of an unlisted child, a zombie's threads, an inherited descriptor and the `O_DIRECT` probe were not needed.
The testbed now unmounts lazily, and waits until the loop device is detached. A file that stays open still fails the
test. `test_power_cut_awaits_a_mapping_that_outlives_its_process` failed without the change. The other tests that
unmount already did so lazily, and never mount again.

### `declare-lost` timed out on the node with 12 s syncs

The guess was a sync on that node's event loop. It was wrong: in four instrumented runs, the loop synced only while the
node started, and the slowest of 646 calls took 1.9 s. The cause is the injector. strace stops every thread at every system
call, so the node runs only as fast as strace gets a core. With the injector at the lowest priority beside two busy loops:

| Injector | `declare-lost` | Status timeout at node 0, as in the failed run |
|---|---|---|
| strace | 3 of 3 timed out | Yes |
| A seccomp filter, and a strace that injects nothing | 3 of 3 timed out | Yes |
| The seccomp filter alone | 3 of 3 answered | No |

The three tests of `test_failed_disks.py` that need a slow node's answers now use the filter, with the same delays, steps
and assertions. It stops only syncs. With the detection of failed disks disabled, the three cases that were run failed. Two alternatives were rejected by reading: strace's `--seccomp-bpf` cannot attach to
a running process, and a preloaded library misses etcd. Checking the disk before asking for the statuses would save at
most their timeout of 2 s, so the product is unchanged. The fault matrix, `test_hung_disks.py` and the tests that trace
only etcd keep strace. None of them failed in this way, but a starved tracer would slow their nodes too.

### A round closed 2.7 s after its deadline

In two runs of `test_bad_sites_neither_close_a_round_nor_hold_it_open[random]`, the scheduler's closing step began 0.3 s
after the deadline. It then [screened one finding](bugs/close-empties-teacher.md) for 0.04 and 0.08 s, before it read the
time of the close. The limit of 2 s included that computation, and so measured speed.

The test now records when each step begins, and allows no step that begins after the same 2 s to leave the round open.

| Injection | Previous assertion | Current assertion |
|---|---|---|
| The screening takes 2.4 s longer | The close is 2.8 s late, so it would fail | Passes |
| The rule waits 2.3 s instead of 0.25 s | Would fail | Fails |

That alone bounded neither the rest of the closing step nor a pause before it, as a second model showed with seeded defects.
So the test also counts the ticks of a 0.1 s timer in the coordinator, outside the screening. A starved event loop has fewer
ticks, so this fails only where the original limit would.

| Injection into the two cases of `test_endless_upload_...` | Steps alone | Steps and ticks |
|---|---|---|
| The closing step sleeps 3 s | Both pass | Both fail |
| The scheduler runs only every 15 s | Both pass this check | Both fail |
| The screening takes 2.4 s longer (one case) | | Passes |

Three more tests of that file had margins of a few seconds, and use the same check. One compared the
server's times with the end of several requests, and now brackets them. A stall of over 2 s is an outage, which rightly
moves the deadline, so it would still fail these tests.

## A timeout beside a second full run

On a7b45cf8, `test_scan_stays_within_the_memory_limit[6000-20]` reached its timeout of 1,200 s, as the only failure of a full run. For its first ten minutes, I had
a second full run and other load on the machine, at a load average of up to 395. Its 6,000 uploads, four at a time, took 18 minutes, and single commits over 1 s.
At a load of about 60, it passed in 345 s on both that commit and 5349acd8. The test is unchanged. Its recorded duration in a full run is 773 s, so it has little margin.
