# The curl procedure saved labels in another proxy set's order

A model that tested access found it.

## How it showed

The operator reordered the proxy set and abandoned the round while the procedure waited. It printed `labels.npy: OK` for rows that were not those of `image-ids.txt`.

## Cause

It never compared the manifest's set with its own. It also requested the current set and its IDs separately.

## Fix

It requests the IDs by the set's ID, and fails for a version of another set.

## Cost

Such a site must fetch the other set to use that version.

## Test

`test_curl_site_gets_no_labels_in_the_order_of_another_proxy_set` in `tests/client/test_curl_walkthrough.py`.
