# The restore of an older backup erased a recorded revocation

A model that tested the operator's tools found it on 9c76ab69.

## How it showed

An operator revoked another with a token alone, so only the nodes' reference directories recorded it. An older backup was restored, and then the newer one. The revoked token worked again.

## Cause

A node's file mirrors etcd's list, and kept another digest only while that token was valid. The older backup had never known the token.

## Fix

During a recovery, a node adds its other digests to etcd's list. Never dropping a digest from the file was rejected, because an operator's token alone could then grow it without a limit.

## Cost

Each recovery can add up to 200 digests that would otherwise have expired.

## Test

`test_restore_of_an_older_backup_keeps_a_revocation_that_only_the_node_recorded` in `tests/admin/test_lost_tasks.py`.
