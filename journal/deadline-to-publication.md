# From the deadline to the publication, with thousands of sites

This supersedes the pairwise test of [round-schedule.md](round-schedule.md).

## The problem

Prototype measurements of 5471d7c, with 10,000 sites and 4,096 x 20 cells on three 2-core nodes:
a publication took 66 s, of which the site statistics took 55 s. Screening before the close was
quadratic, and ran in one job for all findings: 0.1, 0.7, 8.6 and 37 core-s per finding at 1,000,
3,000, 10,000 and 20,000 sites. At 6,000 sites, `round close` itself took 35 s.

All figures below are single runs on a shared machine, where one command's time varied by about 20%.

## The site statistics

They were already linear, but spent their time in NumPy temporaries. CPU seconds of one finding,
with a pool of 10,000 images, on synthetic votes with a correlated group and random sites:

| Step | 600 sites | 6,000 | 10,000 | 10,000, with abstentions |
|---|---|---|---|---|
| Before | 0.27 | 2.9 | 5.0 | 5.4 |
| Tables, exact products and histograms in C; medians by blocks | 0.17 | 1.8 | 3.1 | 3.5 |
| And the group search in C | 0.13 | 1.0 | 2.2 | 2.9 |

The statistics of all five tried inputs kept their bytes. Each change by itself, from profiles at
10,000 sites:

| Part | Before | After | Change |
|---|---|---|---|
| Voters' medians | 1.46 | 0.03 | Find the block of the median first, instead of one strided cumulative sum |
| Calibration tables | 1.47 | 0.01 | One pass in C instead of about 30. Every shard builds these too |
| Residual products | 0.57 | 0.23 | 16-bit integer products instead of float32 |
| Refining the candidate groups | 0.54 | 0.23 | Add only the members' rows; bisect instead of sorting |
| Inverses | 0.52 | 0.46 | In place. They run at about the speed of a float64 product, 28 GFLOP/s |

The inverses and the products are near their roofline of about 0.55 s together. The clipped sums took
another 0.4 s. Going much lower needs smaller blocks of sites, which would change the rule.

What failed:

- Skipping the candidate groups that had converged gained almost nothing (0.54 to 0.52 s).
- LAPACK's `potrf` and `potri` took 20 ms for 625 sites, against 13 ms by blocks.
- Page faults were the first suspect for the cluster's 55 s. They cost 1.0 s of the 5.0, and 0.2 s once
  the temporaries were gone. A higher `mmap` threshold removes the rest, but every worker would then
  keep its peak memory, so it was not adopted.

The cluster itself was not profiled. One cause of its excess is visible in the code: the preparer
pauses during a burst, and each finding then read and decrypted every upload's whole sample again.
The first analysis now caches the rows of all of the node's findings.

## Screening

| Option | Outcome |
|---|---|
| Only the combining rule's screening | Rejected again. Identical random uploads are a part of the consensus, and pass ([figures](round-schedule.md)), so broken sites could close a round early |
| The rule's screening, and for `min_uploads` a **secret panel of 64 uploads** | Linear. A member passes by the old pairwise test, and any other upload by its correlation with the consensus of the passing members. Up to 64 uploads, this is the old test on standard scores |

The first version took an upload's own skewness for that of the consensus, and a shuffled upload of a
rare finding passed: averaging removes noise, so the consensus is more skewed.

The result is no longer exactly monotone in the uploads, because the panel changes with them. Each
finding runs on its owner. The coordinator screens half of the findings first, and the forecast of
`round close` only one, and both stop if that suffices.

## Reuse

Screening is about a tenth of an analysis, and normally runs once, when a third of the sites have
uploaded. Its result would almost never have the receipts of the close. So the nodes instead run the
whole analysis in the last 30 s before the deadline, whenever no upload has arrived for a second. The
close does not wait for it, and reuses it only if all inputs are equal. One upload in the last second
discards the gain, and a close by command or by the last receipt usually has none.

## Memory

These are calculated for 6,000 sites x 1,000,000 images x 45 findings on 27 nodes.

- A node cached 2.7 GB of samples. It now caches one or two findings, 60 to 120 MB. Taking over
  another finding reads the whole samples from the disk, so idle nodes no longer repeat running
  analyses at once.
- A tile has 553 MB, and the budget of an 8-core node was 768 MiB, so one core would have combined
  all of its shards. Large tiles may now take half of the memory beside the cache.

## Not built

- Every node still holds the whole parent state (180 MB), and assembles and hashes every file.
- Each owner sends its slices to every node, not once to each region.
- The coordinator sends the statistics, 10 MB, to every node: 1.3 s at 200 MB/s. A relay would be the
  largest remaining gain.
- A publication still waits for the previous round's scan. That cost was not measured.
