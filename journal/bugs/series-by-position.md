# A dict of Series was matched by position

A model that tested the clients found it.

## How it showed

One of several Series, all indexed by image ID, had another row order. Its scores counted under other images.

## Cause

Converting a Series to Arrow drops its index. A DataFrame's index was dropped too if a column had its name.

## Fix

The Series of a dict must have equal indexes, which are then read like a DataFrame's. A list of IDs in another order than that index is refused, as is an index that contradicts the column of its name.

## Cost

A dict whose Series were meant to match by position must now use `.to_numpy()`.

## Test

`test_series_with_another_row_order_is_refused` in `tests/client/test_labelled_rows.py`.
