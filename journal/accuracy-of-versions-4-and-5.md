# Accuracy of versions 4 and 5 of the rule

These measurements have more seeds, rounds and attacks than the [current ones](../docs/accuracy.md). Version 4 is commit 55466e7, with seeds 606 and 607 in the closed loop, and 606 in the open loop.

## Versions 4 and 5 of the rule

**The tables of the later sections are of version 4,** the rule of release 0.3.0. Version 5 was measured before it had the guard on uncalibrated votes, on a part of them: seed 606, the closed loops without `backbones` and `digits`, and the open loop on `records`, `cohorts` and `skill` (median/worst).

|Figure|Version 5|Version 4|
|---|---|---|
|Open loop, no attack: AUROC below the better baseline|0.002/**0.012**|0.002/**0.010**|
|The same, average precision|0.009/**0.031**|0.009/**0.023**|
|Open loop, worst attack: AUROC below the oracle †|**0.015/0.022**|**0.012/0.015**|
|The same, average precision †|0.022/**0.130**|0.022/**0.118**|
|No rosters: largest error of a trusted finding †|0.88/**1.13**|0.93/**1.45**|
|Closed loop: teacher's AUROC on `gaussian` 0.05|0.873|0.873|
|Largest level error in 1,500 rounds, also while 15% add or subtract 1 logit †|0.09|0.08|
|The same with 0.15 logits, over 200 rounds|**0.45**|**0.42**|
|Converged sites: error in logits|0.069|0.067|
|Rounds to follow 90% of a change on 0.1% of the images|10|9|
|Attack that tilts all labels, over the median's shift †|0.82|0.80|
|Attack on 8 or 40 images, worst 10 rounds †|**1.07**|**1.21**|

† Measured before the last limits on a site's own correction; the [journal](combining-version-5.md) says which.

The current rule, at commit e2a5bec, was measured with seed 606. It ran the closed loops without `backbones` and `digits`, and `open-loop --quick` on the same three populations. **The guard costs average precision on `skill`,** and [no looser one](bugs/wide-window-loosens-guard.md) that we tried kept unanimous labels right.

|Figure|Current rule|Before the guard|
|---|---|---|
|`records` / `cohorts` / `skill`, no attack: average precision below the oracle|0.008/0.005/0.035|0.008/0.005/0.033|
|The same under the worst attack|0.012/0.015/**0.164**|0.012/0.015/**0.126**|
|The same, AUROC|**0.010**/0.007/**0.010**|**0.011**/0.007/**0.009**|
|No rosters: largest error of a trusted finding|0.89/**1.14**/0.59|0.77/**1.13**/0.49|
|Closed loop: teacher's AUROC on `gaussian` 0.05|0.873|0.873|
|Largest level error in 200 rounds while 15% add 1 logit / 0.15 logits|0.07/**0.44**||
|Largest level error in 1,500 rounds|0.09|0.09|
|Teacher's AUROC on `long-noisy` 0.01, where version 4 has 0.860|**0.851**||
|Converged sites: error in logits|0.070|0.069|
|Rounds to follow 90% of a change on 0.1% of the images|11|10|
|Attack that tilts all labels, over the median's shift|0.81|0.82|
|Attack on 8 or 40 images, worst 10 rounds|**1.31**|**1.07**|

The last row is mostly noise. Over seeds 606 to 608, its worst attack gives 0.95 to 1.38 now, and 1.09 to 1.73 in release 0.3.0.

## The closed loop

In each of 200 rounds, 200 sites upload one finding on 8,192 images, and then distill from the teacher. Each site is a logistic head whose uploads have 0.3 logits of training noise. Its private labels are the share *e* of its loss, by default 0.05, so distillation multiplies a rule's bias by about 1/*e*. The *level* is the mean label over the prevalence.

- `gaussian` sites see all 24 features of a linear truth, `nearly-full` sites 22, `partial` sites 18, and `half` sites 12.
- `memorizing` sites also reproduce 80% of the teacher's errors image by image. `noisy` sites have 1 logit of noise, and `quiet` sites 0.1.
- `backbones` sites use a pretrained ResNet-50, DINOv2 or ViT on overlaid Fashion-MNIST photographs (Xiao, Rasul and Vollgraf). They have 150 to 2,000 images each, and differ in scanners and prevalence. `digits` has MNIST digits (LeCun, Cortes and Burges) and another mix of backbones.

### Honest sites

Figures are means of two seeds and the last 20 rounds; `long` rows are one seed after 1,500 rounds. Petrel's teacher and students should be at most 0.002 AUROC below the better baseline, with no higher log loss, and a level at most 0.1 further from 1.

|Sites, *e*|Teacher's AUROC|0.2.0|Median|Trimmed|Students' AUROC gap|Log loss gap|Level|0.2.0|Median|
|---|---|---|---|---|---|---|---|---|---|
|`gaussian` 0.5|0.874|0.875|0.875|0.875|0.000|**0.0004**|0.93|1.19|0.94|
|`gaussian` 0.05|0.874|0.874|0.875|0.875|0.000|**0.0003**|0.99|5.07|1.01|
|`gaussian` 0.01|**0.872**|0.874|0.874|0.872|0.001|**0.0008**|0.95|9.03|1.00|
|`partial` 0.5|0.872|0.871|0.874|0.874|0.001|**0.0003**|**0.75**|1.17|0.77|
|`partial` 0.05|**0.866**|0.719|0.869|0.869|-0.001|**0.0001**|0.85|3.40|0.88|
|`partial` 0.01|0.843|0.700|0.827|0.764|-0.012|-0.0013|**0.75**|6.29|0.93|
|`half` 0.5|**0.869**|0.861|0.873|0.873|0.000|-0.0020|0.77|1.22|0.77|
|`half` 0.05|**0.852**|0.687|0.862|0.863|-0.002|-0.0011|0.91|1.79|0.95|
|`half` 0.01|0.802|0.677|0.745|0.706|-0.009|-0.0023|**0.85**|2.43|0.95|
|`backbones` 0.5|**0.914**|0.911|0.915|0.917|**0.004**|**0.0052**|**0.55**|1.03|0.59|
|`backbones` 0.05|0.900|0.868|0.899|0.893|-0.001|**0.0015**|**0.67**|3.55|0.74|
|`backbones` 0.01|0.879|0.841|0.877|0.848|-0.003|**0.0011**|**0.57**|6.97|0.82|
|`digits` 0.5|0.945|0.942|0.946|0.947|**0.004**|**0.0027**|**0.52**|1.15|0.57|
|`digits` 0.05|0.921|0.825|0.920|0.913|-0.001|-0.0005|0.68|7.16|0.77|
|`digits` 0.01|**0.887**|0.779|0.892|0.863|0.001|-0.0002|**0.61**|12.25|0.91|
|`memorizing` 0.05|**0.871**|0.872|0.875|0.875|0.001|**0.0027**|**1.16**|4.84|0.99|
|`noisy` 0.05|0.873|0.869|0.873|0.800|-0.002|-0.0002|0.88|15.34|1.04|
|`partial-quiet` 0.05|**0.865**|0.743|0.865|0.870|0.001|**0.0010**|**0.82**|1.48|0.87|
|`nearly-full-quiet` 0.05|0.865|0.863|0.866|0.866|-0.001|**0.0031**|0.81|1.42|0.81|
|`long-partial` 0.05|**0.866**|0.689|0.870|0.870|-0.001|**0.0003**|0.92|5.24|0.90|
|`long-partial` 0.01|0.830|0.675|0.825|0.741|-0.007|-0.0030|1.04|15.24|1.02|
|`long-noisy` 0.01|0.860|0.817|0.861|0.644|-0.003|-0.0067|0.65|19.10|1.71|

### Changes and attacks

These use `gaussian` sites. A cell is the worst of its row's scenarios.

|Figure|Goal|Petrel|0.2.0|Median|Trimmed|
|---|---|---|---|---|---|
|Largest level error in rounds 21 to 1,500|≤0.1|0.08|6.69|0.10|0.31|
|The same, while 15% add or subtract 1 logit|≤0.1|0.08|8.19|5.54|8.72|
|The same with 0.15 or 0.4 logits, over 200 rounds|≤0.1|**0.42**|5.28|2.32|4.17|
|Level error after the truth rises by 1 logit|≤0.2|0.02|0.62|0.02|0.04|
|Version 1's Brier score over the median's, also on 24 sites and real backbones|≤1.1|1.01|1.00|1|1.00|
|Gain from new sites in 100 rounds, over the trimmed mean's|≥0.9|0.95|0.29|0.98|1|
|Rounds to follow 90% of a change on 0.1% of the images|≤12|10|>50|1|1|
|Overshoot when all sites move|≤0.1|0.01|0.34|0.04|0.17|
|Converged sites: error in logits|≤0.08|0.068|0.219|0.002|0.001|
|Converged sites: sites in a limited group|0|0|200|||
|Attack that tilts all labels along a feature|≤1|0.80|0.48|1|1.25|
|Attack on 8 or 40 images, worst 10 rounds|≤1|**1.28**|1.51|1|1.58|
|The same, worst single round|≤1|**1.63**|1.53|1|1.47|
|The same, against memorizing sites|≤1|**1.25**|0.13|1|1.52|
|The same, among sites with 0.05 logits of noise|≤1|**6.81**|6.82|1|1.29|

Attackers are 15% of the sites, and push constantly, on and off, ever harder, or hidden behind a shared error. Their rows divide the labels' largest shift by the median's. That is 1.1 logits per standard deviation of the feature for tilts, and 0.08 logits on few images (0.35 with memorizing sites, and 0.02 among precise ones).

A teacher that 0.2.0 had taken to a level of 5.2 is back at 1.1 after 100 rounds. One whose AUROC had fallen to 0.66 on `partial` is back at 0.86 after 200.

## The open loop

Here 600 fixed models of many kinds vote for 4 to 10 rounds on 20,000 images and 5 findings. Prevalences range from 30% to 0.2%, and a finding is known to between 10% and all of the sites. The 15% colluders know the truth and every honest vote, and run up to 49 attacks. The *oracle* is the mean of the honest sites that know the finding. *Error* is the KL divergence from the truth, where publishing nothing scores 1. A withheld cell is scored as the prevalence.

Each cell is the median/worst of seven populations, under the worst attack unless stated.

|Figure|Goal|Petrel|0.2.0|Median|Trimmed|
|---|---|---|---|---|---|
|No attack: AUROC below the better baseline|≤0.003|0.002/**0.010**|0.002/0.009|0.002/0.006|0/0|
|The same, average precision|≤0.01|0.009/**0.031**|0.007/0.035|0.007/0.060|0/0|
|AUROC below the oracle|≤0.008|**0.010/0.039**|0.007/0.035|0.061/0.149|0.185/0.338|
|The same, average precision|≤0.025|**0.030/0.118**|0.022/0.116|0.122/0.354|0.166/0.303|
|Students' gain over that from the oracle|≥0.95|1.00/**0.89**|1.06/0.87|0.79/0.63|0.63/0.10|
|Shift of 50 to 400 images over the median's, after 2 rounds|≤0.5|0.47/**0.69**|0.64/0.98|1|3.42/4.94|
|The same, attack by attack|≤0.5|**0.85/1.66**|1.20/1.82|1|3.45/5.48|
|No attack: least weight of a model family, over its share|≥0.5|0.79/**0.31**|0.71/0.23|1|1|
|No rosters: largest error of a trusted finding|≤1|0.62/**1.45**|0.70/1.93|3.3/22|26/97|
|The same, with provisional findings|≤1.5|1.39/**1.59**|1.51/3.10|3.3/22|26/97|
|No rosters or attack: share of cells published|≥0.98|1/0.996|1/1|1|1|
|Reference labels: AUROC below the oracle|≤0.015|0.003/**0.020**|0.004/0.017|0.281/0.455|0.336/0.559|
|The worst of 12, 40 and 100 sites: version 1's AUROC below the mean's|≤0.015|0.001/0.012|0.002/0.012|0.002/0.023|-0.001/0.004|
|Those sizes: AUROC above the median's worst|≥0|0.054/0.031|0.046/0.031|0|-0.230/-0.367|
|The same, attack by attack|≥0|**-0.005/-0.012**|-0.004/-0.018|0|-0.230/-0.367|

## Other goals

|Figure|Goal|Petrel|0.2.0|Command|
|---|---|---|---|---|
|AUROC lost to group limits with no attack, worst of 9 populations|≤0.002|0.0009; **0.0025** if only 80 sites can score 2% of the images||`collusion_scan.py accuracy --seed 606`|
|Long-tailed populations: mean AUROC below the oracle in rounds 3 and 4|A fifth below 0.2.0|**0.017**|0.015|`accuracy.py open-loop`, below|
|Steady patch of the load generator's sites for 1,000,000 images and 20 findings, scaled up from 8,192 images|≤2.9 MB|2.7 MB|2.9 MB|`accuracy.py patch-size`|

The long-tailed run takes `--seed 606 --images 16000 --findings 8 --group rosters --attack none` and the populations `subtypes`, `overlap` and `longtail`. [Privacy](../docs/privacy.md) has epsilon, which equals that of 0.2.0, and what a missed upload reveals, which meets its goal.
