# A scan's mapped selections exceeded their memory budget

**Found by** a model that read the code of the scan, and confirmed by a test that counts the retained bytes.

**How it showed.** With 80 shards per node, and one finding of ten whose selections are half as long, a node retained 21.2 MB
against a budget of 16 MB. A national node has nine shards, never merges, and was not affected.

**Cause.** A worker returns the selections of many findings in one mapping, which is freed with its last view. Each finding
merged its parts when they were large, so the one that merged least often kept every other's old votes.

**Fix.** When one finding merges, all do. The same case now retains 11.6 MB. A mapping per finding would need a descriptor
for each finding and shard, and copying the votes is what the mappings replaced.

**Cost.** Findings with short selections are copied as often as the others. The result does not depend on the grouping.

**Not covered.** The budget counts a node's own shards. Below its limit of two merged selections per finding, a node that has
taken over a lost region's shards holds up to two thirds more.

**Test.** `test_finding_with_short_selections_retains_no_votes_of_merged_ones` in `tests/server/test_first_release_scan.py`.
