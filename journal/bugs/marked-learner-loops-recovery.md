# Recoveries kept selecting a learner that was not promoted

**Found by** a model that tested [the fix of the rejoin's loss](rejoin-shrinks-quorum.md), which caused it. No release had it.

**Symptom.** On four nodes, two followers restarted between a learner's mark and its promotion. All four nodes then ran with intact disks, and none served in 150 s.

**Cause.** On an even N, a recovery keeps the two highest logs. Those were the leader's and the learner's, so every plan had only two of the three votes.

**Wrong guess.** The fix's author had noted this state, and took it for too rare to matter. But the uncommitted promotion is itself the entry that only those two logs have. The model checked progress only with equal logs.

**Fix.** The marker says that the member may be a learner, until its first commit as a voter. A recovery counts that as a failed start, and then keeps only the highest log. That is safe, because the rejoin has not changed the quorum size. The marker's new field is optional.

**What remains.** If the learner's log is higher than every voter's, each recovery still selects it, because it may be a promoted member that alone holds a commit. That needs an outage at the promotion, and a leader whose last entry is unsynced or whose disk is faulty. Stopping the learner's node and declaring it lost ends the outage. This has not been reproduced.

**Tests.** `test_recovery_omits_a_learner_that_shares_the_highest_log` in `tests/metadata/test_interrupted_rejoins.py`. `tests/metadata/test_rejoin_model.py` now also requires an election when only the leader and the learners have the last entry, and marks the remaining case as expected to fail.
