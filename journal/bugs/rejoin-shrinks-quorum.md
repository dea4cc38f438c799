# An unfinished rejoin and one faulty disk lost receipts

**Found by** a model that tested recoveries. The second and third causes were found while the fix was modelled.

**Symptom.** On four nodes, one node was rejoining, one lagged, and one disk was old. After a power cut, six receipts and a published version were gone, and the version was published again with other labels. `petrel status` exited with 0.

**Cause.** A recovery assumed that every node without a log is one of the f faulty disks. But a node also discards an intact log: after an absence, a stall, or a change of the nodes that it missed. That broke the assumption in three places.

1. A replacement removed the old voter first. On an even N, etcd's quorum was then one smaller than the set that a recovery starts, so two members without a commit could elect a leader. Both earlier models fixed the quorum size.
2. A promoted member's log counted in recoveries only from its first barrier on. If its node died before that, three nodes lost the commits that it had acknowledged together with one disk that was later restored.
3. While a node was being removed from an even N, etcd could already have the smaller quorum. If that node was absent, or had discarded its log, the recovery started the larger quorum of the others.

**Fix.**

1. A replacement never changes the quorum size. An odd N removes and then adds, as before. An even N detaches the old voter from its address, promotes the new one, and then removes the old one. If the node dies before that removal, the next replacement or change of the nodes does it.
2. A learner marks its log as a voter's before it asks for its promotion, as an added node already did.
3. Without the pending node's log, a recovery on an even N goes ahead only if the two highest logs are equal, a quorum of witnesses reports, or the operator declares that node lost.

**Options not taken.** Keeping the old voter on an odd N makes the quorum larger than the started set. Reading the voter count from the highest log is unsafe, because each member counts by its own log. Always waiting for a pending node without a log would block the recoveries of idle clusters, whose logs are equal.

**Wrong guess.** The first model let an intact node vote under any ID that it had ever had, and reported losses in removals that cannot happen. Only an old disk brings an earlier ID back.

**Cost.**

- On an even N, a rejoin counts as a failed node while it lasts. Four nodes then tolerate no further failure.
- A log that is marked but not promoted [has no vote](marked-learner-loops-recovery.md), which a recovery must allow for.
- A cluster that is upgraded in the middle of a rejoin keeps the smaller quorum until that rejoin ends.

**The reproductions.** Both needed receipts from two running nodes of four, which etcd now refuses, so they ended in their set-up. Copies that take one receipt first, and then check every receipt that they got, pass with the same faults. The earlier release lost receipts on three real members through the second cause.

**Tests.** `tests/metadata/test_rejoin_model.py` runs the real rules on three to six nodes, with rejoins and changes of the nodes. All its 11 scenarios failed with the earlier rules, and it has each cause as a seeded defect. The first two tests of `tests/metadata/test_interrupted_rejoins.py` use real members. The two models of the requests now require a constant quorum size.
