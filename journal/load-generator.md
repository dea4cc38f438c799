# The load generator and the teacher check

## Problem

A full round moves 24 GB up, and up to 24 GB down. If sites cost as much CPU as the server, a benchmark measures the sites. Cheap input must still be plausible, or the combining rule discards it and does less work than in production. And every teacher has to be checked, on a machine that cannot hold the round.

Timings below are CPU time on a shared 32-core x86-64 virtual machine, over loopback, with other load present.

## Bodies

| Option | Cost for 600 sites | Outcome |
|---|---|---|
| Draw each body: normal noise, sigmoid, float16 | 0.47 s per body, so 280 core-s per round | Rejected: more than the server's whole CPU goal |
| Precompute each body | 24 GB of memory or disk | Rejected, not built |
| One body for all sites, with a few bytes changed | almost none | Rejected, not built: identical residuals are what the collusion filter removes, and a server that mixed up two sites would pass the check |
| Views into shared pools | 0.4 s per process and round, then 0.5 ms per body | Chosen |

The true logits repeat every 256 images, so any window of a pool that starts on a period boundary fits any block of images. An odd stride permutes the 1,024 windows among the sites, anew for each block and round, so no two sites share noise on the same image. With 600 sites the rule keeps 98% of the honest (site, finding) pairs and none of the bad ones. With 50 sites it keeps the bad sites that shift one image in 16.

What remains is TLS and the event loop. Against a server that only discards or repeats bytes, one process with 75 connections used 1.2 to 1.4 core-s per GB sent, and 1.4 to 1.7 per GB received and compared. A round of plain downloads therefore needs about 38 core-s on the load side. The benchmark prints the busiest load process's CPU share for each phase, so that this limit cannot pass for the server's.

The pools use a table in place of `exp`, whose last bit depends on the CPU's instruction set. The check regenerates the bodies on another machine, and one differing vote changes the noise key.

## Verifying 600 downloads

The SDK holds the codes of each version and hashes them: 20 MB and 20 to 60 ms per site. In one event loop, 75 sites would queue for seconds, a wait that no real site has. Skipping verification would leave out time that every real site does spend. So each site compares its bytes with those that the other sites received, one copy per machine goes through the SDK's functions after the downloads, and that time is added to every site's wait.

## Times

- `published_at` is signed before the commit, so it precedes the publication. Close to publish ends when the first site holds the manifest.
- Load machines could agree through a coordinator process. They use the clock and the previous manifest instead, so that the same command runs everywhere. The price is a pause between rounds, and a reported skew when it is too short.
- A round closes by itself at the last receipt, which leaves no way to destroy a machine "at the close". One extra enrolled site that never uploads keeps the round open for a close by command. It raises the fault budget from 90 to 91.

## The check

| Option | Outcome |
|---|---|
| Compare with the noiseless mean, within a tolerance | Rejected: the noise on a first release is about 5 codes, which would hide a missing upload |
| Run `Aggregator` on the whole round | Rejected: 12 GB of votes, and it is the code under test. `tests/server/test_round.py` does this at a small size. |
| Recompute 10,000 cells exactly with a plain reference | Chosen: about 7 s per full-size round for the statistics and the vote digests |

Exactness needs the noise key, which covers the whole parent state. The checker follows only its sampled cells, so a published round records the digest of its parent state. The statistics and the noise sampler are the product's, so the check cannot find a mistake in those two. It runs with the nodes' interpreter, so an older server is checked against its own rule.

## The demo

- Students train for longer than the sites alone did. As a control, the sites alone got three more training passes without a teacher: their median AUROC went from 0.755 to 0.743, so the longer training is not the gain.
- A plain mean over all uploads reached 0.665 in round 1, and 0.711 over the sites on each roster. The demo compares with the stronger one.
- Two training threads took 52 s for four rounds and one thread 51 s, because training holds the GIL. It uses one.
- Students reach their final accuracy in the first round, and the teacher gains about 0.005 per round from smoothing. Three rounds leave room for slow machines.

## Realistic traffic

The first generator sent one `PUT` per site, drew every prediction anew in each round, and copied the
SDK's retry policy. Its best figures came after a burst, with no distance to the sites, and they were
2 s better than those of spread arrivals.

`--sdk` now runs the SDK itself, one thread and one state directory per site, so a change of its
request pattern shows at once. Fifty sites that verify a teacher at the same moment on four cores
would measure the load machine. Each site therefore pauses after its last byte, and they verify one
at a time; the median of those times is added to every wait.

`--distilling` was set from a closed loop of 80 honest simulated sites that distill from their mean
in every round (seed 0, 20,000 images, root mean square in logits):

| Rounds 4 to 8 | `cohorts` | `tabular` | Generator |
|---|---|---|---|
| Change of the consensus | 0.21 to 0.08 | 0.09 to 0.05 | 0.1 |
| Change of a site beside it | 0.34 to 0.21 | 0.33 to 0.28 | 0.15 to 0.3 |

The first two rounds of distillation move the consensus by 1.2 to 1.5 and by 0.26 to 0.28, so a new
network's first deltas are larger than the generator's.

## The method in detail

This moved out of the manual.

- **Bodies** are lists of views into a few shared arrays, so sending one costs only TLS. They differ between sites and rounds. Honest sites have one of four calibrations and independent noise; 15% send noise, inverted labels, or a shift on one image in 16.
- **With `--sdk`**, each site is a thread that runs the SDK with its own state directory. It pauses after the last byte of the teacher until the sites of its process have theirs. They then verify and store it one at a time, and the median of those times is added to each wait. `--round-trip-ms` delays handshakes and answers, but does not model TCP's window.
- **Otherwise, requests** come from asyncio processes, with separate connections per site. The SDK's own retry loop chooses the endpoints and timeouts, and a site polls two nodes as the SDK does. Unlike the SDK, a site sends its body in one `PUT`, and all of it again after a failure.
- **Downloads** without the SDK. Every site downloads every byte, and compares it with what the other sites received. Each load machine then decodes and verifies one copy with the SDK's functions, and adds that time to the wait of each of its sites. The SDK's write to its disk cache is not included.
- **The check** runs after the last round. It recomputes all findings of 500 evenly spaced images and of the secret pool, of every version, and the benchmark fails if one cell differs. The steps for each cell use a plain NumPy reference, `benchmarks/load_suite/reference.py`. Site statistics and noise come from `petrel.aggregation`, with the cluster secret and the regenerated bodies. The noise key covers a digest of every vote, so one wrongly received value fails the check too. With 1,000 sites on four cores, a version takes 9 s at 1,000,000 images and 20 s at 6,000,000.
