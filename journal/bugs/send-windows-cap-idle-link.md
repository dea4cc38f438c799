# The send windows capped a distant download on an idle link

**Found by** a model that tested the changes for speed on real nodes.

**How it showed.** Beside ten slow or stalled downloads, 20 MB over 80 ms took 4.7 to 5.2 s, against 1.1 to 1.4 s before the
[send windows](../download-scheduling.md).

**Cause.** The count of open downloads switched the windows on, whether or not they used the link. A window was meant to
grow with the rate, but settled near the largest buffer that a process may set.

**Fix.** A download has no limit while its round trip is under 1.25 times its shortest, less 1 ms. Not counting stalled
downloads was rejected on paper, because ten slow links would still cap it.

| 19.8 MB over 80 ms; three downloads each, s | Alone | Beside ten stalled ones, before | After |
|---|---|---|---|
| CUBIC, packets of 1,500 bytes | 1.4 | 4.9, 4.7, 5.0 | 1.4, 1.4, 1.4 |
| BBR, packets of 60 kB | 1.0 | 6.7, 6.8, 6.7 | 1.0, 1.0, 1.0 |

**The gain on saturated links remains.** These are the 99th percentiles of `experiments/saturated_downloads.py --sites 60
--node-mbits 90 260 260`, in alternating runs on four cores of a shared machine. "After" includes
[the change of the moves](stalled-downloads-move-others.md).

| Case | Before: first download; patch, s | After |
|---|---|---|
| Defaults | 10.2, 9.9, 9.8; 6.3, 6.6, 6.2 | 9.8, 9.8, 9.7; 6.2, 6.3, 6.2 |
| `--real-links --mtu 1500 --algorithm cubic --delay-ms 70` | 10.6, 10.5; 7.1, 6.8 | 11.4, 10.4; 7.1, 7.0 |

**Test.** `test_download_without_a_queue_has_no_limit`.
