# An acceptance between an upload and the upgrade withholds labels

**Found by** a model that tested the server's fixes. It is open. After a sixfold growth, 55 sites uploaded
to 0.3.0 on the old set and accepted the new one, and the node was upgraded. That round's version had none
of a finding's 1,000 labels.

**Cause.** 0.3.0 did not record which set an upload scored. `record_scored_sets` takes the set that the
site has accepted at the migration, so screening expects votes on the larger set.

**Untried.** The encrypted receipt names the set of the body, which the migration could read.

**Test.** The last case in `tests/upgrade/test_proxy_set_upgrade.py` is expected to fail.
