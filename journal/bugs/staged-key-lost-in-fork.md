# After a fork, the retired key signed again

A model that tested the operator's tools found it on 9c76ab69.

## How it showed

The disks were copied between `rotate-keys` and its `--continue`, and later returned to that copy. After `acknowledge-fork`, the retired generation signed new versions.

## Cause

The copy had staged the new key, so the key was no evidence of a loss, and only a fork with a lost key got a new generation.

## Fix

The cluster directory knows whether its newest rotation has finished. If it has, and a cluster with a fork lacks that key, `acknowledge-fork` records it as lost, like an unstaged one. If it has not, the command continues the ordinary rotation first, from the round after the open one.

That took three attempts; a model that tested the first one wrote the script that refuted both.

| Attempt | Outcome |
|---|---|
| Add the generation in the acknowledgement, from the first new round | If the open round had a receipt, it stayed open, and every SDK site refused it: the SDK accepts the earlier key only for the round directly before a successor's first |
| Always repeat the ordinary rotation | Sites that had seen the new key in use still refused the kept round, and rightly |
| Treat every staged key as lost during a fork | Rejected: it abandons rounds with receipts, also when the rotation really was unfinished |

After a finished rotation, that script no longer shows a refused round, but still exits with 1: it expects the abandoned round's first site not to upload again.

## Cost

The acknowledgement needs the new secrets on the nodes, and the cluster directory. After a finished rotation it abandons the unpublished rounds, as for any lost key. Uploads before the acknowledgement still use the earlier secret.

## Test

`test_acknowledgement_reinstates_a_key_that_was_only_staged_in_the_copy` in `tests/admin/test_task_keys.py`.
