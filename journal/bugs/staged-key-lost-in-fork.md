# After a fork, the retired key signed again

A model that tested the operator's tools found it on 9c76ab69.

## How it showed

The disks were copied between `rotate-keys` and its `--continue`, and later returned to that copy. After `acknowledge-fork`, the retired generation signed new versions.

## Cause

The copy had staged the new key, so the key was no evidence of a loss, and only a fork with a lost key got a new generation.

## Fix

An acknowledgement reinstates the cluster directory's newest generation whenever the task lacks it, as a restore does. It applies from the first new round.

Treating a staged key as lost during any fork was rejected. That abandons rounds with receipts, also when the rotation really was unfinished. Classifying the signer of a node's reference manifest would miss a rotation after which nothing was published.

## Cost

The acknowledgement needs the new secrets on the nodes. A round that has receipts keeps the earlier key, like one that is open during a rotation, and so does an acknowledgement without the cluster directory.

## Test

`test_acknowledgement_reinstates_a_key_that_was_only_staged_in_the_copy` in `tests/admin/test_task_keys.py`.
