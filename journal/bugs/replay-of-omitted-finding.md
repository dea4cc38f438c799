# A replay differed if a released SDK omitted a finding

**Found by:** a model that tested the teacher, and one that tested the operator's tools.

**How it showed:** One site with the SDK of 0.3.0 abstained on a whole finding. With
`vote_versions[site_index] = 1`, `Aggregator` differed from the cluster on 3,603 of 4,000 cells.

**Cause:** The body omits such a finding, and the node filled it with a row of vote version 2. The
vote digest, and with it the noise, differed from that of an upload with only version 1.

**Fix:** The node fills the row in the vote version of the rows that were sent. It then stores what
a node of 0.3.0 stores, so one override replays both. A body without any row has no version, and is
stored in version 2.

**Cost:** None.

**Test:** `test_replay_follows_a_released_sdk_that_omits_a_finding` in `tests/admin/test_replay.py`.
