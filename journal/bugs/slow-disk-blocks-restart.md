# One slow disk kept another node from restarting

**Found by** a model that tested the fix for [a failed disk](failed-disk-blocks-recovery.md).

**How it showed.** Each sync of one node took 2.5 s, and a second node restarted. No node served until the
disk was fast again. `node declare-lost` for the slow node exited with 0 and changed nothing, as it did for
any node that answered, such as one with a blocked etcd port.

**Cause.** The restart's barrier needs the slow disk, and had a timeout of 2 s. The two running members kept
electing a leader, so no recovery began. A declaration is discarded for a node that answers with its log, and
the command reported that only if the node's member could not start.

**Fix.** From its third attempt, a restart waits 10 s for each request. etcd itself gives up after 7 s, so a
node whose last three syncs each took over 3 s counts as silent, and can be declared lost. `declare-lost`
fails for a node that answers with its data, and on a node whose own disk has failed, and names the remedy.

**Second fix.** The same model found that a refused declaration stayed recorded on a node whose member ran,
and took effect once the declared node fell silent. A refusal now withdraws it. With syncs of 4 s, the slow
member can also still give one node a leader, which then refuses a declaration. Both needed further fixes:
[the refused declaration](refused-declaration-takes-effect.md) and [the leader](slow-voter-refuses-declaration.md).

**Cost.** One more peer method. After two failed barriers, a peer that stops answering can delay a restart
by 10 s. With a disk of over 3 s, a recovery waits for a declaration, where it sometimes succeeded by chance.

**Tests.** `test_node_restarts_while_another_disk_is_slow` and the case `12s` of the test before it in
`tests/faults/test_failed_disks.py`, and the tests of refused declarations in `tests/metadata/test_recovery_plans.py`.
