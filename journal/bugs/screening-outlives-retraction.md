# A screening outlived a retraction

**Found by** a model that tested the teacher.

**How it showed.** A round passed screening while the latest version lacked a finding. A retraction restored that finding, and the round closed without a quorum for it.

**Cause.** The decision depends on the latest version's coverage, but only a change of a site outdated it.

**Fix.** A new version outdates it too.

**Cost.** A round that passed before its predecessor's publication is screened twice.

**Test.** `test_round_is_screened_again_after_a_retraction_has_restored_a_finding` in `tests/admin/test_round_quorum.py`.
