# Votes on a pending proxy set were rounded twice

## How it showed

A model that tested the teacher on a real cluster found it. Sites accepted a reordered proxy set before its first round, and uploaded in its order. About 17,000 of 20,000 labels then differed from those of `Aggregator`.

## Cause

The SDK encoded 4-bit votes on the pending set. The gateway decoded them, reordered them, and encoded them again with the ranges of the round's set.

## Fix

On a later set than the open round's, the SDK sends float16 values. An unresolved upload keeps whichever body it had.

## Cost

Such a body is four times as large, and cannot be adopted by another node. Votes are still rounded twice if a released SDK sends them, or if an upload misses the last round of its set. A node has only those votes, and a range belongs to a block of one set, so it must round them again. `vote_conversion.round_predictions` gives a replay the first rounding, with the node's own code.

## Test

`test_replay_follows_sites_that_accepted_a_later_proxy_set` in `tests/admin/test_replay.py` fails on release 0.3.0. `test_replay_follows_votes_on_another_proxy_set_than_that_of_the_round` covers both cases of two roundings.
