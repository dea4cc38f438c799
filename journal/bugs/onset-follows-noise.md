# After a sudden change, the status offered to retract healthy versions

**Found by** a model that tested the teacher. All models degraded in round 31, and the status offered
`teacher retract 9`.

**Cause.** The search for the start of a falling score followed the AUROC's noise back to its best value.

**Fix.** It estimates the noise from the versions before the first knee, if there are over ten. It ignores
earlier rises within that noise, and starts at a single step that exceeds it. An estimate from all
versions was tried first, and dated gradual changes after a short history too late.

**Cost.** The start of a gradual change can stay if it lies within the noise.

**Test.** `test_noise_of_the_score_does_not_predate_a_sudden_fall` in `tests/history/test_onsets.py`.
