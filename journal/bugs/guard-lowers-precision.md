# The teacher ranks worse than in release 0.3.0

## How it showed

A model that worked on the rule ran the same benchmarks on both commits. Each cell has the seeds 606, 607 and 608. A gap is the mean average precision below the oracle in rounds 3 to 6.

| Figure | Release 0.3.0 | Now |
|---|---|---|
| Gap on `skill` under `quiet/halves` | 0.104, 0.047, 0.091 | 0.160, 0.106, 0.149 |
| AUROC on `long-noisy` | 0.860, 0.866, 0.865 | 0.851, 0.859, 0.858 |
| Level on `long-noisy` | 0.65, 0.49, 0.61 | 1.11, 0.62, 1.04 |

## Cause

The guard on uncalibrated votes causes most of the first loss. The mean gap is 0.138 with it, 0.093 without it, and 0.081 in release 0.3.0. Removing the limits on a site's correction, the short upper radius, the cap on importances or the guard in bisections each changed the mean by at most 0.004.

Commit 00f10c2 added the uncalibrated votes to the support test, which has a separate cost without any attack. After six rounds on `skill`, 24%, 18% and 1% of the worst finding's positives have no trusted label, against 0%, 5% and 0.1% in its parent. The gap rose from 0.030, 0.029 and 0.039 to 0.059, 0.056 and 0.042. That commit was undone.

There was no time to find the cause on `long-noisy`.

## Fix

None; the bugs are open.

## Attempts

A guard that lets a center rest 14 codes above the votes instead of 7 gave a mean gap of 0.102. It brought wrong labels back: unanimous votes of 0.27 got 0.49.

A guard on votes with the common sharpening, but no site's own correction, gave 0.098, or 0.105 with a limit of 0.5 logits. There was no time to test its effect on unanimous votes.

## Test

`tests/aggregation/test_accuracy_limits.py` bounds the loss on `skill`, which release 0.3.0 passes, and a test against the undone change. `long-noisy` has no test; one run takes six minutes.
