# Behind a proxy that repeats requests, a saved upload was "Not saved"

A model that tested access found it.

## How it showed

The last chunk committed, and its response was lost. nginx repeated it at another node, which answered 503, or 401 after a rotation of the token. `petrel upload` exited with 1.

## Cause

The client took nearly every problem document as proof that its request had saved nothing. It covers only the copy that got it.

## Fix

Only an invalid body, `not_durable` and `insufficient_storage` count as such proof, because they describe the upload attempt that all copies share. After any other refusal, the upload stays unresolved until a receipt lookup decides it.

## Cost

A last chunk that is refused for its token, a rate limit or a missing quorum gives exit status 75 instead of 1, also without a proxy.

## Test

`test_refusal_of_a_proxys_second_copy_does_not_mean_not_saved` in `tests/client/test_repeated_calls.py`.
