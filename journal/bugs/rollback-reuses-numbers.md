# A rolled-back cluster signed its numbers twice

**Found by** a model that checked the promises. See [high-water marks](../high-water-marks.md) for the
earlier work.

**Symptom.** After all data directories returned to copies, the cluster served older versions, accepted
revoked tokens and published used version numbers, until a site presented a newer manifest.

**Cause.** The nodes agreed with each other, and nothing else told them that their data was old.

**Fix.** Nodes [recognize copies](old-disks-start-a-branch.md), and a quorum of copies does not recover
until an operator declares those nodes lost. That recovery is marked in the history that every node
stores. Each node turns the mark into a fork before it serves, so nothing is published until the
acknowledgement has moved the numbers on.

We considered recording the fork without waiting for a declaration. The nodes would then serve old
versions and accept revoked tokens, although the newer directories may still exist.

**What remains.** Snapshots of whole machines cannot be recognized. Such nodes have every byte, and the clock, of
nodes that lost their power at the time of the snapshot, and those must continue without an operator.
After the declaration, the round that
was open in the copy keeps its number if it gets a receipt before the acknowledgement.

**Cost.** A rollback needs one more command. `history.json` has a new field, which 0.3.0 cannot read.

**Test.** `faults/test_copied_data_directories.py`, on one and three nodes, for copied files and for a
volume snapshot.
The finder's scenario now stops, because no node serves. In a copy that declares the nodes lost and
acknowledges the fork, none of 15 version numbers had two manifests. Its checker could not run, since
its final read visits every skipped round.
