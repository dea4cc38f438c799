# The `roster` remedy offered less privacy for no gain

**Found by** a model that tested the teacher's reports. The status advised a lower `min_contributors` for
every roster below its quorum, also where the fault budget set that quorum. The finding stayed withheld.

**Cause.** The remedy was a fixed text.

**Fix.** It computes the quorum under the lower setting. Only if the roster reaches that does it offer the
command, with the highest value that works.

**Cost.** None.

**Test.** The first test of `tests/admin/test_gap_remedies.py`.
