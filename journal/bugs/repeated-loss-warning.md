# The warning of a lost or retracted version repeated

A model that tested the clients found it.

## How it showed

Every `download --version 1` told the site again to discard what it had trained on a later version.

## Cause

Only the delivery of a higher version ended the warning.

## Fix

The site's directory lists the warnings that were logged for its last delivered version. The file is a cache, so losing it repeats a warning, and never omits one.

## Cost

One small file for each site that was warned.

## Test

`test_download_of_an_old_version_does_not_repeat_a_warning` in `tests/client/test_repeated_calls.py`, and `test_download_of_an_old_version_warns_of_a_loss_once` in `tests/client/test_unusable_versions.py`.
