# A file system that kept freezing got no slow-disk verdict

**Found by** a model that froze one node's file system for 2.5 s at a time, with pauses of 0.2 s.

**How it showed.** Each freeze was too short for `disk hangs`, and there was no `slow disk` either. Teachers followed the last receipt
after 5.3 to 8.3 s.

**Cause.** The probe timed only its sync. A freeze blocks the preceding `open` or `write`, and the sync after the thaw is fast.

**Fix.** The comparison with the peers uses the longest of the three calls. The node then got the verdict, and three teachers followed
after 0.4 to 0.5 s (one run). Uploads that still went to that node took up to 2.6 s.

**Rejected by reading.** Starting the timer earlier would add up three waits for the interpreter lock. It would also feed "each sync takes
over 3 s", which withdraws a node without a comparison, and the check of a silent etcd. Both still use the sync alone, so the change can
make a node unfit, but never unready.

**Cost under load.** `benchmarks/round.py local` ran 8 rounds of 200 sites with 1,000,000 images and 2 findings, on three nodes with one core
each. Their shared loop device allowed 16 MiB of dirty pages, and `dd` flooded it for the first 130 s. The machine's load average was about 75.
The nodes probed every 0.5 s. These bursts wrote less than a national one.

| Run | Probes | Time added to the sync: 99th percentile, maximum | Medians of three over 150 ms: sync alone, longest call |
|---|---|---|---|
| 1 | 529 | 42 ms, 195 ms | 78, 79 |
| 2 | 1,039 | 52 ms, 180 ms | 74, 76 |

Run 2 also recorded the comparison. One node counted as slow for one probe, from its syncs alone, which is too short to make it unfit.
Without `dd`, `open` and `write` together took at most 8 ms in 809 probes.

**Test.** `tests/metadata/test_slow_disk.py`, whose cases for `open` and `write` failed without the fix.
