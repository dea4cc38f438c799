# A declaration could take effect after its refusal, or after its outage

**Found by** a model that tested the fix for [a slow disk](slow-disk-blocks-restart.md), and then by reading.

**How it showed.** `node declare-lost` exited with 1 and said that it had no effect. A recovery went ahead without
that node 18 s later. No receipt was lost.

**Cause.** The node recorded the declaration first, and checked it afterwards.

**First fix.** A refusal withdrew the nodes that it named. But the peers could read the declaration during the
check, for up to 2 s, and the command's other nodes stayed declared without a word.

**Fix.** Every check precedes the record, and a refused command records none of its nodes. The only error that
leaves a declaration is the one that says "recorded, but not enough".

**The same mistake elsewhere.** Only a member that served again ended a declaration. A diverged node never does,
so it kept its declaration for all later outages. Each node now asks its peers until the outage is over. A
joining node accepted a declaration that no recovery reads, and now refuses it.

**The declared node returned diverged, which [stays open](declared-leader-diverges.md).** It had led etcd, so its log ended with entries that
no other node had. Those look the same as commits whose second holder has returned to a snapshot of its machine,
and the node keeps them for the operator.

**Cost.** A command that names both a silent node and one that answers must be repeated without the latter.

**Tests.** In `tests/metadata/test_recovery_plans.py`, `test_no_peer_sees_a_declaration_before_its_refusal`,
`test_refused_declaration_takes_no_effect_later`, `test_declaration_on_a_diverged_node_ends_with_the_outage` and
`test_joining_node_refuses_a_declaration` failed before the fix. The finder's two scenarios pass with every receipt.
