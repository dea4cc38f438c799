# Uploads could fill the disks so that their round never published

**Found by** a model that tested disks which fill before the publication.

**How it showed.** Three nodes had 250 MB each, and sites uploaded 1,000,000 images with 20 findings until they were
refused. The round closed with seven receipts. Its teacher then took the last 24 MB, and every attempt failed with "fewer than 2 nodes
synced equal teachers". Only a publication deletes uploads, so the cluster needed an operator. No receipt was lost.

**Cause.** Uploads left a fixed reserve of 1 GiB, or a tenth of the disk. A version took 1.3 to 1.8 bytes per cell here, and
every task and every closed round needs one. By calculation, 10,000,000 images with 80 findings exceed the reserve on any disk.

**Fix.** The reserve grows by 5 bytes per cell for each open or closed round of every task, which is a version's size if nothing compresses. A
round is counted before its first upload. The byte workers get the sum with their view of the cluster.

**Rejected, without a measurement.**

- A preallocated file that the close deletes. The next round's uploads would take its space.
- Counting the sum only in the node's status. Running attempts would write past it.

**Cost.** 225 MB per round for 1,000,000 images with 45 findings, of which a version uses about a third.

**What held before the fix,** with teachers smaller than the fixed reserve, and all three disks full:

| Case | Outcome |
|---|---|
| One task, 16 receipts | Published with all 16. The uploads were deleted within a second |
| Two tasks, two rounds each | All four published with all their receipts, and the second rounds got the freed space |

Those closes came about one window late, probably because the first refusals count as lost attempts.

After the fix, two of five disks filled in each of two rounds of two tasks. All 56 uploads were saved, and all four rounds published.

**A regression.** A model that tested this added a task of 200 million cells on disks of 1.2 GB. Its reserve stopped every other task's
uploads, even after `task close`, because a closed task keeps an open round. That round no longer counts, nor that of a task without sites.

**Limits.** If the disks fill while no task has `round.min_uploads` receipts, no round can close. `petrel status` is then critical,
and the operator must free space or abandon a round. Each byte worker can also write up to 32 MiB past the reserve's start, which
matters only on disks of a few GB.

**Test.** `test_rounds_publish_after_the_uploads_of_two_tasks_fill_all_disks`, and `tests/server/test_disk_reserve.py`.
