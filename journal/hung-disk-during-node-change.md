# A disk that hangs while its node joins or is replaced

A model that read the supervisor suspected that such a node blocks the others for good, because it owns the
replacement record. It does not. After 15 s it [declines status requests](bugs/failed-disk-blocks-recovery.md), and
any other node then takes the record over, as from a dead node.

We froze the file system of a real node as soon as it logged a step, and then restarted a healthy node. Each case
ran once, and kept every receipt.

| Nodes | The disk hangs in | The healthy node | All healthy nodes are ready |
|---|---|---|---|
| 3 and a new one | The learner's start | Is erased | After 17 s |
| 5 and a new one | The promotion | Is erased | After 3 s |
| 5 | A replacement | Is erased | After 17 s |
| 3 and a new one | The promotion | Restarts | 2 s after `node declare-lost` |
| 3 | A replacement | Restarts | 3 s after `node declare-lost` |

In the last two cases the restart takes the quorum, so a recovery needs every voter or a declaration. `/readyz`
named the hung node and the command.

`test_disk_that_hangs_in_a_replacement_blocks_no_other_replacement` in `tests/faults/test_failed_disks.py` has the
third case.
