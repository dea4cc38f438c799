# The cache ignored a job with the SDK of 0.3.0

A model that reviewed the clients' fixes found it.

## How it showed

After that job's download, `--cached` found no teacher. After its acceptance, `--cached` wrote the earlier order.

## Cause

That SDK does not update the new records of the last download and of the site's order.

## Fix

A download record without its codes yields to the newest manifest. Offline, a later set in the token's record applies.

## Cost

None.

## Test

`test_cache_follows_a_job_of_release_0_3_in_the_same_state_directory` in `tests/upgrade/test_site_directories.py`.
