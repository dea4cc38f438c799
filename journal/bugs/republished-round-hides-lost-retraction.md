# A round that was published before the acknowledgement hid its lost retraction

A model that tested the operator's tools found it on c6d2df86.

**How it showed.** A copy had a round with receipts, and the lost history published and retracted that round. After the rollback, the cluster published it again, before the acknowledgement. The lost retraction paused nothing, and the next version built on the retracted uploads.

**Cause.** The lost range begins at the [reused number](acknowledgement-omits-reused-numbers.md), and only versions before that range were compared with the retractions. The [kept rounds](kept-round-repeats-retracted-version.md) included only unpublished ones. With a manifest as the evidence, the bug was older than that commit.

**Fix.** The acknowledgement also records the cluster's own versions in the lost range as published kept rounds. The model that fixed it found that a second rollback lost the retraction of such a version for the same reason, so those records are compared with later retractions too.

**Rejected, without a measurement.** Matching the retraction with the cluster's versions by number. The histories can give one round different numbers, as after unconfirmed evidence.

**Cost.** One more listing of the manifests for each acknowledgement. A manifest does not name the rounds that it retracts, so the pause can be needless.

**Limit.** One transaction records the first 16 rounds after the last common version. If more were published before the acknowledgement, and a second rollback loses both the retraction of only later ones and all versions since the acknowledgement, that retraction is not reported.

**Still open.** A model that tested this fix showed two cases on a real node, twice each. Neither has a fix or a test.

- The limit above, with 17 versions and a restore. The code before c6d2df86 reported that retraction, so it is a regression. Both commits stay, because the bugs that they fixed need only one rollback. The constant's stated reason is wrong too: the nodes let etcd accept 1,024 operations, not 128. Recording only the cluster's last own version in the lost range might remove the limit.
- An operator overrides a needless report of version 2, later retracts that version, and loses the retraction in a restore. It is not reported, because a declined record does not name its lost history. The earlier code missed it too.

**Tests.** `test_lost_retraction_covers_a_round_published_before_the_acknowledgement` and `test_second_rollback_reports_the_lost_retraction_of_a_reused_number` in `tests/admin/test_late_evidence.py`. All three cases failed without the fix.
