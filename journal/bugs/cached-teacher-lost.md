# An interrupted download lost the cached teacher

A model that tested the clients found it.

## How it showed

The link failed between a manifest and its patch, and `download --cached` found no teacher.

## Cause

`newest.json` stood for both the newest version seen and the last download.

## Fix

`downloaded.json` names the last complete download, whose codes stay until the next is complete.

## Cost

A second version's codes are on disk until a download completes.

## Test

`test_interrupted_download_keeps_the_cached_teacher` in `tests/client/test_repeated_calls.py`.
