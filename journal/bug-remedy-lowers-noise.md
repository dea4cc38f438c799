# After one departure, the remedy lowered the noise needlessly

**Found by** a model that tested the teacher. With 29 of 30 sites left, the offered settings took
epsilon from 5.8 to 25.7. Lowering only `min_contributors` to 29 gave full coverage at 5.9.

**Cause.** The remedy always offered all settings of a new small network.

**Fix.** If the sites are at least 80% of `min_contributors`, it first tries lowering only that, to their
number. A smaller network still gets less noise too. The share was chosen, and not measured.

**Cost.** Every site must then upload.

**Test.** `tests/admin/test_shortfall_remedy.py`.
