# Nobody relieved a slow owner of its shards

## How it showed

In a national run of 0.5.0 whose rounds closed seconds after their last receipt, one server with little CPU time needed 5 to 12 times as long for its shards as the median. The other 26 idled for 5 to 24 s, although the manual promised a takeover.

## Cause

All caching paused while uploads waited at any node. So the slow owner read its rows after the close, and its standbys had none. A takeover would have decoded 43 GB, and was therefore delayed by 12 s.

## Fix

Assigned shards are cached during the burst, and an unfit owner's shards are assigned to their standbys. [The design's entry](../shard-tail.md) has the options and their numbers.

## Test

`tests/server/test_unfit_owner.py` and `test_preparer.py`, and `test_slices_of_a_dropped_holder_go_to_their_standbys` in `test_lagging_holders.py`.
