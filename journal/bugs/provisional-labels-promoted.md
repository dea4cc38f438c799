# Faulty sites' provisional labels became trusted unchanged

## How it showed

A model that tested the teacher on a real cluster found it. Thirty faulty sites of 200 scored a finding first, in reverse. When 82 honest sites took over, 3,989 of 4,000 inverted labels became trusted in the next version.

## Cause

A cell between its quorum and 2b + 24 votes gets no new first release; a support test promotes its old center. The test's radius was three window widths, and the window grows with the distance between the centers and the votes. So wrong centers widened their own test to 12 logits.

## Fix

The statistics store `support_width`, which follows only the votes' deviation. A retest's radius is also at most 18 codes (1.3 logits), because a center that approaches the votes is promoted as soon as it enters the radius, and three widths of scattered votes are still many logits. The property test showed the same for a first test, which passed a label of 0.3 for honest votes above 0.96, so its radius is at most 49 codes. With 35, a model that reviewed the change found 13% of scattered honest positives withheld. It also found that 18 codes kept 42% of a small honest roster's labels provisional, so a retest's radius grows to one width and 10 codes once the sample's centers are at rest. On a roster of 30, 28 votes must be within it, so votes that scatter by 1.2 logits still took over 12 rounds to reach a coverage of 95%. The radius at rest is now also at least three widths minus 18 codes, which takes 6 rounds, as in release 0.3.0.

## Failed and rejected attempts

A new first release when a cell first reaches its quorum would be faster. It needs a state bit, and faulty sites could use up that one release by completing the quorum early, so the stricter retest would be needed anyway. It was not built.

## Cost

Such cells stay provisional until they have reached the votes. With a scatter of 2 logits, a roster of 30 has a coverage of 86% after 12 rounds, and one of 40 has 96% after 6. That is an expected failure. The test needs b + 19 votes, so the smaller roster needs a radius of about 6 logits, which would promote the wrong labels of this entry. The statistics have format 3, and the rule has version 5. The radius comes from the sample alone, and one vote still changes the support by at most 1, so the privacy loss is the same.

## Test

`test_provisional_labels_of_faulty_sites_are_trusted_only_once_they_reach_the_honest_votes` in `tests/aggregation/test_raw_predictions.py` fails on release 0.3.0.
