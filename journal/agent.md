# The agent

## Problem

Sites had an SDK and an example job. Tried as a hospital's engineer would use it, the job did harm in three ways. After a retraction it kept training the poisoned model and exited with 0. It distilled without private data and saved whatever resulted, which left 18 of 40 sites no better on their own patients (a prototype measurement). And it crashed when a finding was added. Each site would have had to write the same code to avoid that.

## Decisions

**The cluster's receipts are the agent's memory of its votes.** The SDK makes a retry safe by keeping one idempotency key per body. That does not help an agent that is killed and predicts again, because a GPU does not give the same bytes twice. Storing the predictions would work, but would put a site's scores on its disk. So the agent records only the round, pins its upload to that round, and asks for the receipt before every step. The test learner adds fresh noise to every prediction, so that equal bodies cannot hide a second vote.

**It uploads when the window begins, not as soon as it has predicted.** An early upload would spread the cluster's load, but it cannot be replaced. With hourly rounds, almost every retraction would then be followed by a round in which every vote comes from a poisoned student. Waiting lets a retraction in the first 50 minutes of the hour change the upload.

**It looks for retractions with the manifest alone.** `get_latest_teacher` would not do: it raises after an acknowledged fork until a later version exists, and no later version would ever exist if every agent waited for one before it uploaded.

**A lost version counts as retracted.** Keeping its checkpoints looked harmless, because the version was once valid. But the restore may have undone its retraction while the agent was stopped, and nobody can retract it afterwards. A number does not identify a version after a rollback, so each checkpoint keeps its last manifest and presents it. The agent deletes nothing until the operator has acknowledged the loss, because the newer disks can still come back.

**Training continues from the latest checkpoint, not from the best.** The checkpoints then form one chain, and a checkpoint's lineage is a prefix of one list. A small validation set also picks the best partly by chance, and a site that kept returning to it would stop following the teacher.

**Old checkpoints are thinned, not dropped.** Keeping the last few would send a retraction of last week back to the initial model. The agent drops the checkpoint that leaves the smallest gap for its age. With 8 checkpoints after 8,760 rounds, the test bounds the loss at 15 times the retracted versions, for 1 to 100 of them.

**A learner cannot end the agent.** Training scripts call `sys.exit` and `parse_args`. Every exception but an interrupt is now the learner's failure, and the learner sees an empty command line. A learner's own SIGTERM handler that exits during one of its methods therefore counts as a failure too, and the service manager's kill then ends the agent, which is safe.

**A download-only site is a site that is enrolled in no round.** A third role for tokens would have needed a decision at every route. An empty roster would still have been waited for, and a suspension keeps its share of the fault budget. All those counts derive from one predicate, so the flag is tested there. The site's kind is fixed at enrolment, so no open round's budget can lose a voter.

**`best/` is a copy.** A symbolic link would be atomic and free, but needs a privilege on Windows. The copy is absent for the moment between two renames, and is rebuilt at the next start.

## The example

This loss flattens the teacher over many rounds. [learner-recipe.md](learner-recipe.md) supersedes it and its benchmark.

The backbone is frozen, so that a round takes seconds on a CPU and 40 sites could be measured. The settings were chosen on seed 0 of `benchmarks/agent_gain.py`, with one round through `Aggregator` and no choice of checkpoint.

The first guess of the weight penalty made the sites' own models weak, which would have inflated every gain:

| Penalty, 1,000 steps | 1e-5 | 1e-4 (first guess) | 3e-4 | 1e-3 | 1e-2 |
|---|---|---|---|---|---|
| Mean AUROC alone | 0.859 | 0.864 | 0.870 | 0.878 | 0.886 |

With 500 steps, 3e-3, 1e-2 and 3e-2 gave 0.882, 0.884 and 0.878, so the example uses 1e-2.

| Teacher's weight | Penalty on the whole loss, 1,000 steps: sites that gain, mean, worst | Penalty only on the private term, 500 steps |
|---|---|---|
| 0.5 | 35, +0.016, -0.012 | 39, +0.020, -0.003 |
| 0.8 | 28, +0.016, -0.025 | 39, +0.026, -0.006 |
| 0.95 | 22, +0.010, -0.034 | 37, +0.025, -0.015 |

A penalty that suits 400 labels is too strong for 10,000 teacher labels, so it belongs to the private term. The private labels matter most for the worst site: at a teacher's weight of 0.95, its loss more than doubles. A penalty of 3e-3 gave a better final model (0.919 against 0.910), but a weaker starting one; the example keeps the setting under which the gain is hardest to show.

## Result

On seeds 1 to 3, with 120 sites and six rounds:

| Teacher's weight | `best/`: sites that gain, mean, worst | The latest checkpoint |
|---|---|---|
| 0.8 | 111, +0.024, -0.006 | 118, +0.026, -0.006 |
| 0.5 | 111, +0.017, -0.002 | 117, +0.018, -0.003 |

The example uses 0.5, although it gains less here. In long simulations of sites with different backbones, a private share of 0.05 degraded the teacher and one of 0.5 did not; 0.2 was not tried, and six rounds cannot show it.

The guess was that choosing the best checkpoint would protect the worst site. It barely did, and 6 or 7 sites kept their initial model although their latest was better on the test set. A validation set of about 125 images is too small to rank models that differ by 0.02. The choice protects against a large fall, such as a poisoned teacher, which these runs do not have.
