# Random uploads passed the screening on a small proxy set

**Found by:** a model that tested the teacher.

**How it showed:** On 500 images, 9 of 15 random uploads passed and closed a round without a label.
Shuffled uploads sometimes passed on rare findings too.

**Cause:** The threshold of 0.1 is 4.5 standard deviations only for 2,000 normally distributed
votes.

**Fix:** Each pair's threshold follows from its number of votes and their skewness, between 0.1 and
0.7. Rank correlation was not used, because ranks of a rare finding are mostly the noise on its
negatives. An upload that votes on under an eighth of the sample fails, as it does in the combining
rule.

**Cost:** On a small sample or a rare finding, weak honest models pass less often, and the round
then waits for more sites.

**Test:** `tests/server/test_pairwise_screening.py`.
