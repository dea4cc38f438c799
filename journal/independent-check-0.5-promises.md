# An independent check of the promises of 0.5.0

A model that wrote none of the code recorded clients under faults with the default combining rule, used the new
features, followed the manual as a new user, and read the changed tests. Everything ran on one busy machine.

## Method

[experiments/promise_check](experiments/promise_check) uses the fault suite's namespaces and disks, but has its own
clients and checks. Five nodes are in three regions (2, 2 and 1). Three tasks of 12,000 images and 4 findings have
40, 36 and 12 sites, some of them in common. The first two have the default rule, with screening, the collusion
filter and the scan; the third has the settings of `--sites 12`.

In each task, up to 15% of the sites are bad: one inverts its scores, one sends noise, and the others shift 1,000
images together. Honest sites abstain on a range of images, so that some cells fall below the minimum. Most sites use
the SDK. Every tenth uses plain HTTP, and sends each body to all nodes at once, a rival body, and an earlier body
again. One site runs `petrel agent --predict-only`. A reader polls each node for each task.

The last run used a wheel of 27cb0d2d, and these steps, with at least two versions of each task during each fault:

```
lose_region:a partition_region:b rotate_keys renew_certificates delay_node:0 recover_unattended:b
restore_backup renew_certificates delay_node:2 recover_unattended:a pause_node:4
restore_backup:rotate_keys lose_region:a:erased restart_all
```

Shorter sequences at 655038b3 and c5b20229 had 145 and 126 versions, and no violation of P1 to P8 either. The
checker reported each of four defects that were seeded into a record: a lost receipt, a stale read, an upload in two
rounds, and a changed cell.

## The promises at 27cb0d2d

| Promise | Result |
|---|---|
| P1, a saved upload survives a minority | **Held** for 5,581 receipts. Only a restore lost any: those of rounds that its backup had not published |
| P2, one round and one receipt | **Held,** also for the HTTP sites' repeated and rival bodies, and across restores |
| P3, whole and immutable versions | **Held.** All 206 versions equal `Aggregator`'s result on the recorded uploads, bit for bit. That tests the cluster, not the rule |
| P4, no older version | **Held** for 29,496 reads between restores, and for the SDK sites' teachers throughout. After a restore, plain HTTP gets the backup's latest version until the next publication: one reader saw 24 and then 22 |
| P5, withheld below the minimum | **Held** for 189,183 such cells, by the checker's own count of the votes |
| P6, no single site's predictions | **Partly checked.** A teacher's error correlated with one site's by at most 0.18 among 36 or 40 sites, and 0.36 among 12. Routes and disks were not searched |
| P7, nothing partial in a partition | **Held** |
| P8, a fault costs no right answer | **Held** for receipts and labels. **Broke** for authentication; see below |
| An accurate teacher with bad sites | **Held** for this mild attack: a correlation of at least 0.97 with the true logits. In the task of 36, the scan did not limit the three colluders in this run, and did in both others |
| Rounds, keys and the privacy loss never go backwards | **Held** through two restores, one of them over a rotation |
| Nothing crosses tasks | **Held** for receipts, manifests and labels |
| Certificate reload, a slow link and unattended recovery | **Held,** each after a rotation and after a restore |
| `agent --predict-only` | **Held.** One process voted in all 53 published rounds of its task |

**Not checked:** changes of the nodes, revocation, clock jumps, full or damaged disks, damaged backups, upgrades,
resource bounds, the noise's privacy bounds, tuned attacks, delays between regions, separate machines, full size, and
partial rounds or label types under node faults.

## What broke

| Finding | Outcome |
|---|---|
| Valid tokens got 401 on a task other than the default, just after a node's start. The SDK does not retry that, so `wait_for_teacher` raised. 5 sites got it in the first run, and 2 in the last | The first run showed it during a restore, and we blamed tokens that were not loaded yet. 3df07fe5 closed that gap, but the last run showed the error after a plain restart. A poll that a node shares among several sites has no token of its own, and a task's first request was checked as if it had. **Open at 27cb0d2d, and fixed afterwards as described here.** The same steps then ran on 627a6260: 210 versions, no violation and no 401. The window is short: 8 restarts of one node under polls did not hit it. On a task that does not exist it stays open, and 366 of 842 polls got 401 instead of 404. Raising `DeferredAnswerError` for a shared request before that check in `task_routes.py` gave 0 of 783, in an installed copy |
| A fork of the process, while another thread was in an SDK call, left the state directory locked. Every site that shared it stopped without a message. The testbed's own fork revealed it | Fixed in ca1c082b |
| After a restore, `wait_for_teacher` keeps waiting for a lost round. If every site waits, nobody uploads | A known issue. The recorded sites upload again after a timeout |
| With partial rounds, the preview of a proxy-set update called 63.8% of a set range images, where the parts made it 100% | Fixed in 891c7cf8 |
| With partial rounds, a version that stated a raised `min_contributors` of 6 kept provisional labels of 3 voters in another part | Unchanged. P5 now says so |
| A table of an earlier round's part was refused with the wrong remedy | Fixed in 891c7cf8 |

**A mistake of the check.** It first reported 49 wrong versions after a restore. Its recomputation had let the jump of the
round numbers end the group limits. Shifting them by the jump left 26, because the abandoned round ages a limit by one.
The cluster was right. The checker now takes the abandoned rounds from the cluster, and later runs needed no change.

## The new features

- **Partial rounds and label types,** at 43904c06 and fad9de2b, on one node with eight sites. They ran through a rotation,
  an abandoned round, retractions, a proxy-set update, a restore and changes of the fraction. No label outside a
  round's part moved, retractions restored the labels exactly, and rows summed to 1 within 0.01 or were withheld whole.
  At a fraction of 1/4, the built-in learner ended 0.04 (categorical) and 0.03 (ordinal) above its initial validation
  score, but was below it for the first two or three rounds; that is one run each, on 21 images.
- **The witness,** at 84d3305a, with three tasks. A restore over a rotation caused no fork. A rollback of whole node
  directories over two rotations refused uploads in every task, and the acknowledgement resumed them.

## A new user's walk

At fad9de2b, from wheels in new virtual environments, `petrel demo` and the whole tutorial ran as written. So did the
commands for sites, operators, tasks, incidents, backups, keys and nodes, except as follows. 79b9bb08 corrected each:

- Two forms of `site add` lacked the required `--output-directory`, and the example of `task enrol` had other sites' names.
- After the documented change to a named token, commands that need the cluster key failed without `PETREL_CLUSTER_DIRECTORY`.
- The manual did not say that `operator recover` also revokes read-only tokens, that a site must select its task, or, under
  the restore, that each task is resumed separately.
- The tutorial did not mention PyTorch's CPU build, and called a site ignored that was only partly ignored.

The systemd units, the container, several machines and the dashboard were not tried.

## The second reading of changed tests

The verdicts are from reading, unless a row says more.

| Change | Is it as strict? |
|---|---|
| `test_successors_rebuild_the_shards_...` kills nodes 1 and 4, not 1 and 3 | **Yes.** Computed for its 17 shards: the owner and the standby of 9 and 11 are both dead, and they go to the two nodes that it watches. Those also take over other shards as standbys, and the test does not tell the two apart |
| `test_slow_holders_stop_the_input` | **Yes,** for backpressure: a pipeline that releases its input slots early fails it, with 32 against 16. Its former check of admission is in `test_upload_queue.py` |
| 97 keys after 500 rounds, not 100 | **Yes** for growth: it omits only one key per site of the open round and a fixed set of refusal markers. It allows more keys in total |
| The window of 3,600 s in `test_memory_limits.py` | **Yes.** A deadline can no longer close a round with fewer uploads, and the memory limits are the same |
| 3cce2681, capped votes in the count | **Yes.** The exemption applies only after release 0.2.0, and a seeded test pins it |
| 7e6f7fb1, the check for noise | **Narrower,** and accepted. No noise still fails it, and partly missing noise fails the bit-for-bit comparison |
| 2feab578, a scan during uploads | **Yes,** for the new behaviour. The outcome that it used to assert is gone |
| ca7e65a0, races and secrets | **Yes.** Some tests now use one seeded secret instead of a random one |
| 30fd8f47, etcd's request limits | **Yes.** It lifts a timeout, and now fails on a refusal that a retry hid |
| 0733ad45, a new expected failure | It loosens nothing, and is a known issue |
| c5b20229 and b8220e93, split and overlapped tests | **Yes.** The halves are complements, and every round is still compared |
| 555474f5, 27cb0d2d and 41f3603b, waits and the order of two steps | **Yes.** No assertion changed |
| A wait for the stored endpoint list in `test_restored_nodes.py` | **Yes,** but it no longer covers a kill before the list is stored |
