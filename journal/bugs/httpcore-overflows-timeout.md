# A release of httpcore2 failed the tests that download a model

A model that worked on the learner saw it with an empty model cache.

## How it showed

`from_pretrained` raised `OverflowError: timeout is too large`. It passed once the model was cached, so a repeated run hid it.

## Cause

httpcore2 2.19 passes the connect timeout to `epoll`, which takes at most 24 days. The environment's `HF_HUB_ETAG_TIMEOUT` was longer. Release 2.18.5 lacks that code, and Petrel's own download was not affected.

## Fix

The extra `dev` requires `httpx2<2.19`, which pins httpcore2. Users' installations are unchanged.

## Test

`tests/agent/test_example.py`, with an empty `HF_HOME`.
