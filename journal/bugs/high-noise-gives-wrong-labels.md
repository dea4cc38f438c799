# A token could raise the noise until a small network's trusted labels were wrong

**Found by** a model that tested the teacher.

**How it showed.** With the settings of `--sites 12` and no attack, 8% of version 1's cells had a trusted
label over 3 logits from every vote at `noise_sigma_logits` 32, 49% at 256, and 18% at
`clip_radius_logits` 0.1. With 20 sites, those were 1%, 44% and 17%. Each is one run of `Aggregator` on
3,000 cells. A real cluster accepted the change from a token alone.

**Cause.** A fault budget under 4 omitted the support test at any noise, so [the earlier
fix](noise-disables-support-test.md) missed small networks. The guard of the settings considered
only privacy.

**Fix.** More noise than the default always has the support test. Every change of the noise or the
clipping radius needs the cluster key, because the test covers only a cell's first trusted label.

**Cost.** A small network with that much noise gets few new trusted labels. An operator without the key
can no longer raise the noise, but can pause the rounds.

**Tests.** `tests/aggregation/test_high_noise.py`, and cases of `test_token_alone_cannot_isolate_a_site`
and `test_weakening_a_setting_needs_the_key_even_before_the_first_upload`. Two tests that needed any
setting which a token may change now use another.
