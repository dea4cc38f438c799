# Fault testing

## Problem

The promises are about histories, not single responses: a double count or a stale read looks like
success to each client. The suite was written from the promises and the public API, apart from the
server code. [docs/promises.md](../docs/promises.md) describes it as it is.

## Making counting visible

| Option | Result |
|---|---|
| Compare with `Aggregator` only | Exact, but it shares code with the server, and it does not say which upload is wrong. Kept as the second check. |
| Fixed probe cells per site, filled to the quorum by helper sites | Rejected on paper: a round in which a helper has no receipt shows nothing, and under faults that is common. |
| Random votes whose density rises from 0 to 1 along the images | Chosen. Any set of uploads has cells at the quorum and one below it. In a 10-site round a seeded double count published 235 extra cells, a skipped upload withheld 296, and both times the cells named the one site. |

## Injecting faults

| Fault | Chosen | Rejected, and why |
|---|---|---|
| Clean-up | One set of network, mount and process namespaces per test | Clean-up handlers do not run after SIGKILL |
| Partitions | `ip rule ... blackhole` in a routing namespace | A proxy sees only connections, and needs other addresses than production |
| Lost unsynced writes | ext4 on a loop device, shut down without a journal flush | SIGKILL keeps the page cache. A preloaded library misses etcd, which makes system calls directly |
| Slow or failing syncs | `strace --inject` | A frozen file system leaves unkillable processes if the test dies. The cost: tracing slows the node's other system calls too, so tests that need the slow node's answers use [a seccomp filter](intermittent-tests.md) |
| Clock jumps | A small preloaded library | The real clock is shared with the clients. etcd's wall clock is not moved |
| A lost reply to a commit | Both dropped packets and a patched etcd client | Dropped packets alone also block the reads that precede a transaction, so they hit only those in flight |

## What the suite found

No run showed a lost receipt, a wrong count, a wrong teacher or a stale read. It found four defects
of availability, and writing its tests revealed a fifth.

| Defect | How it showed | Fix |
|---|---|---|
| An aborted attempt made its gateway suspend every healthy node | With no fault injected, uploads lost holders, and nodes rebuilt fragments in each of the first 7 rounds | A failed write first checks whether the attempt is still live |
| Deleting an aborted attempt's files counted as lost data | False reports in 5 of those 7 rounds. Each raised the storage epoch, which fails other sites' commits | Only a file that is still needed counts as lost |
| More than three coordinators evicted each other's builds | With five, 30 rounds took 227 s, and most passes ended in "too few nodes synced" | Builds are limited per coordinator |
| A slow disk under the etcd leader stalled all nodes | One round took 85 s on 9 nodes and 50 s on 5 | A node with a slow disk hands over the leadership; see [restart-rules.md](restart-rules.md) |
| A node with an erased disk reported no pending repair before its first scan | By reading: an operator who trusted the count could erase the next minority too early | The count is positive until the first scan |

One site could trigger the first two at will.

## What was wrong in the suite

- The first retry loop started a new request whenever an older one failed. It kept three attempts
  in flight against a limit of two, and so aborted its own for ever: 5 versions in 90 s. Now only
  the newest request starts a successor. The same change cut the shards from 32 to 17 to save time.
  A separate review found the tests as strict after both changes.
- `asyncio.wait_for` in Python 3.11 drops a cancellation that coincides with its result, which hung
  the end of the first run.
- aiohttp repeats an idempotent request after a connection error. That would hide an unknown
  outcome from the history, so the recorder prevents it.
- Two limits of the 500-round test depended on the round rate. The bound on the growth of fragment
  bytes became "no file of a finished round remains, and at most 50 rounds have files under load".
  The bound on etcd's file went from 1 to 4 MiB, beside a new one of 100 keys. Neither had failed.
- The etcd member's full-disk test looked for a status only after its writes, and once missed it.
  It now watches during them. A separate review found it as strict: the same writes must succeed,
  the same status must appear while the disk is full, and every receipt must survive.
- Long soaks spend most of their rounds between faults, because the suite waits for every stored
  version to be repaired before it damages another disk.

## Runs

All ran on one 32-core machine whose load average was between 80 and 320, so the times say nothing
about speed. A round is *under a fault* if one was in force between its first receipt and its
publication. These soaks preceded the last three fixes.

| Nodes | Redundancy | Seed | Rounds | Under a fault | Faults | Requests | Violations |
|---|---|---|---|---|---|---|---|
| 9 | coded | 1 | 206 | 48 | 27 | 39,246 | 0 |
| 9 | replicated | 2 | 226 | 58 | 38 | 54,955 | 0 |
| 5 | coded | 3 | 200 | 37 | 21 | 32,505 | 0 |
| 3 | replicated | 4 | 202 | 57 | 30 | 28,517 | 0 |

The 18 runs of `test_fault_matrix.py`, as part of the whole suite:

| Clusters at once | Load average | Rounds | Under a fault | Faults | Result |
|---|---|---|---|---|---|
| 6 | 75 to 200 | 677 | 244 | 138 | No violation |
| 16, on about 14 free cores | up to 320 | 543 | 214 | 128 | Two runs exceeded the 120 s progress timeout; no wrong answer |
| 16, on about 17 free cores | up to 320 | 616 | 234 | 138 | No violation, on the same server code, so it clears neither timeout |

**The publication timeout was a stalled connection.** With two of five nodes down, the other three
published one round in 120 s. The first guess was CPU starvation, and the logs refute it. The
coordinator's steps failed after 30 or 60 s, which is one or two timeouts of a blob write. It also
saved no upload in that time, while the other two nodes saved 14 and 12. Both need a bulk connection
to every live node, and status requests, which use the other connection, mostly succeeded. Nothing
monitored bulk connections; now a probe closes one that is silent for 10 s.
`tests/server/test_peers.py` reproduces such a stall. Why this one stalled is not known: it followed
a one-way partition, under a TLS transport that has since been removed.

**The death of a paused node is still unexplained.** It left no log line, and its connections were
reset at least 0.08 s before the test's SIGCONT. A resumed node logs its lost peers at once, so a
failed loop with a hanging cleanup does not fit, and the kernel had counted no out-of-memory kill.
That leaves a signal from outside the test. More than 60 further pauses did not repeat it. A node
now logs a stop signal, a failed loop and a fatal signal, and the suite prints exit statuses.

**A timeout could swallow a cancellation.** A measurement with 27 members hung as it stopped them.
If aiohttp's total timeout and a cancellation are due in the same loop iteration, as after a pause,
the task gets only the timeout. The leader probe then ran on, and its supervisor waited for it for
ever, so it would not have restarted etcd either. etcd requests now use `asyncio.timeout`.

On five separate machines, with coded groups and commit d287055, 236 rounds with 2,262 receipts and
30,479 requests showed no violation. The schedule had three partitions, one of them one-way, a
pause, a power loss on two nodes, an erased disk and three power losses on all nodes. The completion
of each scheduled step was not confirmed.

## The check after the speed work

Every server change between 0.1.0 (4a77f7b) and c5b4ff2 was reviewed against P1 to P8, by a model
that wrote none of them. No change could lose a receipt or give a wrong answer, as far as the review
and these runs show. It found two defects of availability, both in starting shard tasks before the
site statistics were recorded. Both were fixed, and the early start was later removed for lack of gain.

| Defect | Reproduction on five nodes |
|---|---|
| Workers that waited 5 s for the statistics were dropped for the whole pass | With statistics of 5.4 s and one worker 1 s late, that worker combined all 17 shards |
| Each failed pass left its shard tasks queued on the workers, ahead of the next pass | After 60 s of failing statistics writes, each worker combined about 490 shards instead of 4, and publication took 12.7 s. `test_patched_nodes.py` now bounds the count |

The suite's small uploads never fill the buffer budget, and few of its transactions coincide. One
earlier soak therefore ran patched nodes on two cores, where stripes are encoded on the event loop:
80,000 cells per upload, a 25 kB buffer budget, one delayed etcd request at a time, and a third of
the transactions' replies lost. Its 120 rounds, with 21 faults and over 500 batches, had no violation.

A list of the documents' promises showed eight without a check. These now have one: an upgrade
from 0.1.0, the backlog limit, the second window of a late round, mutual TLS, token rotation during
a partition, the audit log's publications, a manifest's coverage, and encryption of the slice cache.
All held. The upgrade test turns calibration off, because the two releases calibrate differently
and the checker recomputes every version. While releases are mixed, each logs the other's audit
requests as failed tasks.

The final runs, with the server code of c5b4ff2 and new seeds for the soaks:

| Run | Nodes | Redundancy | Rounds | Under a fault | Faults | Requests | Violations |
|---|---|---|---|---|---|---|---|
| `test_fault_matrix.py`, 18 runs | 3, 5, 9 | both | 777 | 266 | 138 | 128,262 | 0 |
| Soak, seed 301 | 9 | coded | 152 | 53 | 29 | 29,906 | 0 |
| Soak, seed 302 | 5 | coded | 159 | 39 | 21 | 22,306 | 0 |
| Soak, seed 303 | 3 | replicated | 211 | 51 | 29 | 23,880 | 0 |
| Soak, seed 304 | 9 | replicated | 125 | 38 | 21 | 21,236 | 0 |
| Soak, seed 305 | 5 | replicated | 122 | 51 | 23 | 16,857 | 0 |

The whole of `make faults` passed at its first attempt: 152 tests in 13 min 52 s on 12 cores. Its 50
recorded runs have 1,507 rounds, 13,780 receipts and 207,487 requests, and the only violations are
those of the six seeded defects. Five soaks on commits shortly before it (seeds 202 to 206, 823
rounds, 105 faults) had none either.

The same commit then ran on five separate one-core machines, with coded groups and the clients on a
sixth: 153 rounds, 74 of them under a fault, with 1,325 receipts and 22,510 requests. There was no
violation, and no node logged an error. Every step of the schedule was confirmed.

| Fault | Nodes | Seconds | Versions published meanwhile |
|---|---|---|---|
| Partition | 0, 1 | 24 | 9 |
| One-way partition, outgoing | 0 | 19 | 10 |
| Pause | 0 | 21 | 10 |
| Power loss | 0, 3 | 20 | 10 |
| Power loss | all | 4 | 0; the next came 4.7 s after the restart |
| Power loss and erased disks | 1, 4 | 19 | 10 |
| Partition | 2, 4 | 20 | 9 |
| Power loss while that partition continued | all | 4 | 0; the next came 14.7 s after the restart |
| One-way partition, incoming | 3 | 15 | 8 |

No affected node answered a request with success during its fault. After the second power loss on
all nodes, the three connected ones were exactly a quorum. They waited, as the restart rules require,
until the partition healed about 10 s later.

## Memory over many rounds

Means per 100 rounds on one of three nodes, with stalled and abandoned uploads and unread downloads:

| Rounds | 1-100 | 101-200 | 201-300 | 301-400 | 401-500 |
|---|---|---|---|---|---|
| Process memory, MB | 108 | 117 | 125 | 122 | 126 |
| File descriptors | 67 | 57 | 57 | 54 | 54 |
| Fragments, kB | 256 | 479 | 652 | 596 | 576 |
| etcd's database, MB | 1.6 | 4.3 | 5.1 | 5.2 | 5.5 |

The round rate rose during this run. Memory grew by 4 to 6 MB between rounds 101-300 and 301-500
in two other runs. Two runs of 2,000 rounds with that workload, neither with a violation, then
sampled object counts and the C allocator's statistics every 20 s. Means on node 0:

| Rounds | 1-400 | 401-800 | 801-1,200 | 1,201-1,600 | 1,601-2,000 |
|---|---|---|---|---|---|
| Process memory, MB | 111 | 121 | 125 | 130 | 135 |
| C heap in use, resident or not, MB | 234 | 236 | 237 | 235 | 236 |
| C heap free, MB | 9 | 14 | 16 | 20 | 23 |
| Process memory with the periodic release, MB | 119 | 124 | 125 | 130 | 131 |

Most of the growth is fragmentation: free space between long-lived blocks. Nodes returned it to the
kernel only without an upload in progress, and this workload always has a stalled one. They now
also do so every 30 s, after a full garbage collection, unless a round awaits publication. Between
the second and the last column, the three nodes grew by 12 to 15 MB before and by 7 to 9 MB after.
That is one run each, at different round rates, and **the growth had not stopped**: about 6 kB a
round remains, or 50 MB a year with hourly rounds if it stays linear.

The only Python objects that accumulated are blob names, which the repair scan and the scrubber
list for the whole history: three per round in each list.

`make faults` took 11 to 13 minutes on that loaded machine, and was not timed on an idle one. Pinned
to two of its cores, one matrix run took 99, 138 and 265 s on 3, 5 and 9 nodes. That extrapolates to
about 70 minutes for the whole suite on two cores.

## Review of the tests that changed since `039d992`

This is a model's review, by one that wrote none of the changes. It read the whole diff of existing
files in `tests/faults`, and elsewhere the hunks that remove an assertion or change a bound. Tests of
the replaced combining rule were mostly matched to their successors by name. It ran no cluster.

**Weakened, and restored.** The workload's late uploads start at 0.9 to 1.05 windows, which straddled
the close. The close's new grace of 0.25 s moved it to 1.125 windows of 2 s, so without a fault no
upload raced it any more, although no test had changed. They now start later by that grace, with the
same seeds.

| Change | Verdict |
|---|---|
| `faults/test_upgrade.py` became `tests/upgrade/` | Stricter on stored data: an installed release, two archive pages, old keys, equal bytes, both clients. **Weaker** on new teachers, which no longer pass through the checker, and no load runs during the upgrade. Mixed versions no longer serve together, so the rolling test is obsolete |
| `metadata/test_attempts.py` became `server/test_receipts.py` | Stricter: archived keys, another body and another site |
| Recovery without a paused node now waits for `declare-lost` | Intended, and stricter on safety. The model no longer skips states with two old disks, and detects the old rule as a defect |
| `test_etcd_exit`: the cause must end with the text, not equal it | Slightly weaker on the message; the verdict on damage is exact, with six more cases |
| `test_client_reports_or_awaits_the_next_round` | Obsolete: an early upload is saved. The successor still checks the wait and its round |
| `test_check_names_the_failing_layer`: a wrong key fails `round`, not `teacher` | Intended, since rounds are signed. The failure of the `teacher` check is no longer reached; `test_teachers.py` still refuses an altered manifest |
| The scan leaves 90 of 110 sites, not 95 | A changed rule, still asserted exactly, and now also that only colluders are excluded |
| The scan's rotation test is deleted | Obsolete: a test requires every finding in every round |
| `test_cluster_adds_noise_by_default` | It compares with the error that 90% of the noise would give; the old bound was 95% of a lower limit. Slightly **weaker**, because the error varies by 2% with the secret |
| The entropy bound lacks the case of 0.8 codes | **Weaker.** Measured there, a patch takes 1.118 and a delta 1.152 times the entropy, against the bound of 1.1. Three sparse cases were added; the delta has no bound now |
| Fault deployment: 16 shards, not 17 | Equal: the last is still shorter, and the bound on repeated shards follows the count |
| Fault deployment: noise 1.25, not 2 | The checker's quorum and its "if and only if" are unchanged, and held in 24 simulated rounds. But this turns the support test off, so the fault workload does not cover it |
| Fault predictions: a common first block, and 8-bit values in 8-bit bodies | Equal: the comparison is still bit for bit. The search for plaintext gains a 4-bit marker, and the bodies a fourth format |
| `test_upload_order`: 320 KiB for each stalled upload, not 256 | Justified: the bound is one block, which must be whole before it is quantized. The test is newer than the release |
| The privacy audits exempt the range images | They match the documented guarantee, but **the guarantee is narrower**: 1.6% to 6% of the images, which anyone can list, are outside it |
| The early-rebuild test sets `cache_mib = 0` | Needed: otherwise no slice reaches the disk that it corrupts |
| `test_access` offers ALPN | Stricter: a refusal can now come only from the certificate |
| Missing requirements fail the fault suite instead of skipping it | Stricter |
| The test that OpenAPI lists exactly the served routes is deleted | Acceptable: both come from `@route` |
| The page cache warmer's tests are deleted | Obsolete with that component |
| An idle node's reads of etcd: 0.8 a second, not 2.4; the load check's cells: at least 4,000, not 1,000 | Stricter |

## Restoring the weaker checks

| Weakness in the table above | Now |
|---|---|
| Upgrades ran without load or the checker | `faults/test_upgrade_under_load.py`: with a backlog and an erased disk, after a power cut, and node by node in both orders. The release's `Aggregator` recomputes its versions; the current one continues from that state. Both are bit-exact, with calibration on, which the release's own test turned off |
| Default noise: at least 90% | The teacher equals `Aggregator`'s at a noise of 16 and the cluster's secret, bit for bit. Any other noise fails, and the random secret no longer matters |
| No entropy case of 0.8 codes | Restored for `patch`: 1.066 times the entropy, from 1.118. Its differences get the optimal parser, which costs 0.15 core-s per 20,000,000 cells when 10% change, and 1.1 when most do. A 10% patch also shrinks by 2% |
| No bound on `delta` | 1.1 again at 1.5 and 4 codes. **Still weaker at 0.8 codes: 1.16.** Meeting 1.1 takes 0.7 to 1.6 core-s instead of 0.07 in every publication, for a file that only older programs fetch |
| The exit cause was matched by its end | Equality |
| No download of `patch` or `provisional` | Readers fetch both, and the final reads do so from every node. The patches must form a chain, and both tiers must equal `Aggregator`'s |
| Noise of 1.25 skipped the support test | 2 again. Only one cell then failed the test, so a twelfth of the cells now get scattered votes. A noise of 3 was tried first, but it raises the quorum when all ten sites upload. A cell must have a label if and only if it has a quorum, and may be provisional only while it awaits the test |
| The `teacher` check never failed | A proxy alters the manifest |

With these checks, at 7ce8b1e, the whole suite passed: 201 tests in 16 minutes on 8 workers, at a load
average of 50 to 90. An earlier start, at the noise of 3, was stopped after its first two failures.

## Review of three earlier changes to the suite

This is a model's review, by one that wrote none of them.

| Commit | Change | Verdict |
|---|---|---|
| 57c635b | Only the newest request starts a successor, and the delay grows to 16 s, not 4 | Needed. A site may have two attempts, so a shorter limit aborts every upload on a disk whose syncs take 3 s |
| 57c635b | The first hedge after 1 s, not 0.5; for resumable uploads 2 s, not 1 | **Weakened without need**: fewer attempts raced their predecessor's commit. Restored in the workload. Scripted rounds keep 1 s |
| 57c635b | 17 shards, not 32; now 16 | Kept. A shard is now at least one block of 128 images, so 32 would double every body. Each of nine nodes still owns a shard, most own two, and the last is shorter. `test_layout_subsets.py` covers a stripe at every owner, which 32 did not |
| 57c635b | A repair must also end with no pending count | Stricter |
| 493e4e5 | The soak's default of 100 rounds, not 300 | **Weakened without need**, since no test runs it. 100 rounds have about 15 of the 88 pairs of fault and phase. Restored |
| 493e4e5 | The resource test's output and file name | The same comparison |
| c2ee8ed | A pause waits until every thread has stopped | Stricter |
| c2ee8ed | No bound of 256 KiB on the growth of fragments | Kept. The size follows the round rate, and a correct run used 218 kB of it. One leftover file now fails the test |
| c2ee8ed | etcd's file may grow by 4 MiB, not 1 | Kept, though weaker. A correct run used 0.65 MB, also by the round rate. The limit of 100 keys catches a leak of keys, and 4 MiB a missing compaction; growth below 20 kB a round inside one value passes |

## Failures of the harness on a busy machine

**strace deadlocked on SIGTERM**, and one run hung for 1,800 s. The first guess was an unreaped zombie.
In a loop that attached to a process which starts children, 11 of 46 detaches hung, and the three that
were inspected agreed: strace was in `wait4` for the parent, the parent in `vfork`, and the child in a
ptrace stop that only strace could end. Failing syncs make a node restart etcd repeatedly, which opens
that window. strace now gets SIGKILL after 1 s. SIGTERM stays first, because a killed tracer can drop
the SIGCHLD that it was forwarding. `test_testbed.py` has the loop.

Reading the harness showed three more races. An injection began once the node's first thread was
traced, perhaps before etcd was. A pause listed a node's children before it had stopped the node. A node
that exited just after a disk fault was not restarted.

**`test_bad_sites_neither_close_a_round_nor_hold_it_open` failed twice at a load of 130.** Those logs
are gone. On two cores shared with eight busy loops, two of its three cases failed in the test's own
precondition: its first 80 uploads, each with a new TLS client, ended 12 s into a window of 8 s. The
node had done nothing wrong. The window is now 40 s, with the same assertions, and all three cases
pass under that load.

## Memory over 500 rounds

`test_resources_stay_flat_over_500_rounds` passed on a loaded machine and failed on a quiet one, with
about 100 kB more per round on every node. Counting objects showed two bounded caches that were still
filling: 5,000 ciphers of finished uploads, and eight copies of the growing archive page. The periodic
collection also skipped its turn whenever a round awaited publication. All three were changed together,
and the test was not. The growth that it bounds fell from 16 to 27 MiB to 4 to 5 MiB.

## Review of the changed tests

A model that wrote none of them read the changed assertions, bounds and timings from b2da61f to d2d5102.
It ran nothing, and did not read changes that only add lines. These check less than before:

| Test | What it no longer checks |
|---|---|
| `test_collusion_scan.py`, deviations that share their size | That all colluders are excluded at a shift of 1. It bounds the labels' shift, at 3, to half of the median's. The search on signs was removed because it excluded honest sites |
| `test_analysis.py`, accurate colluders at level 3 | That reference labels move the mean by at most 10%. They now publish a withheld finding, within 40% of the true prevalence |
| `check_vote_counts` | That a cell at the quorum is trusted. Below 2b + 24 votes it may be provisional, until it was trusted once. The bit-for-bit check now covers both tiers |
| `test_bad_sites_neither_close_a_round_nor_hold_it_open` | The 8 s window, now 40 s. The file's wait for a close went from 60 to 120 s. The assertions are the same |
| `test_silent_connections.py` | That the POST is sent once. Recovery may take 120 s instead of 25 s, which is still less than one response timeout |

The noise test is stricter: it compares bit for bit. The tests of site lists and of a peer handler's
error moved, and `tests/dashboard` replaces the browser test. The other changes follow intended behaviour.

## Review of the tests that changed since `2249c7a`

This is a model's review, by one that wrote none of the changes. It read the diff of every existing file
in `tests/faults`, `privacy`, `aggregation`, `server`, `metadata`, `storage`, `admin` and `upgrade`. Of the
client's tests it read those of uploads, teachers and silent connections. No seed or round count of a
fault test had changed. The fault matrix gained two faults.

**Weakened without need, and restored.**

| Test | What it had stopped checking | Now |
|---|---|---|
| `lifetime/checker.py` | Any later restore excused a round that had receipts and no version, even one from long before the backup | A round is pending only until a version of it or of a later round exists |
| `lifetime/checker.py` | A new key could sign a round from before its first one | That is allowed only after a recovery |
| `lifetime/checker.py` | Only the first version had to contain the images that were withdrawn later | Every version before the update must |
| `test_bounded_resources.py` | The combining moved to compute workers, whose memory and descriptors had no bound | The bounds of the node apply to them |
| `test_families.py` | Three teams with a shared error of 0.25; the case had moved to 0.3, and then to 0.4 | 0.25 again, which passes with the test's fixed secret. It is near the threshold: with other secrets, a team was missed in 4 of 12 runs |
| `test_upload_balancing.py` | It was deleted with its feature, but one test covered the pause of optional work, which remains | `test_node_load.py` |

Each of the checker's three cases is now a seeded defect in `test_lifetime_checker.py`.

**The run with that checker found a stoppage.** Seeds 1 to 7 of the sequence test passed, and seed 0
stalled. A site presented a lost version while the operator acknowledged a rollback past a rotation. The
handler classified the signer as a lost key 10 ms before the acknowledgement, and committed after it. That
recorded the fork again, and stopped uploads and publication. The transaction now requires the key
generations that the handler saw, and the site repeats its request otherwise. `test_high_water_marks.py`
forces that order, and failed before the fix. Seed 0 passed after it.

**Corrections of the lifetime checker after seeds had failed.** Both stand.

| Commit | Change | Verdict |
|---|---|---|
| db3b706 | Second receipts: the round after a reopened one is no longer exempt, and the copy counts until its end | Stricter overall. The server was fixed in the same commit |
| db3b706 | After a retraction of every version, the oracle treats the empty state as a parent | Correct. The noise key includes the parent's digest, and the cluster has a parent there. The comparison is still bit for bit |

**Weaker, and kept.**

| Change | Reason |
|---|---|
| `test_default_noise_rarely_takes_a_label_at_its_quorum_away_from_the_honest_votes` allows 3 window widths instead of 2 for a roster of 60, and compares with calibrated votes | Rule 4 puts 4% of those labels beyond 2 widths, against the limit of 2%; rule 3 averaged 2.1% over 24 seeds. **That is a real loss** for the smallest rosters; the documented bound of 4 widths holds. The other four cases keep 2 |
| `test_closed_loop.py` allows a level error of 0.2 above the reference in `honest/partial-0.05` (b810450) | **A real loss**, accepted for a fix: honest sites with much training noise had drifted to 3.4 times the prevalence. That scenario was added, and the others keep their limits |
| `test_pilot.py` poisons by 0.2 logits for up to 30 rounds, not 0.5 for 20 (d7e60f5) | Rule 4 follows the faster shift so closely that the alert for a sudden change came first on 8 of 30 secrets. The assertions are the same, and the total shift is smaller, but the alert may now take 10 more rounds |
| The tutorial's gain must exceed 0.01, not 0.015 (cf39c4c) | The example's loss changed, and its gain is about 0.02. This test replaced one of a correlation above 0.8 |
| The quorum in `test_release.py` and the noise audit is 195 votes, not 240 | A changed rule. Both still test one vote below it, and a new test covers a finding without a quorum |
| A backup that loses every patch loses the archived versions that are not whole | Those versions are now stored as patches. Before, a restore refused any damaged backup |
| `test_rollback.py` expects numbers past 1,000, not exact ones, and a later lost version no longer stops publication | Numbers now continue from the clock, so that version is among the skipped ones. They must still be consecutive, and the privacy loss is still exact |
| The checker accepts `stale_node` | Only a request that presents a version can get it, and the recorder presents none unless a test asks for that |
| No test corrupts the slice cache | It no longer reaches a disk. Its successor requires that plaintext is only in anonymous memory |
| The limit of anonymous connections is 1,024 for each worker, not 2,048 for the node | A changed design. The bound of 300 MiB for unread downloads now covers the node and its byte workers together |
| No tests of `delta`, suspect addresses, moved uploads, delayed uploads as a backlog, or skill weights | Those features were removed |
| An unchecked etcd on `PATH` is ignored, not refused | Intended. If the default release cannot read the data, etcd exits and the member is kept (`test_etcd_exit.py`) |

The voter model, the final reads, the silent connections, the scan of shared sizes and the slow leader's
test became stricter. `test_analysis.py` now rounds its samples to 4-bit votes, except in two tests. The
rounding depends on the order of the images, which one of them reverses. The other requires that a window
more than doubles, and with 4-bit votes it goes from 14 codes to 27.

`test_upgrade_under_load.py` gained an upgrade from 0.2.0 after a power cut and a lost disk. Its open
round can have votes that both releases rounded, and every version must equal an `Aggregator`'s bit for bit.

## Review of the worker processes

The same review read the channels, workers, shared memory, etcd's cluster IDs and the shared reads.

| Defect | Effect | Fix |
|---|---|---|
| A call registered its future after its send, and a send to a dead worker closes the channel | That call never ended. A computation waited for its timeout of 120 s | The call checks the channel after the send |
| A failed call's error was in a reference cycle with its arguments, on both sides | An idle compute worker kept a round's cache, outside the memory budget, and the node kept a client's socket open until its next garbage collection | Neither side keeps the error in a local variable |

`test_processes.py` reproduces both. The review found no reuse of a nonce: an attempt's key goes to one
worker once, and so do a peer connection's keys. etcd's source compares the cluster ID in its stream,
pipeline and snapshot handlers. The launcher is forked from the main thread, as `PR_SET_PDEATHSIG` needs.

Two risks remain. A task that holds the interpreter lock for 5 s is killed as hung on every attempt,
because the ping's timeout does not grow; no such task is known. A worker that hangs before it reports
its process ID is replaced, but ends only when it resumes or the node ends.

## Four failures in the first whole run of release 0.3.0

The suite ran on a machine with a load of 120 to 220 on 32 cores.

| Test | Cause | Change |
|---|---|---|
| A running node that was declared lost | The product. `declare-lost` said "not enough" while other nodes were still starting, took effect once they answered, and then refused every repetition | A repetition succeeds, the error says that the declaration is recorded, and the test asserts the repetition |
| The first sites after an outage | The test. It measured the window from the moment at which it saw all nodes ready, but the window starts once the cluster serves. It failed by 0.08 s | It measures from the first request that the restarted cluster answered. The window's length is unchanged |
| An interrupted proxy-set update, twice | The test's table ended in the ID `in_flight`, which is now refused as a probable footer | That ID is in row 101 |
