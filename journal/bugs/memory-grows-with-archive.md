# A node's memory grew with every round

**Found by:** the models that ran [many rounds](../suspected-defects.md#memory-over-many-rounds).

**How it showed:** At round 1,000, a node's resident memory still grew by about 6 kB a round.

**Cause:** The reconciler kept the name of every archived blob. Listing the directory through `Path`
also interned every name, and that table never shrinks. `experiments/memory_per_round.py` traced the
other allocations from round 640 to 1,408. The largest are the four cached archive pages and their
decoded records, which are bounded. The traced total rose until round 1,024, and then stayed between
8.6 and 9.5 MB.

**Fix:** The reconciler keeps, for each archive page, a sum of the hashes of its blobs' names. A scan
compares the sums with those of the directory, and decodes only the pages that differ. It still deletes
a blob only after it has listed every reference to that blob's round. The scrubber reads one page at a
time.

**Result:** One run of one node with 3 sites gave this least resident memory in each 128 rounds, in MiB,
without the tracer. The figures before the fix come from the earlier run.

| Rounds up to | 256 | 512 | 768 | 1,024 | 1,280 | 1,536 | 1,792 |
|---|---|---|---|---|---|---|---|
| Before | 99.2 | 103.9 | 106.1 | 108.1 | | | |
| After | 100.6 | 103.5 | 106.9 | 107.8 | 107.9 | 108.6 | 109.3 |

Memory nearly levels off. From round 896 on it stayed between 107.8 and 109.3 MiB, and moved by up to
1.1 MiB between neighbouring values. That is under 2 kB a round, and this run cannot tell it from noise.

**Cost:** A backup's index and the scrubber decode every page. One sum and one etcd record remain for
every 128 rounds, and a scan still holds the directory's listing while it runs.

**Test:** `test_memory_does_not_grow_with_the_archive` in `tests/server/test_blob_reconciler.py` failed
before the fix.
