# A head lost accuracy on a few hundred proxy images, and overfitted them

**Found by** models that tested and wrote the [earlier fix](few-readable-images-replace-learnt-head.md).

**Symptom.** With 800 of a site's images left, its AUROC fell from 0.928 to 0.889. With 200, the weights
moved by half of their norm in 50 rounds of one teacher.

**Causes.** The learnt head was reduced to the principal components of the remaining images. And each
fit started from the previous one, so the stand-ins only delayed a fit of the few labels' noise.

**Fix.** If most images are unreadable, the projection gets up to one more axis per finding, so it expresses
the teacher's head exactly. Loading a checkpoint that it cannot express rebuilds it. The second cause is open.

**Results.** `journal/experiments/unreadable_proxy_images.py` has 768 synthetic dimensions, a lasting
error of 1 logit per label, and 20 rounds. The figures are mean AUROCs of three seeds. We ran no real images.
The product is the column "Axes alone". The last two columns are the failed designs below, which the script no longer has.

| Teacher | Remaining images | At first | Before | Axes alone | Axes and a kept head | Marginal likelihood |
|---|---|---|---|---|---|---|
| Constant | 200 of 2,000 | 0.788 | 0.793 | 0.793 | 0.788 | 0.799 |
| | 300 | 0.788 | 0.755 | 0.801 | 0.788 | 0.796 |
| | 800 | 0.788 | 0.777 | 0.800 | 0.788 | 0.797 |
| | 1,200 of 20,000 | 0.800 | 0.777 | 0.812 | 0.812 | 0.812 |
| Constant; the images are readable, but their labels withheld | 200 | 0.788 | 0.733 | 0.733 | 0.788 | 0.788 |
| | 300 | 0.788 | 0.721 | 0.721 | 0.788 | 0.788 |
| | 800 | 0.788 | 0.765 | 0.765 | 0.788 | 0.788 |
| | 1,200 of 20,000 | 0.800 | 0.765 | 0.765 | 0.765 | 0.765 |
| Improves slightly | 200 | 0.778 | 0.787 | 0.787 | 0.778 | |
| | 300 | 0.778 | 0.753 | 0.796 | 0.778 | |
| | 800 | 0.778 | 0.777 | 0.798 | 0.798 | |
| Improves from a wrong one | 300 | 0.474 | 0.751 | 0.723 | 0.722 | 0.672 |
| | 800 | 0.474 | 0.777 | 0.777 | 0.777 | 0.742 |
| The same; the other images were never readable | 300 | 0.475 | 0.748 | 0.748 | 0.748 | 0.709 |
| | 800 | 0.469 | 0.777 | 0.777 | 0.777 | 0.755 |
| Any of them | All 2,000 | | 0.788 | 0.788 | 0.788 | 0.788 |

On the test's images, the weights had moved by 11%, 51%, 48% and 24% after 50 rounds on 40, 200, 300 and
600 images.

**What failed.** A *kept head* was committed, and removed again. A checkpoint had each finding's residual
variance from its last fit on many labels. With few labels, only the level moved until that variance had grown
by the share that a new fit would take from the noise. This assumes constant noise. A model that tested it let a
noisy teacher (AUROC 0.55) become accurate (1.000) on 600 of 2,000 labels: the site stayed at 0.641, against 0.936
before the change and 0.935 after its removal.
The fall in noise hid the change of the weights. We did not try a second variance, from the
new fit, because the mechanism risked 0.3 for a gain of at most 0.07.

The last column needs no stored variance: it scales the stand-ins' weight to maximize the
residuals' marginal likelihood. It ended the drift, but a head that has once fitted the noise makes a real
change look like noise, so it stopped following an improving teacher.

**Rejected, not measured.** Fitting only the teacher's changes would miss one that coincides with the loss
of the images, such as a retraction.

**Cost.** A site with all images gets the same heads. With 300 images, a wrong head's axis is unlearnt more
slowly, which cost 0.03 after 20 rounds.

**Open.** If the images are readable but the teacher withholds most labels, 20 rounds cost 0.055, 0.067 and 0.023
in AUROC with 200, 300 and 800 of 2,000 labels, and 0.035 with 1,200 of 20,000. On few readable images the weights
still drift, although the AUROC did not fall.

**Tests.** `tests/learner/test_unreadable_proxy_images.py`, with an expected failure for each open part.
