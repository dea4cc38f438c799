# A release of httpcore2 failed the tests that download a model

A model that worked on the learner saw it with an empty model cache.

## How it showed

`from_pretrained` raised `OverflowError: timeout is too large`. It needs a metadata request that opens a new connection: four later downloads into an empty cache passed.

## Cause

httpcore2 2.19 passes the connect timeout to `epoll`, which takes at most 24 days. The environment's `HF_HUB_ETAG_TIMEOUT` was longer. Release 2.18.5 lacks that code.

## Fix

The extra `dev` requires `httpx2<2.19`, which pins httpcore2. Users' installations are unchanged.

## Test

None forces it. One request with that timeout overflows on 2.19.1, and does not on 2.18.5.
