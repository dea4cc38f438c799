# etcd's leadership alternated between two unfit nodes

**Found by** a model that read the code of the CPU verdict, and confirmed by a test of the decision. It was not seen on real nodes.

**How it showed.** Two nodes with a slow CPU or link passed the leadership to each other on every check, once per second,
if no other node could take it. The fit nodes may have full disks, or not be ready. Each transfer can drop proposals.

**Cause.** The leader preferred a fit node, but otherwise took any.

**Fix.** The target must be fit. The one exception cannot be reversed: a node with a slow link, which serves no site, also
yields to one that has only a slow CPU. Without it, the worst leader would stay. A slow disk is no target, because its
supervisor would pass the leadership on.

**Cost.** None. **Not covered:** a supervisor leaves a slow disk at once, but the other nodes count that disk as slow only after 5 s. If
the fastest disk's node has a slow CPU, the two can alternate for that long.

**Test.** `test_leadership_does_not_alternate_between_unfit_nodes` in `tests/server/test_fitness.py`.
