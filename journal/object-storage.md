# Backups and the witness in object storage

The choices were reasoned and tested against SeaweedFS 4.18, not timed, and not tried on Amazon S3.

## Library

| Option | Assessment |
|---|---|
| s3fs, with a path-like wrapper | It would have left the backup code almost unchanged. But it pins botocore through aiobotocore, and reports network failures as `OSError`, which a restore takes for a damaged file |
| obstore | Small, but operators expect profiles and credential files to work as in the AWS tools |
| **boto3** | Chosen. It is imported on first use, so other nodes and commands do not pay for it |

One `BackupDirectory` now runs on a `BackupStorage`. A refusal or an outage of the store is a `BucketError`,
never an `OSError`: otherwise an expired credential would make a restore give up intact versions.

## Concurrent backups

A directory has a file lock. A lease in a bucket cannot stop a paused holder from deleting files that a
later index needs. So there is no lock:

1. The index is written on condition of the ETag that it had at the start. The loser fails.
2. A run deletes only files that it listed before it asked the cluster for the index. Such a file was
   in an earlier index, so if the new index lacks it, it is superseded, and no concurrent run needs it.

The directory used to list its files after the commit, which is safe only under a lock. Both storages now
use rule 2.

A directory backup hashes 4 GiB of unchanged files per run. In a bucket that would be 100 GB of egress a
day, so only changed objects are read, and `--repair` and `verify` read all.

## The witness

| Option | Assessment |
|---|---|
| A counter that is advanced before each publication | An outage of the store would stop rounds |
| The generation counters, every 2 s | It would also reveal rollbacks within a round, but adds a rule to the recovery protocol and 1.2 million writes a day on 27 nodes |
| **The latest signed manifest, presented as a site would** | Chosen. It reuses the fork path, and a current key's signature is the proof |

A snapshot from before a key rotation lacks the key that signed the copy. At first the witness only declared a
fork then. That stopped publication, but uploads were still encrypted under the retired secret, and a rotation
without a later version went unnoticed. It now also keeps the newest endorsed key, and presents that first, again
as a site would. A node directory from before 0.4.0 lacks `public-ca.crt` and cannot verify the endorsement, so
there the declaration remains the only effect.

It leaves a gap: a version that was published while the store was down is not witnessed until the store
returns. `status` does not show an outage of the witness; only the log does.
