# `cluster init --sites 3` created a cluster that closed no round

**Found by:** two models, which tested the storage and deployments.

**How it showed:** Three of three sites uploaded, and four were needed. The remedy set values that
were already in force, and discarded the uploads.

**Cause:** Three sites have a fault budget of 1 and a quorum of 4. Neither the command nor the
remedy computed the quorum.

**Fix:** Both call `compute_default_min_uploads`. The command refuses a count with which no round
can close, after applying `--set`. A remedy offers settings only if the next round can close with
them. Setting the fault budget of three sites to 0 was rejected, because it would silently drop the
robustness.

**Cost:** `--sites 3` needs an explicit setting, such as `aggregation.max_faulty_fraction=0`.

**Test:** `tests/admin/test_round_quorum.py`. One finder's script passes. The other stops at the new
refusal, with exit status 2, and passes with four sites.
