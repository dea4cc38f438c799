# Recoveries kept selecting a learner that was not promoted

**Found by** a model that tested [the fix of the rejoin's loss](rejoin-shrinks-quorum.md), which caused it. No release had it.

**Symptom.** On four nodes, two followers restarted between a learner's mark and its promotion. All four nodes then ran with intact disks, and none served in 150 s.

**Cause.** On an even N, a recovery keeps the two highest logs. Those were the leader's and the learner's, so every plan had only two of the three votes.

**Wrong guess.** The fix's author had noted this state, and took it for too rare to matter. But the uncommitted promotion is itself the entry that only those two logs have. The model checked progress only with equal logs.

**Fix.** The marker says that the member may be a learner, until its first commit as a voter. A recovery counts that as a failed start, and then keeps only the highest log. That is safe, because the rejoin has not changed the quorum size. The marker's new field is optional.

**What remains.** If the learner's log is higher than every voter's, each recovery still selects it, because it may be a promoted member that alone holds a commit. That needs an outage at the promotion, and a leader whose last entry is unsynced or whose disk is faulty. Stopping the learner's node and declaring it lost ends the outage. This has not been reproduced.

**A failed attempt.** Omitting a learner's log after its first failed start elects a leader in that state, but the model then finds a lost commit in 10 of its 11 scenarios: a promoted member can fail to start for another reason. Searching the logs for the promotion's entry was not built. It would settle the case in which no voter has that entry, but not the one in which a voter has it and the learner has later entries.

**A declaration that adds no vote.** If the rejoining node and a second one both had empty disks, declaring only the first lost completed the count of votes, although its voter was detached. Recoveries then repeated without a message. After two failed starts, a declared node no longer counts while another empty node is undeclared, and the status names that one. On four real members, the message, the second declaration and the recovery took 137 s with the default backoff, so `tests/metadata/test_outage_reasons.py` tests only the rule.

**Tests.** `test_recovery_omits_a_learner_that_shares_the_highest_log` in `tests/metadata/test_interrupted_rejoins.py`. `tests/metadata/test_rejoin_model.py` now also requires an election when only the leader and the learners have the last entry, and marks the remaining case as expected to fail.
