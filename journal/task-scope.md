# Several tasks in one cluster

**Problem.** A cluster ran one learning problem. Rounds, versions, files and keys were identified by a bare round number, so a second task would have overwritten and deleted the first one's data.

All figures are from a shared machine whose load average was 15 to 280, with the measurement pinned to three cores.

## How a task is scoped

| Option | Outcome |
|---|---|
| A task parameter in every decision, key type and peer message | Not built. One omitted comparison would delete another task's files. |
| Views: a snapshot, a transaction and a store belong to one task, and each task has its own services | Chosen. No existing decision gained a parameter, and the default task keeps its keys, paths and signed bytes. |

- Each `Table` declares its scope, without a default. `tests/metadata/test_task_scope.py` finds the tables by import, and `tests/admin/test_tasks.py` finds the routes in the OpenAPI document, so both cover later ones.
- Each task has its own view of the peers, its own blob directory, and secrets derived from the cluster's. `BlobName`, `BuildKey` and `ScanKey` then need no task. Fragments share the byte workers, so their keys have one.
- `KEYS` is scoped by task, and an endorsement names its task. Credentials list the rotations of all tasks, and the tasks of that time. A later task can then never be signed with the retired first key.
- A site has one record per task, and one transaction revokes or rotates all of them.
- Proof of a fork in one task stops all tasks, because they share etcd.
- About a hundred messages name a command. Without `--task`, a remedy such as `petrel round abandon 3` would discard the default task's round. One substitution at the exits (problem responses, the status, the commands' output) adds `petrel --task NAME`, which is why the command group takes that option too.

## What failed

The views made the per-task code right by construction. The bugs were in what stays shared:

- **The enrolment check failed open.** It exempted the cluster's routes by path prefix, and `/v1/tasks` was among those prefixes, so every site could read every further task. The exemption is now an argument where a route is mounted.
- **A gateway polled all sessions of a worker.** One task's `idle_timeout_seconds` ended another's uploads, and one task's slow uploads counted toward another's deadline. The poll now names the gateway's prefix of attempt IDs. This was found by reading, and has no test of its own.
- **A restore endorsed the newest key for the default task in every task.** Sites would have refused all later documents of the others.
- **A handshake's wait counted only for the default task's deadline.** Its task is unknown, so it counts for all.
- **The log had no task.** Two tasks' lines `teacher published round=1` were indistinguishable, which only reading a benchmark's log showed.
- A prefix condition on the table of tasks broke two tests of the transactions' conditions. A counter record replaced it.
- The first fault run with three tasks reported a wrong teacher. The test was wrong: it took a site's rounding phase from its name, but a site has another index in each task.

## Cost

**One task.** `round.py local --nodes 1 --sites 300 --images 20000 --rounds 3 --sdk`, alternating: 38.6, 42.2 and 39.5 server CPU-seconds before, and 39.6, 39.4 and 36.8 with tasks.

**Idle tasks.** `idle.py --nodes 3 --sites 50`, in core-seconds an hour. The pairs of the second row ran at the same time, for 120 s.

| Design | One task: total (without etcd) | Twenty tasks |
|---|---|---|
| Every loop of every task wakes at least each 15 s; one run of 20 s | 405 (140) | 909 (502) |
| A further task without fragments runs its periodic checks 8 times less often | 319 (123), 350 (129), 351 (128) | 454 (249), 504 (273), 502 (268) |

The total grows 1.4 times, and Petrel's own processes 2.0 to 2.1 times. The first row exaggerates, since its short run included the end of the enrolments. A profile showed no dominant step. Each task still samples its service four times a second and polls the nodes' clocks; one monitor per node would remove that.

**A small task beside a large one.** `small_task.py --nodes 1 --sites 300 --images 200000 --body sdk`, with the node on two cores. Each figure is a run's median wait in seconds, of 2 to 17 rounds.

| Compute workers | Large task idle | It publishes | It uploads |
|---|---|---|---|
| The tasks' jobs alternate | 0.45, 0.56 | 1.33, 1.41 | no sample, 3.11 |
| The task with the least recent time goes first (chosen) | 0.59, 0.44, 0.38, 0.37 | 0.69, 0.66, 0.58, 0.79 | 3.33, 2.20, 1.95, 2.40 |

Alternation was the wrong guess: a large task's job takes far longer than a small one's, so it got nearly all the time. A plain shared queue was not measured.

**The goal of at most twice the wait is missed during uploads,** where the wait grows 5 to 7 times. In one logged round every step was slower: the close took 0.20 s instead of 0.02, the statistics 0.44 instead of 0.15, the shards 0.60 instead of 0.06, the sync 0.24 and the commit 0.32 instead of 0.01, and the download 0.58 instead of 0.03. The burst saturates both cores, and shares the event loops and the disk, none of which has priorities. A node with more cores, several nodes and the full size were not measured.

## Not divided

- Disk space, and the memory for tiles: each publishing task has the whole budget, although the shared compute workers bound most of it.
- An upload backlog of any task pauses the optional work of all, including a scan that no publication waits for yet.
- A site's CPU allowance is reset by a new round of any task, and each request sums the tasks' round numbers.
- The migrations of stored formats run only for the default task, which is enough until format 6.
