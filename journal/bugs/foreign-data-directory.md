# One disk of another cluster erased the healthy majority

**Found by** a model that tested the core.

**Symptom.** After a power cut, one of three nodes started with the data directory of an earlier one-node
pilot. Both healthy nodes deleted their etcd data.

**Cause.** Nothing named a data directory's cluster until its member served. The recovery ranked the
foreign log highest, that log elected itself, and its barrier let the others discard their data.

**Fix.** The member directory has a marker with the cluster's ID, and a node with another ID exits before
it answers any recovery. A directory of an earlier release has no marker, so the node searches etcd's
database for the ID once. We rejected comparing etcd's cluster IDs by majority, because two nodes have none.

The first version checked only when the supervisor began to run. A model that tested it saw the foreign
node list reach the healthy nodes before that, so the check now precedes the peer port.

**Cost.** One empty file, and one read of the database at the first start after the upgrade.

**Test.** `faults/test_foreign_data_directory.py`.
The finder's script passes.
