# An acceptance between an upload and the upgrade withheld labels

**Found by** a model that tested the server's fixes. After a sixfold growth, 55 sites uploaded
to 0.3.0 on the old set and accepted the new one, and the node was upgraded. That round's version had none
of a finding's 1,000 labels.

**Cause.** 0.3.0 did not record which set an upload scored. `record_scored_sets` takes the set that the
site has accepted at the migration, so screening expects votes on the larger set.

**Fix.** The migration takes the share of the smallest set up to the accepted one. In 0.3.0, the accepted
set's number only rose, so the scored set is among those.

**Rejected, by reading.** The receipt names the set of the body, but the SDK of 0.3.0 converts its scores
to the round's set first, so that is the larger set too.

**Cost.** In the rounds that are unpublished at the upgrade, a site that scored the larger set can pass
screening with votes on fewer than an eighth of its images.

**Test.** The last case in `tests/upgrade/test_proxy_set_upgrade.py`.
