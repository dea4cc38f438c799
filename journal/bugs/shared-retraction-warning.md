# Only one site of a state directory was warned of a retraction

A model that tested the clients found it.

## How it showed

Two sites had downloaded a version. After its retraction, only the first to download again was warned.

## Cause

The warning compared the retractions with the directory's newest manifest, and then replaced it.

## Fix

Each site has a record of the highest version that a call returned to it. The comparisons inside `validate` and `upload` do not change it. In a directory of 0.3.0, the last download counts for every site.

## Cost

One synced write per site and version.

## Test

`test_each_site_of_a_shared_state_directory_is_warned_once` in `tests/client/test_repeated_calls.py`.
