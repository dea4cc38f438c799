# `get_latest_manifest` returned an older version than one seen

A model that tested the clients found it.

## How it showed

After a restore it returned version 1 to a site that had version 3. After it had reported a retraction, `get_cached_teacher` returned the retracted version unmarked.

## Cause

It neither checked nor recorded its answer, and `get_teacher` discarded the latest manifest too.

## Fix

All three calls for the latest version share one path. The cached teacher is `None` once it is known to be retracted or lost. The agent reads the unchecked manifest, because it must vote before a later version can exist.

## What failed, and what remains

The finder's script reads the version of the cached teacher, which is now `None`, so it was rerun as a copy that allows that.

## Cost

The call raises `HistoryForkError` after a restore, as the others do.

## Test

`test_latest_manifest_never_goes_backwards` and `test_cached_teacher_is_not_returned_once_a_call_has_seen_its_retraction` in `tests/client/test_repeated_calls.py`.
