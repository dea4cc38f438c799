# The witness did nothing, and the status was healthy

Models that read the assumptions about S3 found it on 9c76ab69.

## How it showed

A rollback went unnoticed, and a version was published twice. The nodes' credentials had arrived after their start, or lacked the permission to list, or the store refused quoted ETags. A node directory without `public-ca.crt` could not verify the witness's key, and overwrote it.

## Cause

botocore resolves credentials once per client, and each task kept its client for ever. Every failure was only a line in the log.

## Fix

A node replaces its client after a failure. It reports the last error of any task, or that it has not read the witness yet, and `petrel status` then exits with 1. A node with `witness_url` that cannot verify keys does not start. `Bucket.replace_object` handles the ETags.

Without the permission to list, Amazon S3 answers 403 for a missing object. Taking 403 for "missing" was rejected: a node that may read nothing would then look healthy whenever it has nothing to write. [Finding a lost task](witness-misses-lost-task.md) needs that permission anyway, so the manual now names it.

## Cost

A witness needs the permission to list. An outage shows only at the next start, publication or hourly check.

## Test

`test_status_fails_until_the_credentials_arrive` and `test_node_that_cannot_verify_the_keys_of_the_witness_does_not_start` in `tests/admin/test_witness_faults.py`.
