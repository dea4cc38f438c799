# An exclusion beside broken links stopped a serving cluster

**Found by** a model that tested [the fix that lets any witness begin an exclusion](dead-node-never-absent.md), which caused it. No release had it.

**Symptom.** One node of five was dead, and the links 0-3 and 1-2 were broken. The cluster served until the exclusion, and then not until the links were repaired.

**Cause.** The coordinator only had to reach a quorum itself. But a restarted member serves only after f others have confirmed its data, and nodes 1 and 2 each reached only the coordinator.

**Fix.** Each status names the node's silent peers. An exclusion begins only if some witnesses each reach a quorum among themselves.

**Cost.** With such links, the dead node does not become absent until one is repaired. A link that breaks in the last 10 s before an exclusion may not be known yet.

**Test.** `test_exclusion_needs_a_quorum_of_witnesses_that_reach_each_other` in `tests/metadata/test_exclusion_rules.py`.
