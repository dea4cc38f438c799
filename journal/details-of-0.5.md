# Constants and edge cases of 0.5.0

[The manual](manual.md#shortening-it-again) no longer has these passages, because no user needs them to act. They keep the constants, the reasons and the rare cases, as they stood shortly before release 0.5.0. Some of their measurements are of earlier commits.

## The combining rule

### Steps for each finding

These steps read only the reference labels and a *sample* of 2,000 images, drawn in each round from a fixed secret pool. If screening on those costs a finding its quorum, they read the whole pool instead, up to 16,384 images, because the sample may lack a very rare finding's positives.

| Step | What it does | Module in `aggregation/` |
|---|---|---|
| 1. Screen | Drops sites that vote on under 1/8 of the sample, are constant, or correlate with the consensus below 0.15. For a site on another proxy set, the 1/8 is multiplied by that set's share of the images, at least 1/16. Operators see each site's category, and never its weight | `analysis.py` |
| 2. Calibrate | Gives each site the median level of the sites that scored the same images, and a scale within a factor of 2 of theirs. Before convergence, it sharpens logits that correlate below 0.85, because averaging shrinks them. It stretches scores that deviate by under 4 codes, so that the codes keep their ranking | `calibration.py`, `shared_images.py` |
| 3. Weight | A group of about `b` sites whose errors set it s > 4 deviations apart from the others keeps (4/s)² of its weight. Smaller groups keep more. A converged group keeps the influence that it would have on a median, because it may only lack a feature of the teacher | `groups.py` |
| 4. Downweight | Gives a secret set of sites 1/32 of the weight, which hides an absence | `secret_weights.py` |
| 5. Choose the window | It is 1.25 to 1.6 deviations of the votes wide, more if they have moved or scatter on positives, and at most 4 logits. Before convergence, up to 70% of it lies above the label, so a label rises where sites disagree | `tracking.py` |
| 6. Align | Combines the sample without noise, then shifts and scales all votes so that the result has the typical site's level and scale. Outlying sites have no influence on the level. Before convergence, a *level correction* of up to 0.25 logits gives a first release the sites' mean probability. It then only holds that level, and ends for good once the votes have covered half of it | `alignment.py` |
| 7. Choose the step | A label covers a share of its distance from the votes, the *gain*: at most 1/4 before convergence, and 0.2 to 1 after it, as the noise allows. A move that bad sites cannot cause raises the gain, but never above 1 | `tracking.py` |

**The corrections are bounded** (`site_tables.py`). Those that all sites share move a typical vote by at most 1 logit, and by 3 codes beyond 4 deviations of the consensus. A site's own correction falls to 8 codes beyond the scores that measured it, since sites that differ on their negatives may agree on their positives.

A site whose logits deviate by under 0.25, with a mean probability of at most 0.002 and no sampled score of 0.3 or more, *never saw the finding*. Such sites count as `constant` if the others have the quorum alone, or if they would outvote more than `b` others.

### Steps for each cell

Each cell keeps a noisy *center*, in eighths of a code. All arithmetic is integer (`tile.py`, `release.py`), so every node computes the same bytes. `benchmarks/load_suite/reference.py` is a plain second implementation.

| Step | What it does |
|---|---|
| 8. Sum | Clips each vote to the window around the center, and adds up weight × distance: the *residual sum*. After three large sums in one direction, which `b` votes cannot explain, the cell's window widens up to 32 codes (`cell_windows.py`) |
| 9. Limit groups | Limits the joint influence of sites that vote together |
| 10. Guard | Forces a trusted cell's residual sum downward unless clearly more than `b` votes reach the window's lower bound, and likewise upward. It counts sites, not weights. A first guard holds the center within 7 codes of unanimous uncalibrated votes, in case the calibration is wrong for an image |
| 11. Add noise | Adds keyed discrete Gaussian noise, in proportion to the most that one vote can change the residual sum |
| 12. Move | Moves the center by the step times the noisy mean distance. A residual sum that `b` votes and the noise cannot explain gets a gain of up to 1, so a change on few images takes 3 to 13 rounds, and up to 18 if the finding's other scores are nearly constant. No step adds more noise than a quarter of the width |
| 13. Publish | The published code follows the center in strides of up to 3 codes, which keeps patches small |

A cell's *first release* has no center to start from. It takes ten noisy passes: six bisect for the median, and four repeat steps 8 to 12. Colluders may control a provisional label, so its cell *restarts* with another first release when it first has a quorum.

### The support test

Noise can misdirect the bisection if nearly half of the votes are faulty. So a cell whose first release has under 2b + 24 votes (212 among 600 sites, where the noise is higher) stays provisional until noisy tests show that clearly more than `b` votes reach its center from each side (`support.py`). The radius is three widths, at most 3.5 logits, and less in later rounds. Where a group is limited, the other sites must also support the center within 2/3 of a width.

The evidence of successive tests adds up, and a center without support passes under 2 in 1,000,000 tests. A cell without evidence moves toward the votes in every second round. Unanimous cells with under b + 12 votes can take many rounds to pass, and more noise than the default raises that number.

A finding's quorum is at least `min_contributors`, 2b + 2, and 8/3 of the likely number of faulty sites. It is also at least 2b + 16, or half of the approved sites that uploaded if that is less. If `b` is below 4, it is at least b + 16. Both the 4 and the 16 fall in proportion to the noise. A cell's quorum is lower, about 2b + b/6, so that abstentions withhold few labels. A cell that once had a quorum keeps its value while it has none.

A finding is withheld as `disputed` in two cases:

- It has no quorum, and some sites rank the images in reverse, or their levels span over 4.5 logits (2.7 for a common finding). A smaller disagreement only limits how confident its labels are (`disputes.py`).
- Two groups differ by over 2 logits, and not only on clear negatives. Each must have over 1.5b sites, and their sizes must differ by at most 2b/3, so that absences would decide the level (`level_conflicts.py`).

### Group limits

Weights come from the sample, so they cannot see sites that push a few hundred images out of a million. Petrel therefore finds sites that vote together, and limits their joint influence on each cell. The residual sum counts up to 1/40 of the window's width times the total weight, and falls to zero at twice that size. The limit does not apply if those sites have most of the cell's votes.

Uploads cannot tell colluders from honest specialists, so a limit is no verdict. A limited site keeps its weight and its category, and `petrel status` shows only the finding and the group's numbers of sites and images.

| Sites that | Are found | For |
|---|---|---|
| Share an error on all images: a *correlated group*, such as the users of one backbone | In the sample, before each publication (`correlated groups.py`) | That round |
| Move together on few images | By the *collusion scan* of all images, after each publication, or before it if a cell of the finding has a first release (`collusion_scan/`) | The next `aggregation.exclusion_round_count` rounds (24) |

### Correlated groups

A correlated group has at most `b` sites, which stand apart from the others by 7 standard deviations among 600 voters, and by 11 among 60. Together they hold at most 2b sites. On an image that few sites score, such as an added one, the errors are measured from the mode of its votes. Among converged sites, a correlated group is limited only if step 3 would leave it under 1/8 of its weight, because a limit on the others would narrow the teacher to what the majority's models can express.

### The scan

1. **Model.** It learns from the sample how the sites err together on ordinary images.
2. **Select.** It scores every image on a secret panel of a fifth of the voters, from 256 to 1,024, and keeps the 4,000 most unusual ones. It skips images whose votes differ by little more than their 4-bit rounding.
3. **Search.** It alternates between a group's most extreme images and those images' most deviating sites. It limits the group if those images lie far beyond its ordinary movement, and it stands clearly apart on them.

A group needs 4 sites and 20 images, or 12 sites and 5 images. The scan leaves 3b sites unlimited, so it skips networks of up to 20 sites.

### In a cluster

A round is published only after the scans of all earlier rounds, so faults and load never change a limit. It also waits for its own scan of each finding in which a cell has a first release, and then already has the new limits. The nodes share a scan. It yields to uploads and downloads until a round closes or a disk is full.

A failed scan is retried on other nodes. After three failures, `petrel status` reports it and `PetrelScanFailing` fires. If it cannot complete, `petrel round skip-scan ROUND` ends it, with the cluster key. The next round's manifest then lists the round in `unscanned_rounds`, and so does its own if it was unpublished. A restore skips a pending scan in the same way, and a retraction copies the restored version's list.

### Costs and weak points

`benchmarks/collusion_scan.py` measures what the limits cost, with 600 sites:

| Command | Result |
|---|---|
| `cost --findings 10` | 26 to 27 core-seconds of an AMD EPYC for 1,000,000 images and 10 findings |
| `sensitivity` | The scan's decision has no noise. One changed vote changed it in 0 of 100 trials without a group, and in 29 of 100 with one, by at most 4 sites |
| `detection` | With mostly independent errors, a push on 60 of 1,000,000 images by 15% of 600 or 6,000 sites is found from 2 to 2.5 standard deviations. One by 5% needs 3 to 4 at 600 sites, and 2.5 at 6,000 |

- A new attack gets one step of the rule before the scan finds it, and another whenever its limit expires.
- Among converged sites, a shared error that is too small for a limited correlated group hides a push from the scan. It then moves labels up to 1.2 times as far as it moves a median.
- The scan often misses a push below 0.5 standard deviations of the honest votes. A shared error of 0.15 deviations hides a push of 0.7, and is often too weak for a correlated group. Among 60 voters, one of 0.3 hides a push of 1.2. Among converged sites, rounding hides a push of one 4-bit level.
- Honest specialists lose their influence on the few images on which only they are right.

Accuracy has the cost without an attack and the shifts under one, and the journal has the rejected designs.

## Replaying a cluster

| Argument | Meaning |
|---|---|
| `combine_round(..., include_provisional=True)` | Also returns provisional labels |
| `settings={"min_contributors": 16}` | Overrides constants. `choose_network_settings(site_count)` returns those for a small network, which needs less noise |
| `reference_labels=array` | [image, finding]: 0, 1, or NaN for no label |
| `secret=...` | With a cluster's secret, settings and uploads, the labels equal the cluster's byte for byte. Assign `aggregator.secret` before the first round of a rotated key |
| `combine_round(..., round_number=, exclusions=)` | Replays a cluster that skipped a round or a scan, from `petrel round show --json` |
| `combine_round(..., fault_budgets=)` | Replays a cluster whose sites have joined or left, from the same command. For a suspended site, also set its row of `aggregator.rosters` to false |
| `retract_versions(restored)` | Replays a retraction. `restored` is a `copy.deepcopy` of the aggregator at the restored version, or `None`. Pass `has_state=False` if that version was older than `storage.kept_state_count` allows |
| `vote_conversion.round_predictions(predictions, rounding_phase)` | Replays 4-bit votes that were sent on another proxy set than their round's, which are rounded twice. Arrange its result in the round's order. The phase is `petrel.protocol.votes.get_rounding_phase(site_index)` |

## The close of a round

### What moves the deadline

| Cause | Effect |
|---|---|
| A body has arrived in full, and awaits its commit | The close waits for it |
| The cluster has queued or slowed an upload that is still in progress, or a TLS handshake | The close waits as long as the upload or the handshake did, or while its node's event loop lags. It waits for every upload that was queued up to 60 s after the loss of a node; at most one window |
| A node with unfinished uploads stops serving, restarts or loses a worker; or the cluster fails an upload, except for a full disk | The close waits up to 60 s for their retries; at most one window |
| A node neither answers its peers nor refuses their connections, so a site may be waiting for it | The close waits 10 s; at most one window |
| For over 2 s of the window, no node is ready, etcd answers no node, or the backlog is full | The deadline moves by the lost time of each such outage, and leaves at least that time, and 60 s, after the recovery; at most one window from the recovery. A restart of all nodes gives a whole window. After ten outages that moved the deadline by more than their lost time, an outage adds only that time, and a restart adds the time since the previous recovery, less 60 s |
| A site is slow or stalls | None. An upload that misses the close goes to the next round |
| One node's clock is wrong | None. The schedule follows the median of a majority's clocks. If that jumps, as on a single node, the round gets a whole window |

From the start of a window, the nodes take turns in asking etcd, so an outage is measured to about
a second. `deadline` shows the extensions for an outage and for late uploads. The others last only while an
upload needs them.

### Screening

Before the close, the nodes compare the uploads on the round's secret sample. An upload can pass on
each of its site's approved findings on which it scores enough of the sample. Each of
64 secretly drawn uploads must correlate with as many others as the finding's fault budget (at most
`round.min_uploads` - 1), and the rest with the consensus of those that do, at 0.15 or more.
The correlation must lie 4.5 standard deviations beyond chance, within 0.1
and 0.7: that is 0.1 for a sample of 2,000 images, 0.2 for 500, and more on a rare finding. So
abstaining, constant, random and inverted uploads fail, even identical ones from every faulty site.
Very weak honest models fail too. On under 30 images, a random upload can pass.

An upload counts toward `round.min_uploads` if it passes on any finding. The screening also protects
the trusted labels of the latest version:

- The combining rule must count a quorum of votes on one cell of the sample. That condition lapses if
  no roster has a quorum, if the latest version has no trusted label, or if you set
  `round.min_uploads` below its default.
- If a finding would lose its trusted labels, and at most its fault budget of the passing uploads have
  no usable votes on it, those uploads do not count. They count again once no more of the finding's
  sites are missing than its fault budget, so that faulty sites cannot hold the round open.
  They also count if the finding would lack a quorum even with their votes, or if you set
  `round.min_uploads` below its default.
- With the default minimum, the round gets one more window if under half as many findings have a
  quorum as the latest version published.

Every new version and every change of a site, such as a suspension, repeats the screening.

This only decides when the round closes. A failed upload keeps its receipt, and the
combining rule judges every vote again. `aggregation.enable_screening=false` lets
every upload pass, but the round still needs these quorums.

No result per upload is stored or reported. Operators see `awaits_screening` in `petrel round show`.
Sites see only when the round closes, which tells them whether enough uploads passed in total.

## The etcd supervisor

### What happens when

| Event | What the node does |
|---|---|
| First start | Waits for all N nodes, each with its `bootstrap-token`, and deletes the token at the first commit. Unmounted volumes therefore cannot start a second history |
| Partition or pause | Keeps its member running. It reconnects to a peer that misses two TCP retransmissions, or ignores a status request for 2 s |
| A node restarts, or etcd crashes or hangs for 30 s | Restarts the member. Without a quorum of the others, a hang counts only while the node's disk works and it reaches a quorum of the nodes |
| Empty disk, or damaged etcd files | Replaces the member |
| Disk restored from an older copy | Restarts the member, and replaces it if etcd rejects the log. A quorum of such disks waits |
| The data directory is that of another cluster or node | Names its owner, and exits with status 1 |
| Too many nodes restart for a quorum | Recovers once all but the absent ones answer |
| Syncs take over 150 ms, and 4 times as long as on a quorum | Hands etcd's leadership to the fastest node, and coordinates only as a last choice |
| For 2 s, round trips to a quorum take over 250 ms or queue for over 150 ms, 3 times as long as a quorum's, and the node moves under 5 MB/s; or packet loss cuts it off three times in 20 s | Logs `slow link`, hands over etcd's leadership and all work, answers sites with 503, and is not ready. It returns after 20 s, doubled at each relapse up to 10 minutes, or within 3 s if the others need it |
| Full disk, no free descriptors, or an etcd error that shows no damage | Keeps its data, reports the cause and retries every 5 s. A replacement needs 160 MiB |
| The log cannot be read, a sync hangs for 15 s, or each takes over 3 s | Keeps its data, reports the cause, and counts as silent until the disk works. A recovery waits for it, unless it is declared lost |
| A background loop fails | Logs `background loop failed` and exits with status 1, for its service manager to restart it |

A node serves only after its member has applied a new commit and f other members have confirmed
the checksum of its keys. It repeats that comparison every 10 s and whenever it loads the keys, and
replaces a member that differs from a quorum. Damage between two comparisons reaches no answer,
because each record has its own checksum, and the node evaluates every transaction again from memory.

### Shards of an absent node

Each shard has a *standby* node, outside its owner's region, which takes it over.
If `cache_mib` allows, the standby caches the shard whenever no
uploads wait, and while a round is open each node decodes the slices that it would lack at the close.
These copies shorten teacher wait only; they do not restore redundancy.

### Restart with a quorum

While its member is stopped, the node commits a write through the other members, the *barrier*.
Every earlier commit is then on a quorum that excludes this node, however old its disk is.

An old disk also forgets votes. If another member may be a candidate, the member therefore starts in
a term above all in use. This costs an election of 1 to 2 s.

### Replacement

After a barrier, the node deletes its etcd data, removes its old member, and joins as a learner with
a new ID, which it promotes once it has caught up. Nodes do this one at a time, and any node can
continue after a crash. There are always N - 1 or N voters, so every commit is on f + 1 nodes.

### Recovery without a quorum

1. Every node stops its member and reports the end of its Raft log, or that it has none.
2. Each confirms that it is still stopped and has joined no other recovery.
3. Only the quorum with the highest logs starts, with a new term and a new etcd cluster ID. etcd
   refuses all messages from members with another ID. If a member cannot start, as on a full disk,
   the next recovery takes another, unless no other log is as high.
4. The other nodes restart or are replaced as above.

A recovery needs **an answer from every node that is not absent**, and a log on a quorum. An older
copy of a disk looks intact, so one silent node may be the last holder of a commit.

### Absent nodes

Once a node has been silent for 80 to 110 s, the others restart etcd without it, which interrupts
service for a few seconds. The node is then *absent*: its member reaches no other, and no recovery
waits for it. When it returns, f + 1 nodes first sync its admission, and its member is replaced.

A node that dies in an outage, or under two minutes before it, is not absent. Unless a quorum of
the nodes has kept running, declare it lost, or set `recovery.timeout_seconds` in advance. That
setting has the risk of a declaration.

### Diverged nodes

A recovery after more than f faulty disks can leave commits behind. To notice that, each recovery
starts a numbered *timeline*, and records in `etcd/history.json` the log from which it continues. A
node compares its log with that history before it starts or deletes its member. A member that had no
leader for 5 s serves again only once f other nodes report its timeline.

A node has *diverged* if its log has commits that the cluster lacks. It then serves nothing and
changes none of its data, also after a restart. `PetrelNodeDiverged` fires, and `petrel status` exits
with status 1. The other nodes count it as an empty disk. A log does not record that its last writes were
committed, so those count only if a quorum of the disks was lost or copied.

### Time to serve again

These are the seconds from the start of the supervisors until their members serve, as the range of
three runs of `python -m tests.metadata.time_member_restarts 3 9 27`. All members ran on one loaded
32-core AMD EPYC machine, with a nearly empty database and etcd 3.4.16. A restart of all nodes
also waits up to 1 s for a newer node list, which the table omits.

| Nodes | First start | One node restarts | All nodes restart | f nodes return empty |
|---|---|---|---|---|
| 3 | 0.5 to 0.9 | 0.3 | 1.6 to 2.1 | 0.3 to 0.4 |
| 9 | 0.7 to 1.3 | 0.2 to 0.3 | 0.9 to 1.3 | 1.5 |
| 27 | 1.9 to 2.2 | 0.5 | 2.3 to 3.1 | 8.3 to 8.5 |

`petrel cluster restart` interrupted service for 5 to 7 s on 3 or 5 nodes, and 9 to 11 s on 9, all on
three shared cores (`python benchmarks/restart.py 3 5 9`).

### Tests

| File in `tests/` | What it checks |
|---|---|
| `metadata/test_start_rules_model.py`, `test_vote_model.py`, `test_absence_model.py` | Every interleaving of crashes, disk faults, elections, absences and recoveries in small models; seeded defects |
| `faults/test_membership_replacement_model.py`, `test_voter_change_model.py` | The same for replacements, changes of the nodes and branches, on up to 5 nodes |
| `metadata/test_member_rules.py` | The state machine that decides when a running member serves and stops |
| `metadata/test_member_supervisor.py`, `faults/test_membership.py` | Real etcd under lost, damaged and full disks, pauses and random faults |
| `faults/test_copied_data_directories.py`, `test_restored_disks.py`, `test_disks_before_growth.py`, `test_long_partition.py`, `test_dead_minority.py` | Real nodes with old disks, branches and partitions, under the history checker |

### etcd

### The executable

A node uses `etcd_binary` from `node.toml`, else an accepted `etcd` on `PATH`. Otherwise it installs
conda-forge's 3.4.16 (x86-64 only) into `~/.cache/petrel`. It logs etcd's errors as `etcd output`.
etcd's client port listens on loopback only. A member's election timeout is 1 s plus ten round trips
to the other nodes, as measured at its start, and at most 2.5 s.

A node writes to etcd's private log format, so it accepts only these releases:

| Releases | Builds that the tests ran on | Linearizable read |
|---|---|---|
| 3.4.16 | conda-forge's | ReadIndex |
| 3.4.17 to 3.4.23 | Debian 12's 3.4.23 | A log entry, which waits for a sync |
| 3.5.24 to 3.5.27 | None; tested builds lie on both sides | A log entry |
| 3.5.28 to 3.5.30 | Debian unstable's 3.5.30 | ReadIndex |
| 3.5.31 to 3.5.37 | None; their log code is that of 3.5.30 | ReadIndex |

Prefer the newest of these. No build of 3.6 or 3.7 has been tested, so they are not accepted. A
node refuses another release as `etcd_binary`, and ignores one on `PATH`. 3.4 cannot open the data of 3.5.

### Defects that a node works around

| Defect in etcd | What the node does |
|---|---|
| Before 3.4.21, a single voter answers before it syncs its log | It uses no result until a later read has confirmed the sync |
| Damage to the last write of the log looks like an interrupted write | With a single voter, it uses no result until etcd has also committed it to its database |
| Some releases answer a ReadIndex read with stale data after a pause | It reads through the log on those |
| A new leader drops an early ReadIndex request, which blocks the sender's reads for 7 s | After a failed read, it reads through the log for 8 s |
| Before 3.5.37, 3.5 keeps the connections that a partition has stalled | It closes those streams once the peer answers again |
| A defragmentation can overwrite a snapshot from the leader | It never defragments, and neither should you |
| A slow watch can omit revisions | After a gap, it loads all keys again and logs `etcd watch gap` |
| Compaction drops the compacted revision's deletions from a watch | It compacts only at revisions without deletions |

### Database size

etcd's database normally has a few MiB. It has no quota: compaction frees pages for reuse, and the file
never shrinks. Above 2 GiB, `PetrelMetadataLarge` fires, because compaction or archival has failed. The
coordinator logs why, as `step postponed`.

## The path of an upload

### 2. A gateway registers an attempt

The node accepts the connection and passes it to a byte worker, which runs TLS and bounds what each client can cost. The worker forwards each request's head to the node (`server/http/frontend/`). The handler there tells it to read a small body, write an upload, send a file or hold a long poll. Equal polls and downloads of many sites reach the node as one request with all their tokens.

The node checks the token and commits `register_attempt` (`metadata/rounds/attempts.py`). A site has at most two live attempts; a third aborts the oldest. If the idempotency key already has a receipt, nothing is stored and the site gets that receipt.

The gateway picks the writable members as holders, which determines k and the layout (`storage/layout.py`):

| `storage.redundancy` | k | Fragments |
|---|---|---|
| `replicated` | 1 | Full copies |
| `coded` | max(1, holders - f - 1) | Systematic Reed-Solomon |

A stripe goes to k + f + 1 nodes, or to all holders if there are fewer, and each slice goes to its shard's owner where possible. One worker writes the whole attempt, because a second writer would reuse nonces. A chunk that arrives elsewhere is forwarded to it (`server/upload/resumption.py`).

### 3. The body becomes fragments

The worker processes the body as it arrives, in `server/upload/`:

| Module | Step |
|---|---|
| `writer.py`, `session.py` | Track each attempt's offset and SHA-256 |
| `prefix_recovery.py` | Restores the body's start from the stripes of an attempt whose writer stopped |
| `priority.py` | Orders the uploads under overload |
| `body_reader.py` | Checks the values, and yields one slice after another |
| `conversion.py` | Reorders a body of another proxy set |
| `stripe_encoder.py` | Extracts the sample, encrypts each slice with AES-GCM under the attempt's key, and adds parity |
| `pipeline.py` | Bounds memory, with separate budgets so that slow senders cannot block fast ones |
| `stripe_writer.py` | Sends each fragment to its holder, and drops a lagging holder if the others suffice |

Findings that the body omits are not stored (`storage/sparse_slices.py`). Every holder also gets the encrypted sample. Each of its workers appends the fragments of all uploads to one log per round (`storage/fragment_log.py`), syncs once per 50 ms or 4 MiB, and then answers with the storage epoch. If that epoch changes during an upload, or anything else modifies the log, the holder counts only after it has verified the upload on its disk.

### 4. One transaction saves the upload

Once k + f nodes of every stripe have synced, the upload survives any f further losses. `commit_attempt` then writes the signed receipt and the layout, provided that:

- the round is open and the site's token is current;
- the site has no receipt in the round, and the idempotency key is unused;
- the attempt is still live;
- the holders whose epoch is still current suffice for durability.

If etcd does not confirm the transaction in time, the site gets `outcome_unknown` and repeats the request. A holder that missed fragments rebuilds them from the others.

Compute workers then decrypt the node's own slices, and the samples of its own and standby findings, into a bounded cache (`server/fragments/preparer.py`). If memory allows, the node also caches the shards that it would take over.

### 5. The round closes

The coordinator (`server/coordinator.py`) is the healthy node with the lowest index, in each node's own view. There is no election, and two nodes may coordinate at once, because each step ends in a conditional transaction.

The coordinator has each finding's owner screen the uploads, and asks a majority of the nodes for their clocks, outages and delayed uploads. `metadata/rounds/schedule.py` then decides by the rules for rounds. One transaction closes the round, fixes its rosters and fault budgets, and opens the next. etcd orders the close against every commit, so the round's inputs are exactly its receipts.

### 6. The nodes compute the teacher

The files of this step are in `server/publishing/`. A node starts its own findings and shards as soon as its mirror shows their inputs (`round_jobs.py`). The results belong to no coordinator, so after a failure only what is missing is computed.

1. **Statistics.** Compute workers analyze one finding each on the sample. They start up to 30 s before the deadline, and start again if an input changes (`early_analyses.py`). Every node merges these floating-point results into one encrypted blob. It is synced on f + 1 nodes and recorded create-if-absent, so every later step uses the same bytes.
2. **Shards.** Workers read a tile from the cache or the disk, a large one in ranges of findings (`server/fragments/tiles.py`). The node fetches any slice that both lack, or has other nodes decode it. `aggregation/release.py` computes the shard's new smoothing state in integers and adds the noise, which is keyed by the round's inputs. The result is identical on any node, so `job_scheduler.py` simply gives the shards of a dead or slow owner to other nodes.
3. **Assembly.** The worker encodes the shard's part of each file (`teacher_slices.py`), and the owner sends it to every node, through one relay per other region (`slice_delivery.py`). There `teacher_assembly.py` applies the patch to the parent's codes, hashes and writes the files as the parts arrive, and syncs them.
4. **Publication.** When f + 1 nodes report equal digests, `publish_teacher` (`metadata/teachers/publication.py`) adds the signed manifest, provided that the round is still closed, the parent version is unchanged and those nodes' epochs are current.

### 7. The site downloads

The commit reaches each node's mirror, and one message to each worker ends its long polls. Files are served only through a committed manifest, and a node that lacks one fetches and verifies it first, through its own region. `labels.npy`, and a patch from a version before the parent, are derived from `codes` on request.

The SDK gets the patch in the long poll's answer (`client/teachers/wait.py`), applies it to its cached version as it arrives, and checks the result against the signed manifest. Without a cached version it starts from version 0.

### 8. The upload is deleted

The nodes run the collusion scan after the publication, or before it for the findings in which a cell has a first release. The next publication waits for it. Each node then deletes the round's fragments, after a linearizable read.

When a later round is published, the coordinator moves the receipts, the round's record, the audit log and all but the last `storage.kept_state_count` versions from etcd to blobs. `server/blobs/reconciler.py` copies every blob to every node and scrubs it.

An archived version loses its smoothing state. It also loses its `codes` file, once the next version's codes minus its patch have reproduced that file. Every 24th version stays whole, as does one without a patch, and a node computes the others from the nearest whole one on request (`server/blobs/teacher_codes.py`).

A node has a control connection and a bulk connection to each peer, and each byte worker has one for fragments (`rpc/client.py`). Callers bound the bytes that they have in flight. Nodes exchange statuses every 0.2 to 2 s, and fail every pending call to a peer in three cases (`rpc/failure_detector.py`):

| Signal | Finds | After |
|---|---|---|
| Two TCP retransmission timeouts in a row | A lost or cut-off machine | About 0.7 s on a local network |
| No bytes after a status request | A paused or hung node | 2 s |
| No bytes after a probe | A stalled bulk connection | 10 s |

## Changes

### When a change is complete

`petrel status` and `GET /v1/admin/nodes` list the pending steps, and how many nodes may fail until
they are done: the least of the old and the new number.

A new node is `joining` while it copies etcd's data, `promoting` while it becomes a voter, and then
`active`. A removed one is `draining` while rounds still need it, then `drained`, `demoting` and
`removed`.

A round keeps its membership from its first upload attempt on, so uploads are never moved. Only a
round of two nodes gains a third. A change
is complete once every round of an earlier membership is finished, and f + 1 of the new members have
verified a copy of every teacher and archive. A change to two nodes, or one that raises f, needs that
of all members, so start or remove any that is down. The audit log has `node.add`, `node.remove` and
`membership.complete`.

### How clients follow

After the first change, every response has the header `Petrel-Endpoints-Version`. If it is higher
than the version that a client knows, the client fetches the signed list from `GET /v1/endpoints`,
which needs no token. The SDK and the `petrel` commands keep the list in their state directory. They
use its `endpoints` and those of the credentials, less its `retired_endpoints`. If none of them
answers, they ask the retired ones for a newer list, once a minute and without their token. New credentials files
get the current endpoints. A list counts only with the cluster's ID and the newest signing key that
the client knows. Clients send their version back in the same header, so that a node with an
old disk refuses them.

A client must reach one node that it knows. Before you stop the last original node, wait until every
site has connected once since the first new node joined. Or leave one removed node running: it still
answers `/v1/endpoints`, until the next key rotation. A site that missed both needs the new `endpoints` in its credentials file, as
does one that uses plain HTTP or the SDK of the first release. Sites' firewalls must allow the new
endpoints.

### Restarts during and after a change

Any node, or all, may restart at any step, and the change then continues. Voters change one at a time,
and only after a quorum has stored the new node list, so every recovery finds that list.
The journal has each rule and its reason.

A minority of faulty disks loses no commit, even if they are
from before a change. The faulty disk of a
removed node counts too, until that node has learned of its removal or is stopped for good.

A recovery also waits for a dead node that is not `removed` yet;
declare it lost. That also recovers two voters from either disk.

| Refused | Reason |
|---|---|
| An image that was withdrawn earlier | Its labels would be released from scratch again, beyond the reported loss. Never add it under an unrelated ID, which Petrel cannot detect |
| An added ID that is another spelling of an earlier one, as when a spreadsheet saves `0001` as `1`. Another directory or extension counts if the earlier ID is withdrawn | The image would lose its labels, or be released twice. Keep the exported spelling |
| A set with over six times as many images as the sites last scored of it (48 times before the first version), unless the other sites keep every quorum | The sample would have few kept images, so screening could drop those sites on the kept images too. Add the images in steps, and let the sites upload on each |
| A missing or renamed finding that a round has used | Rosters and privacy loss refer to it. To stop its labels, take it off the rosters |
| Withdrawing all positive or all negative reference labels of a finding | They would no longer be valid. Replace or clear them first |

### Cost

An update of 1,000,000 images takes about 10 s and 350 MiB on one node, and grows in proportion. An
upload in the order of an earlier set costs a node three times the CPU time, unless the SDK converts it.
A site that scores a set before its first round sends float16 values, which are four times as
large as 4-bit votes, so that they are rounded only once.

## Retractions, rotations and forks

### Retraction

A retraction marks the named version and all later ones, and publishes the last good version
under a new number. The next round builds on that. Retracting the first version withholds every label.
A repeated command changes nothing until another version is published, and then retracts that too.
Retracting a replacement publishes its labels again; to withdraw them, retract the version that it restored.
Restoring a version needs no more memory than publishing one, and a temporary file of 4 bytes per cell.

| | After a retraction |
|---|---|
| Sites | Get the replacement like any version, with a warning if they had fetched a retracted one. Manifests list the last 100 `retractions` |
| Manifest | Has the `privacy_settings` and `algorithm_version` with which the restored labels were made |
| Retracted files | Stay available for an investigation: `petrel download --version N` |
| Smoothing | Continues from any of the last `storage.kept_state_count` versions, and restarts from the labels of an older one |
| Privacy loss | Rises if first releases of labels must be repeated. The command then needs the cluster key |

Without `--continue`, a repetition keeps an unfinished rotation's keys only within 15 minutes and in
the same round, and says so. Otherwise it generates new ones, since those may have leaked. After a
finished rotation, the command refuses another until the next round has opened.

| Evidence | The cluster |
|---|---|
| Declared copies, or a signed manifest or receipt that it lacks | Stops publishing |
| A newer key than it knows, in `secrets.toml` or at a site | Also refuses uploads, and signs nothing |
| A signed list of newer endpoints | Also refuses every site |
| Such a manifest or receipt with a retired key, which may be forged | Continues with higher version numbers, but may reuse round numbers. `PetrelTeacherForkUnconfirmed` fires |

| Cause | Meaning |
|---|---|
| `withdrawn-images`, `earlier-settings`, `earlier-reference-labels` | An unpublished round opened before that change. Only weaker privacy settings count |
| `suspended-votes`, `earlier-rosters` | It closed before a voter was suspended or left a roster |
| `invalidated-tokens` | It has an upload from a token that was revoked or rotated since |
| `lost-retraction`, `unconfirmed-retraction` | A site has presented a lost manifest that retracts a kept version. The override keeps those labels for good |

Such a manifest also pauses the rounds if it arrives later, unless its key is retired. Until the
confirmation, issuing a token, pruning and shortening a retention need the cluster key.

## The agent and the table reader

| Event | What the agent does |
|---|---|
| A kill, at any point | Continues after a restart, and never votes twice in a round |
| An outage, or a missed or abandoned round | Retries at least once a minute, and joins the open round |
| A retraction, a restore or an acknowledged fork | Deletes every checkpoint that descends from a retracted or lost version, also `best/`, and returns to the last clean one before its next upload. Replace any copy that you deployed. |
| An exception or `sys.exit` in the learner | Reloads the last checkpoint and retries. After four failures to train, it skips that teacher. With `--rounds`, a lasting failure gives exit status 1. |
| A refused token, or the site's departure | Reports it and retries; with `--rounds`, exits with 1. Restart it after you replace its credentials file. |
| A new proxy set | Continues on the old one, and warns until you run it with the new `--proxy-set-id`. With `--model`, fetching its images suffices. |
| Changed validation data | Evaluates all checkpoints again at each start |
| A full disk | Still deletes retracted models, and keeps voting while the state directory is writable. It skips a teacher whose checkpoint does not fit, and reports the error in `health.json`. `best_directory` in the report is null while `best/` is outdated. |
| A checkpoint that does not load | Uses its copy in `best/`. Without one, it reports the checkpoint, excludes it from `best/`, and stops voting if it is the latest. Delete its directory, unless it is the initial one. |
| `best/` and its checkpoint differ | Replaces the one that the scores show to be damaged, or reports an error |
| A new initial model | Keeps using its checkpoints until you move its directory aside |

The pandas Series of a dict must have one index, and a list of Series or named tuples must become a DataFrame. Convert a DataFrame to Arrow with `preserve_index=True`: otherwise evenly spaced integer IDs become metadata that a sort does not move. Such an Arrow table is refused, and so is such a Parquet file without `--id-column`. `frame.reset_index()` avoids both. A column cannot be a set or a dict. If an xarray `DataArray` or `Dataset` has coordinates, make the image IDs its index, and convert it with `to_pandas()`.

| Without a name | Result |
|---|---|
| Uploading or validating an array | It is refused. The retry of a saved upload still returns its receipt. |
| `labels`, `is_provisional`, or a `.npy` download | `ArrayOrderError` |
| Uploading a table | It is read on the set that its IDs fit: the site's last one, the newest, the open round's, or one that the state directory has cached |
| `get_batch`, table downloads, `get_proxy_set()` and the agent | They use the set that the site last scored, which a restore can set back. `get_batch` raises `ArrayOrderError` if that set has moved a finding to another column. |

### Predictions and reference labels

Rows are never matched by position, so a column that only counts them is refused. So are integers that could be row numbers in any order, in an unnamed index or a column whose name does not suggest images, until you select them with `--id-column`. An ID may differ in letter case or leading zeros if only one image fits. The whole column may also have another file extension, or more or fewer leading directories. An unknown ID may be patient data, so it is neither sent nor printed.

Rows that a distributed sampler repeated must agree to 0.2%. A file may have 16 MiB plus 64 x (findings + 8) bytes per image, uncompressed. Reference labels hold 1 or 0, yes or no, or true or false, for any of the images.

### Proxy sets

The rows are the images and the other columns are the findings, both in the order that arrays use. The limits are 10,000,000 images, 256 findings and 2 GiB.

| Refusal | Remedy |
|---|---|
| A column with text or numbers outside [-1, 1], or named like `Sex`, `Age` or `fold` | Skip it, or keep it with `--column Age=Age`. `--finding NAME`, repeated, lists the findings instead. |
| A repeated image ID | Keep one row per image |
| A total or a note, or a first or last row that differs in form from all others | Delete the row. If it is an image, move it between others. |
| Up to ten rows that are no file names among file names, or have spaces among IDs without | Delete them, or confirm that every row is an image with `--allow-irregular-ids` |

### Site lists

The ID column is `name`, `site`, `site_name` or `hospital_name`. A site's findings are in a column `findings`, separated by `;`, `|` or commas and with `*` for all, or in one column per finding with yes or no. If a table has both, they must agree.

With neither, every finding is approved, but only if the other columns are contact details such as `city`, or are skipped. A column that could hold approvals is refused until you map it, or skip it beside a column that does hold them. A total or a note is refused too, by its words, its form or its empty cells. In a list of names alone, nothing tells an unknown word in the last line from a name, so `site add` shows the names, and at a terminal asks first.

## The HTTP API

An overloaded node admits uploads in the order of their arrival, and the deadline waits for them. A request waits for its turn, but a `POST` with `Petrel-Queue: retry` gets `upload_queued` instead. Of the admitted uploads, the node first serves senders that are slower than it, then the uploads with the fewest remaining bytes. Uploads that have waited 30 s share an eighth of the turns, so that proxies see traffic; `wait_seconds` is their total delay.

### Limits

A site that uploads and downloads once per round reaches none of these. Operations has the rest.

| Limit | Beyond it |
|---|---|
| 32 KiB of request line and headers | 400 |
| A path of 256 characters and 16 segments; a query of 1,024 characters and 16 parameters, both percent-encoded | 400 |
| 512 characters in `Range`, `Repr-Digest`, `Idempotency-Key` and each `Content-*`, `If-*` or `Petrel-*` header | 400 |
| A JSON body of 256 KiB, or 1 MiB on an operator's route. Each 2 KB count as one request in the 50 below | 413 |
| The settings for requests and attempts | 429 |
| 50 requests per round and one more per second, on each node | Requests are delayed. While many sites exceed it, a `GET` gets 429 |
| Three attempts per round without a receipt, and one more every 45 s. An attempt with under a quarter of a byte per cell counts as three, and one that the cluster failed does not count | 429 while the node's spare capacity is in use |
| Two connections to each node | While the node's shared connections are in use, those of the token with the most are closed |
| 30 s until the first request, 75 s between requests | The connection is closed |

The node also closes the connection after a request with a chunked body.

The SDK and the gateway take a range from the fourth-lowest and second-highest score of the block's 128 *range images*. They widen it to make up for the fixed levels, and shift it by the site's `rounding_phase`, -5 to 14 tenths of a step, so that the rounding errors of sites that agree average out. `.npy` and 4-bit bodies give the same votes. So do 8-bit codes, unless the range is under 9 codes. An encoder that reads other scores for its ranges gives up their privacy bound.

**Cluster key.** An operator's `POST` that needs the key gets 403 `cluster_key_required` without the header `Petrel-Key-Proof: CHALLENGE:SIGNATURE`. The signature is ECDSA with SHA-256, as hexadecimal DER, of the lines `Petrel-Key-Proof`, the challenge and the path with any query, followed by the body. Start with an empty challenge; 409 `stale_challenge` gives the current one in `Petrel-Challenge`. A request with a current proof replaces the challenge, also if it changes nothing or is refused for the state of the cluster. So does a signed request that finds a site, a setting or another protected record already as requested or finds no such site; with an empty challenge, it first gets `stale_challenge`. Each start of a node replaces the challenge too. Every change of a setting replaces that for settings. So a proof cannot be replayed. Prefer the commands or the SDK: they also record the change for a restore.

**Request IDs.** An operator's `POST` that you repeat on another node can still arrive at the first, and undo a later change. To prevent that, send `Petrel-Request-Id`, with 16 to 64 random letters, digits or hyphens that are equal in every retry. A request that would change something then gets 409 `stale_request` or `stale_challenge`, with `Petrel-Action-Count`. Repeat it with that header, and again after each such answer. It commits at most once, and only if no other operator's action has changed the same kind of record since that answer; a revocation of operator tokens may follow others, and a change that needs the key may follow those without a proof. After a refusal of a request with that header, no copy of it can commit, so use a new ID. The commands and the SDK do this.

A request without an ID gets 503 `unavailable` if another action has changed the same kind of record since its connection's TLS handshake or previous response. Nothing was changed; repeat it. That covers a delay on the way to the node, but not one in front of a proxy that ends TLS.

## Histories

### Versions

Every figure of a finding comes from published, trusted labels.

| Figure | Meaning |
|---|---|
| `upload_count` | Receipts in the version's round |
| `round_seconds`, `publication_seconds` | From the start of the window to the close, and from there to the publication |
| `cumulative_rho`, `epsilon` | The worst-case privacy loss of one value so far |
| `coverage`, `provisional_coverage` | The finding's share of labels in each tier |
| `change`, `drift` | Its distance from the previous version, and from the baseline |
| `odds_drift`, `shift_drift`, `jump_drift` | The move since the baseline of its mean label's odds, of 1% of its sorted labels, and of three single labels |
| `spread_ratio`, `positive_ratio` | The standard deviation of its logits, and the odds of a label above 0.5, divided by the baseline's |
| `auroc`, `average_precision` | On those of the newest reference labels whose cell is published |
| `auroc_change`, `average_precision_change` | Since the finding's previous score, on the cells that both versions published |

A *distance* is 0 for equal labels and about 1 for unrelated ones. Versions are compared on a secret sample of 8,192 images. The *baseline* is the third version, until an operator accepts another. It restarts if it is retracted, and with a new combining rule.

## The leak of an absence

The table gives the share of a site's deviation from the consensus (R²) that the best of our readers
recovers, above what it gets without the event. The reader has the images' features and 128 models of
its own. No other site changes its scores, which is the worst case. The goal is at most 0.15.

| Sites | Missed upload | Departure | New model | A median, after a missed upload |
|---|---|---|---|---|
| 40 | 0.05 | 0.12 | 0.05 | 0.43 |
| 200 | 0.03 | 0.06 | 0.04 | 0.57 |
| 600 | 0.08 | 0.03 | 0.03 | 0.35 |

These are means over 16 networks, with standard errors up to 0.06. Single sites leak more, up to 0.7
if most of their deviation is shared with a correlated group, whose error the teachers
reveal without any event.
The command is `python benchmarks/departure_leak.py --population cohorts --seed 1 --sites N --trials
16 --branches 1`, with 24 versions on each side (8 at 600 sites). Only a finding's voters mask each
other, so count only those.

**Long windows leak more in smaller networks.** With 256 versions on each side, a departure, a new
model or a miss in every eighth round gave up to 0.50 at 40 sites, 0.10 at 200 and 0.06 at 600. A
reader can also separate the sites' deviations **without any event**: at 40 sites, 512 versions gave
R² above 0.5 for 56% of the sites, though not their names. Expect both at any size if the sites keep
their models for long enough. These long windows were measured
on version 3 of the rule, which had the same downweighting. A reader who pools several findings has not been
measured.

To reduce the leak:

- Let sites join and leave in batches: `petrel site schedule NAME... --last-round R`, and
  `--first-round R` for joins.
- Avoid regular absences and repeated suspensions. 16 absences gave up to 0.56 at 40 sites, and 0.30 at 200.
- Do not announce when a site joins, leaves, retrains or is out of service.
