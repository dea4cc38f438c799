# Group limits that accuse nobody

[docs/combining.md](../docs/combining.md#group-limits) describes the result. It builds on the [scan](collusion-scan.md) and the [families](concentrated-attacks.md) of commit 2249c7a. A *shift* is that of the attacked images, over the shift that extreme votes give a median. Pushes and shared errors are in honest standard deviations.

## Problems of 2249c7a

- The scan showed honest sites as `excluded`: 76 of 600 on `digits`, 330 of 600 once sites had converged, and specialists whenever there were any. In a network of 12 independent sites, 10 were a `correlated_group` at some time.
- Version 1 waited 25 s for the scan on 9 nodes of 2 cores, and 162 s on 3 nodes of 8.
- A postponed scan kept 13 GB of fragments on each node for 14 minutes, while uploads were refused for lack of space.
- The scan needed more memory than small nodes have.
- With many groups, `Aggregator` differed from a cluster's version 1 in 65% of the cells.

Removing the scan was no option. In prototype measurements without it and the families, a patient attack reached a shift of 0.2, 0.9, 1.9 and 2.5 after 2, 8, 24 and 48 rounds. No other influence function had a better trade-off.

## One limit

Families had a clip at 1/40 of the width times the total weight, and the scan's groups a fold at 1/80. We tried one function of the pull of all limited sites, with rule 3, 600 sites and 16,000 images. The cost is the worst of eight populations and two seeds, which was always `backbones`. Shifts are means of eight populations, each with three findings, after three attacked rounds from version 1 on.

| Limit | AUROC cost | Push of 3 | Push of 0.5 | Shared error of 0.3, push of 1.2 | Three such teams | Shared error of 0.15, push of 0.7 |
|---|---|---|---|---|---|---|
| None | 0 | 2.11 | 0.58 | 1.07 | 0.91 | 0.78 |
| Two limits, as in 2249c7a | 0.0006 | 0.05 | 0.34 | 0.66 | 0.65 | 0.69 |
| One clip at 1/40 | 0.0006 | 0.53 | 0.50 | 0.66 | 0.65 | 0.71 |
| One clip at 1/80 | 0.0013 | 0.29 | 0.44 | 0.49 | 0.50 | 0.65 |
| **One fold at 1/40** | 0.0014 | 0.05 | 0.43 | 0.39 | 0.46 | 0.64 |
| One fold at 1/80 | 0.0021 | 0.06 | 0.36 | 0.33 | 0.35 | 0.61 |

The fold at 1/40 is better than the two limits against false families, and needs one sum fewer. We had expected a fold to cost much more on honest families, since it discards their pull exactly where they disagree with the others. A fold at 1/80 resists better still, but its cost is at the goal of 0.002.

With rule 4, `benchmarks/collusion_scan.py accuracy --seed 501`, a seed that we did not tune on, gave a cost of at most 0.0003 on nine populations, and 0.0016 with specialists. Seed 0 gave 0.0012 and 0.0024, with an earlier form of that rule. The specialists' share of the cost is what a limit means: they cannot move the images on which only they are right.

One set has a flaw that two did not. A majority has no limit, so honest families of 2b sites could have freed a group of the scan. Families are therefore left out when they would complete a majority, and the scan stops short of one.

The two searches stay separate (argued, not measured). The scan runs after the publication, so a family that it found would be limited a round late, and colluders could attack in every second round.

## Converged sites

Sites that agree to within a step of their 4-bit votes cross a boundary between two levels together. That is a minority that moves by several deviations on a few images, which is what the scan looks for. The figures are the sites that the scan limited in three rounds, of 600 whose errors have rank 16.

| Deviation of the sites; of the images, in logits | No phases | [Rounding phases](rounding-phases.md) | Skipping images, with or without phases |
|---|---|---|---|
| 0.03; 1.8 | 330 | 0 | 0 |
| 0.2; 1.8 | 330 | 0 | 0 |
| 0.1; 3.2 | 330 | 330 | 0 |

Phases do not help where the ranges reach the ends of the code. The scan now skips an image if its votes deviate by under 0.45 steps; rounding alone gives 0.29. Among fully converged sites, colluders can thus push by up to one step unseen. The window is so narrow there that this should move a label by about one code. We did not use the coarser steps of the tails, which would have hidden attacks on likely positives.

Sites of one phase also form families, which raised the error from 0.057 to 0.117 logits. No family is limited while the sites' scatter is below their rounding error.

`correlated_group` came from the group weights, whose separations are large by chance among few sites. It now also needs membership of a family, whose threshold rises for few sites.

## Scanning fewer findings

A scan of each finding in every second or fourth round would save half or three quarters of the time. These are the largest shifts of a push that starts just after a scan, with commit 89b3dd2.

| Sites | Every round | Every second | Every fourth | Never |
|---|---|---|---|---|
| Fixed models: the worst of four populations, 135 to 600 voters, pushes of 1 and 3 | 0.46 | 0.57 | 0.93 | 1.82 |
| 200 sites that deviate by 0.55 logits, a push of 1.3 | 0.31 | 0.43 | | 0.80 |
| 200 sites that deviate by 0.3 logits, a push of 1.3 | 0.46 | 0.81 | | 0.90 |

The rule takes nearly whole steps once sites have converged, which is the normal state of a network. A second round then gives an attack almost all of its effect, so every round scans every finding.

In the closed loop of 200 rounds (seed 1, commit eea5a3b), persistent and on-off attacks on 40 images reached a shift of 0.05 to 0.45 in their worst 10 rounds, and 0.53 to 0.80 in their worst round. With sites that memorize the teacher, it was at most 0.26. A slow ramp on 8 images reached 1.18 and 1.48, which misses the goal of 1. The scan needs a large push to find so few images, and the teacher's own noise on 8 images gives 0.46 and 1.37 with no attack.

## Version 1

The coordinator searched all findings, and received every node's selections one at a time. Each node fitted the models of all findings, and its threads shared the GIL. Now each finding has one node, which fits its model, reads the other nodes' selections and searches them. All of it runs in worker processes. The groups are recorded without scanning the round a second time.

We rejected two other designs without building them. A plain median as version 1 has a shift of 1 by definition, and less accuracy. A scan of some of the images misses attacks on a few dozen.

The total CPU time did not fall. In three alternating runs of `benchmarks/collusion_scan.py cost --findings 10`, 2249c7a took 34 to 37 core-seconds and 538a5d9 took 40 to 44. The new figure includes the expansion of 4-bit votes and the test for rounding. The best of ten runs of one shard had suggested a gain, which was wrong. A later profile showed that a median, repeated for every block, took 7% of the selection; it is now computed once.

Skipping the masks of blocks without abstentions gained nothing, because nearly every block has some. About a third of the time is matrix products.

## Memory and disk

A node now holds the samples of only the findings that it works on, and the selections of as many findings as fit in half of its budget for tiles. More findings take further passes over the shards. `tests/faults/test_memory_limits.py` measures all processes of one node with 2 cores:

| Case | 2249c7a | Now |
|---|---|---|
| 6,000 sites, 4,000 images and 20 findings, with 2 GiB | 1,922 MiB | 807 MiB |
| 600 sites, 4,000 images and 200 findings, with 1 GiB | 1,712 MiB | 540 MiB |
| A retraction of 10,000,000 images and 10 findings, with 1 GiB | 832 MiB | 685 MiB |

The figures are single runs of commit 89b3dd2, which also has the worker processes.

A retraction held two states. It now holds [one at a time](bugs/retraction-on-small-node.md), and compares them by sections.

A node deletes the fragments of published rounds when under three reserves of its disk are free, 3 GiB at most, without asking the coordinator. The scan then decodes them from other nodes, or fails and is skipped. A scan that is still postponed five minutes after the publication is skipped too.

## The mismatch with `Aggregator`

The coordinator merged selections in the order in which nodes replied, and `Aggregator` in the order of the shards. The search sums floats over the selected images. If many sites have equal votes, the last bits decide which of them are members. With 300 sites that each drew 25 blocks from 24 variants, one of eight seeds gave 137 limited sites in one order and 115 in another. The limited sites enter the noise key, so most cells then differed. Selections are now sorted by image, and ties go to the lowest index.

Rule 4 added a second cause. Its alignment reads the limits, which the scan before version 1 finds only after the analysis. A replay with `exclusions=` applied them first, and now applies them afterwards too.
