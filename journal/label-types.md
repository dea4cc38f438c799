# Categorical and ordinal tasks

**Problem.** The rule combines each column alone. In a prototype with five classes and 200 honest sites, its rows summed to 0.68 to 1.18, a row could lack one class, and the ledger charged one cell although one prediction changes all.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Where the type is stored | Two `aggregation.*` settings that no command changes. Rounds, backups, signed manifests, the accountant and `Aggregator` already carry those. They are unset in a multi-label task, so its noise keys and documents keep their bytes | A field of the proxy set: the recovery's estimates of lost privacy see only settings |
| The projection | One shift of a row's logits, in steps of one code of one column. It is integer, keeps the order of the classes, and leaves an error under 0.009 | A shift by whole codes leaves up to 0.035. Dividing the float16 labels would separate `labels.npy` from `codes` |
| Where its result is stored | The state has the published code, and its unused top byte has the difference from the cell's own. Patches, retractions, lost states and proxy-set updates are unchanged | Projecting on each read repeats the work on every node during the assembly. Moving the centers would move the windows away from the votes |
| Ordinal votes | One probability per grade, as in a categorical task | Cumulative columns: every upload format would need a conversion |
| The ledger | Every pass costs `class_count` times as much | A lower factor: two distributions can differ by a whole window in every logit |
| The learner | The existing binary heads: one class against the rest, or P(grade ≥ k given grade ≥ k − 1) | A softmax head would need a second recipe. Not built, so not compared |

Only the learner and the quality history treat the two types differently.

Rosters with some classes, changes of the classes and `--input-scale logits` are refused. A node does not check that an upload's rows sum to 1: it stores 4-bit votes by column, and such a site is at worst a faulty one.

## Accuracy

`benchmarks/label_types.py --seeds 21 22 23`: five classes, 10,000 images, synthetic features, five rounds, and 15% attackers. These seeds were not used for any choice. Each cell has the mean accuracy of Petrel, the mean and the median. The baselines have no noise. No label was withheld.

Sites that keep their models:

| Attack | Categorical, 40 sites | Categorical, 200 sites | Ordinal, 40 sites | Ordinal, 200 sites |
|---|---|---|---|---|
| `none` | 0.739, 0.737, 0.737 | 0.754, 0.748, 0.747 | 0.700, 0.704, 0.704 | 0.716, 0.720, 0.723 |
| `rotated` | 0.741, 0.741, 0.735 | 0.756, 0.750, 0.743 | 0.703, 0.726, 0.723 | 0.724, 0.744, 0.745 |
| `one_class` | 0.733, 0.741, 0.742 | 0.750, 0.748, 0.753 | 0.695, 0.700, 0.707 | 0.710, 0.707, 0.725 |
| `biased` | 0.746, 0.741, 0.738 | 0.758, 0.754, 0.753 | 0.694, 0.695, 0.689 | 0.716, 0.719, 0.716 |
| `backdoor` | 0.744, 0.738, 0.738 | 0.757, 0.748, 0.748 | 0.697, 0.703, 0.704 | 0.720, 0.719, 0.721 |
| `runner_up` | 0.748, 0.689, 0.710 | 0.760, 0.696, 0.721 | 0.702, 0.627, 0.656 | 0.721, 0.634, 0.671 |

Sites that distill (`--closed-loop`). The baselines read the same votes, so Petrel's teacher has trained their sites too:

| Attack | Categorical, 40 sites | Categorical, 200 sites | Ordinal, 40 sites | Ordinal, 200 sites |
|---|---|---|---|---|
| `none` | 0.740, 0.740, 0.740 | 0.756, 0.751, 0.750 | 0.692, 0.689, 0.695 | 0.710, 0.705, 0.712 |
| `rotated` | 0.744, 0.745, 0.739 | 0.757, 0.753, 0.748 | 0.691, 0.706, 0.706 | 0.718, 0.731, 0.735 |
| `one_class` | 0.734, 0.743, 0.743 | 0.750, 0.751, 0.755 | 0.679, 0.666, 0.680 | 0.696, 0.682, 0.706 |
| `biased` | 0.746, 0.743, 0.740 | 0.759, 0.757, 0.756 | 0.678, 0.667, 0.661 | 0.710, 0.701, 0.696 |
| `backdoor` | 0.745, 0.743, 0.743 | 0.759, 0.752, 0.752 | 0.687, 0.682, 0.685 | 0.716, 0.702, 0.704 |
| `runner_up` | 0.750, 0.697, 0.718 | 0.761, 0.707, 0.729 | 0.697, 0.625, 0.660 | 0.723, 0.624, 0.665 |

**Without an attack, the goal of 0.01 below the mean is met on average:** the largest deficit is 0.004. One ordinal seed with 40 sites misses it, with 0.012.

**The goal of beating the median under attack is met only in part.** With fixed models, Petrel wins 8 of 10 categorical cases and 3 of 10 ordinal ones, and loses by up to 0.021. With distillation it wins 8 and 6. It wins by 0.03 to 0.06 under `runner_up`, the one attack that costs the median much. Some other attacks raise the baselines' accuracy, probably because the honest sites understate the rare classes. No attack costs Petrel more than 0.014, and its log loss is below the mean's in every case.

### After the fix of the ordinal heads

The ordinal columns above predate [that fix](bugs/ordinal-teacher-degrades.md). With it and version 7 of the rule:

| Attack | Fixed models, 40 sites | 200 sites | Distilling, 40 sites | 200 sites |
|---|---|---|---|---|
| `none` | 0.712, 0.719, 0.717 | 0.726, 0.733, 0.733 | 0.714, 0.726, 0.727 | 0.731, 0.739, 0.743 |
| `rotated` | 0.715, 0.738, 0.734 | 0.730, 0.752, 0.754 | 0.720, 0.742, 0.733 | 0.738, 0.755, 0.749 |
| `one_class` | 0.713, 0.721, 0.724 | 0.729, 0.730, 0.741 | 0.717, 0.716, 0.724 | 0.737, 0.721, 0.742 |
| `biased` | 0.702, 0.707, 0.701 | 0.720, 0.727, 0.722 | 0.708, 0.709, 0.705 | 0.724, 0.729, 0.726 |
| `backdoor` | 0.713, 0.718, 0.720 | 0.729, 0.732, 0.734 | 0.716, 0.719, 0.722 | 0.732, 0.732, 0.735 |
| `runner_up` | 0.713, 0.634, 0.663 | 0.728, 0.638, 0.675 | 0.716, 0.651, 0.685 | 0.734, 0.653, 0.695 |

Every figure of Petrel is higher, but the baselines gain more from the better votes. Without an attack, Petrel is now 0.007 to 0.012 below the mean, so 40 sites that distill miss the goal of 0.01.

## What failed

- **The upward window.** Before convergence, the rule lets a label rise where sites disagree, which helps a rare finding. Among classes it favours one over another. With 60 sites, three rounds and three other seeds, a symmetric window raised the ordinal accuracy from 0.668 to 0.675 (the mean had 0.677), and left the categorical one at 0.736. Tasks with classes use it.
- **Removing the level correction** was the wrong guess: the ordinal accuracy fell to 0.662, or to 0.668 with the symmetric window.
- **The first benchmark** gave the recipe uncentered features, unlike the agent. With those and the upward window, the ordinal teachers were 0.010 to 0.017 below the mean without an attack. Removing the noise or the calibration gained at most 0.004.
- **Fitting an ordinal head wherever its condition had a probability of 0.01** gave a student an accuracy of 0.86 in a test, because ratios of two small labels dominated the regression. With 0.1 it exceeds 0.9.
- **The header detection** took a row with two class names for the header. The readers now tell it the names `label`, `class` and `grade`.

## Cost

Three rounds of a multi-label `Aggregator` with 100 sites gave the same states, files and ledger before and after. They took 9.7, 10.4 and 8.4 CPU-seconds before, and 10.5, 9.8 and 9.2 after, alternately on a busy machine. Projecting a shard of 260,000 cells takes 11 to 18 ms, on its owner only.

Not measured: real images, more than five classes, the size of the patches, and attacks that aim to have one class withheld, which would withhold every row.
