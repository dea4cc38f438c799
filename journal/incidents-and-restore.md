# Retraction, key rotation and restore

None of these is on the critical path, so the choices below were reasoned, not measured.

## Telling sites of a retraction

| Option | Assessment |
|---|---|
| A `status` in each version's record | Built first, and removed: archive pages are immutable, so an old version could not be marked |
| A route that lists retractions | A request on every download, or a counter in the manifest and a second signed document |
| **Every manifest lists the retractions so far** | Chosen. Signed, free while there are none, and a site that was away for a week still learns of one |

The design kept the last K states for retractions. A slow poisoning is noticed after days, so refusing
beyond K would fail in the likeliest case. A state is the published code plus 5 bits of offset, so an
older one is rebuilt from its labels, and loses only the offsets.

We first thought that a retraction costs no privacy, because it releases nothing. But the ledger
prepays two first releases per cell, and going back before one repeats it. A token could have made
every round a first release. The retraction now compares the two states, charges the first releases
again if any is undone, and then needs the cluster key.

Statistics compare votes with the parent's state. Those of a closed round are deleted with the
retraction, and recording them is conditional on the parent version.

## Distributing new keys

| Option | Assessment |
|---|---|
| In etcd, encrypted under the old secret | Useless after the leak that it is for |
| In etcd, encrypted to each node's certificate | Automatic, but a leaked node directory has that key too |
| **In each node's `secrets.toml`; etcd has fingerprints** | Chosen. It costs a file copy per machine, and no restart |

The old signing key cannot vouch for the new one, for the same reason. Sites already trust the
site-facing certificate authority, whose key is on no node, so that endorses it.

An idempotency key is stored as a keyed digest, and cannot be converted to a new secret. A lookup
therefore tries every generation. Storing under the newest one was wrong: during the round of a
rotation, two gateways disagree on which that is, and a retry got "another upload". The digest is
stored under its round's generation.

## Restore

| Option | Assessment |
|---|---|
| etcd's snapshot file | Has member IDs and plaintext, needs `etcdctl`, and cannot skip numbers |
| **Export the records; the nodes load them in place of an empty cluster** | Chosen. The first start keeps its rules, and the cluster record comes last |

"Every disk is lost" often means "unreachable for now". An old node has the same etcd cluster ID and
a longer log, so it would win a recovery and erase the restored history, or be erased itself. A new
peer authority keeps the two apart on the network, and a marker in the data directory keeps an old
disk from a new `node.toml`.

No bound on the lost rounds is both safe and useful: an operator can close rounds at any rate. Numbers
are cheap, so they skip 1,000 beyond the estimate. Privacy is not, so it follows the period, and a
site that presents a lost version with a higher loss still raises the ledger.
