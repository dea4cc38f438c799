# Added images with scattered votes lower the kept labels

A model that tested the teacher saw this with `Aggregator`, also on release 0.3.0, and suspected that
distillation multiplies it. It does not, and the shift is within the documented limit of 1 logit on the
shared corrections, so the rule is unchanged.

The window lies mostly above the center while votes scatter, which raises the labels of the scattered
images. The alignment then lowers all votes to keep the finding's level. The guard on uncalibrated votes
limits the result.

The runs had 100 sites, 4,000 kept images and 6,000 added ones with a scatter of 2 or 3 logits. Without
distillation, the kept labels of eight such populations fell by 0.27 to 0.77 logits on average. The worst
was then run for 40 rounds, in which each site mixed its own logits with the teacher's:

| Share of a site's own logits | Largest mean shift | After 40 rounds |
|---|---|---|
| 1 | -0.78 | -0.78 |
| 0.5 | -0.41 | -0.39 |
| 0.25 | -0.26 | -0.13 |
| 0.05 | -0.26 | -0.25 |

Distillation removes the scatter that causes the shift. In every eighth round, no kept label was over 1.5
logits and 0.05 outside its votes. If the images are added in version 2, whose gain is higher, the first
shift is 0.73 for any share. `tests/aggregation/test_added_images.py` checks the limit.
