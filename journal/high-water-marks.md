# What may never go backwards

Partly superseded by [the recovery path](recovery-path.md).

## Problem

Rollback, restore and key rotation each passed their own tests. Combined on commit 2249c7a, they gave
wrong answers:

| Steps | Result |
|---|---|
| Copy the disks, rotate, roll back, acknowledge | The leaked key signed again, and `status` exited 0 |
| Restore one backup twice | Versions 2001 to 2003 were each signed twice, and 18 site-rounds had two receipts |
| Roll back, and rotate before any site calls | The sites' evidence was rejected, and numbers were reused |
| Restore a backup from before the first key record | Ready nodes answered 500 |

The cause was the same each time: every path had its own idea of what the lost history could have
used. `metadata/high_water_marks.py` now has one, and a table of the witnesses. The choices below
were reasoned and tested; none is on a timed path.

## Numbers

| Option | Assessment |
|---|---|
| The estimate, rounded up to the next thousand but one (2249c7a) | Two restores of one backup round to the same number |
| A list of recoveries in the cluster directory | Exact, and kept for the privacy loss. But the manual tells operators to copy that directory, and two copies share no list |
| A random jump | A collision is unlikely, but the second restore is lower than the first half of the time, and sites refuse lower versions |
| The backup's numbers, plus its age in seconds | Orders the restores of one backup. A restore of an older backup then overtakes a later restore of a newer one |
| **The seconds since 2025, or past every witness if that is higher** | Chosen. It orders all recoveries of all copies by the clock alone. The price is version numbers of eight digits |

Ten numbers per second would bound even the fastest cluster, but exhaust 31 bits in seven years. At
one per second the clock is no bound for rounds shorter than about 2 s, and there the list decides.
When the estimate passes the clock, we add the old gap of 1,000.

An acknowledged fork used to continue directly after the presented version, and a site with a higher
one stopped publication again. It now jumps like a restore, so the later site only raises the privacy
loss.

## Keys

`secrets.toml` survives a rollback of the data directories, but a key in it that etcd lacks was also
the normal state of an interrupted rotation.

| Option | Assessment |
|---|---|
| Mark the key as active in the file after the commit | Nodes on other machines get their file before the commit, and would need a second copy |
| Store the endorsement in the file, so that nodes resume by themselves | It names a first round, which is unknown until the commit |
| Treat every unknown key as a rollback | One restart during a rotation would stop the cluster |
| **Announce the key in etcd before any file has it** | Chosen. An unannounced key is then proof, at the start of any one node that has it |

Two gaps remained: disks copied between the announcement and the commit, and virtual machines whose
node directories go back too. In both, a site holds the authority's endorsement of the lost key, and
presents it. A node has no copy of that authority's certificate, so the site sends it, and the node
checks that it signed the node's own.

Until the acknowledgement the cluster refuses uploads, because it would encrypt them under a secret
that may have leaked. Rounds with such uploads are abandoned, as in a restore.

A retraction repeats the latest round's number, and so was signed by that round's key. After a
restore, that key may be one that sites know as retired. The newest key now signs it, which the SDK of
0.2.0 cannot verify; it recovers with the next version.

## Evidence from a retired key

A thief with the old key can forge it, so it must neither stop publication nor raise the privacy
loss. Ignoring it hid real forks. It now raises an alert, and version numbers skip at once, which
costs nothing if the evidence is forged. Round numbers do not skip, because that would let the thief
trigger scheduled departures.

## The privacy loss of unseen versions

A review found by reading that a restore charged the lost versions at the backup's settings. The cause
was wider: the estimate assumed that nothing had spent privacy faster than the surviving settings allow.
`tests/admin/test_lost_privacy.py` has a case for each way to do so: less noise for one round, closes
before the window, repeated first releases, an open round with older settings, and an earlier restore
from a backup with less noise. Two more were in the acknowledgement of a fork. With a period of 0 it
assumed no version after the presented one, and a declared fork counted only from the latest version,
even if that was published after the rollback.

| Option | Assessment |
|---|---|
| Charge the least noise that any setting allows | That is a rho of 524,288 for each version, against 1/32 by default, so one restore would end every guarantee |
| A floor that is fixed when the cluster is created | Sound, but a growing or shrinking network could never change its noise again |
| Ask the operator | Nobody remembers during a disaster, and the default would stay wrong. It is kept as `--lost-setting` |
| **Record each such change in the cluster directory, before its request is signed** | Chosen. These changes need the key in that directory, and so does a restore |

A close before the window needed only a token, and so could leave no record. It now needs the key, like
the shorter period that it amounts to. The client's first proof is for a challenge that no cluster has, so
the cluster's refusal says that the request is valid and needs the key, and only then is it recorded.

The bound is not tight: one round with less noise prices every lost round at that noise. What remains is a
restore from a copy of the directory that lacks the record, and a program that signs its own proofs. Sites'
manifests and the operator are then the only witnesses.

## What stays

Between a rollback of all disks and the first witness, the cluster reuses numbers: a round that was
closed in the copy is published within a second of the start. No rule among the nodes can see this.
`acknowledge-fork --declare` lets an operator be the witness.

## The sequence test

`tests/faults/test_recovery_sequences.py` shuffles two each of rollback, restore, rotation, retraction
and node change, under eight SDK sites. The fault suite's main checker assumes one history with
consecutive numbers in most of its checks, so we generalized the year test's checker instead, and
wrote 18 defects into a real record to test it.

Designing the sequences found that a rollback left the cluster directory with the lost history's
nodes, so that the next `node add` failed and a returned node got no keys. Running them found that a
starting node of a restored cluster called itself stale until it had read its records.

Further seeds found that a round which opened before the detection kept its reused number, although
it had no receipt yet, so that all eight sites got a second receipt under it. The transaction that
records the fork now abandons such a round. `acknowledge-fork` failed if a site presented a version while
it ran; it now assesses the fork again. The seeds also found an error in the checker's oracle, which
took the empty state after a retraction of every version for the absence of a parent.

On commit 2249c7a, seed 0 stalls after a rollback past two rotations, and in seed 1 the second restore
of one backup ends in a fork.
