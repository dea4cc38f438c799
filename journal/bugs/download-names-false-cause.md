# `download` blamed too few votes for every finding without labels

A model that tested the clients found it.

## How it showed

It did so after the retraction of version 1, and for a finding that the site had accepted before any round used it.

## Cause

The message had one cause.

## Fix

The command reads the cause from the manifest: another proxy set, or a retraction. Otherwise it names both too few votes and a dispute, which the manifest does not distinguish.

## Cost

None.

## Test

`test_download_names_why_a_finding_has_no_labels` in `tests/client/test_repeated_calls.py`.
