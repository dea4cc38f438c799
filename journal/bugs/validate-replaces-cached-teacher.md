# `validate` replaced the cached teacher

A model that tested the clients found it.

## How it showed

A site downloaded a version, and validated a file after the next publication. `download --cached` then wrote a version that the site had never downloaded, and whose provisional labels it lacked.

## Cause

The comparison recorded its teacher as a download.

## Fix

It does so only if no site of the state directory has received the cached teacher, or that one is retracted or lost. A site that only validates thus keeps a recent teacher for offline use. A model that tested the fix found that the codes of `validate` displaced those of a later download of an older version, which are now kept.

## Cost

The state directory holds the codes of two versions until the next download.

## Test

`test_validation_keeps_a_downloaded_teacher_until_its_retraction` and the test after it in `tests/client/test_repeated_calls.py`.
