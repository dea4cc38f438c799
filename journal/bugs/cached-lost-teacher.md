# The cached teacher was a version known to be lost

A model that tested the clients found it.

## How it showed

After a restore, `get_latest_teacher` raised `HistoryForkError`, and `get_cached_teacher` of the same `Client` returned the lost version. `download --cached` did so too after `is_version_lost` or an upload had learnt of the loss.

## Cause

The client deleted the files, but kept the codes in memory. Only one of the three callers that present a manifest deleted the download.

## Fix

Every answer that a version is lost now checks the download, and deletes it if it is lost too. `get_cached_teacher` requires the file of the codes, and refuses a version that is recorded as lost.

## Cost

If the codes could not be written, as on a full disk, `get_cached_teacher` no longer returns them from memory.

## Test

`test_cached_teacher_is_not_returned_once_a_call_has_seen_its_loss` in `tests/client/test_unusable_versions.py`.
