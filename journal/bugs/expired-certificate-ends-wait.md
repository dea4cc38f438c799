# `upload --wait` ended at an expired certificate

A model that tested access found it.

## How it showed

With every node's certificate expired, the command exited with 1, although the site guide says that it retries without limit.

## Cause

Every refused certificate counted as an error that no retry can end.

## Fix

A certificate that has expired or is not yet valid counts as an outage, because a renewal or a corrected clock ends it without a new command. That also holds for `wait_for_teacher`. The warning "Still retrying" has the certificate's dates. An unknown authority or a wrong name still fails at once.

## Cost

Without `--wait`, the command fails after `--retry-seconds` instead of at once.

## Test

`test_waiting_upload_continues_after_the_renewal_of_an_expired_certificate` in `tests/client/test_trust.py`.
