# Containers with labels, or without an order, were read by position

A model that tested the clients found it.

## How it showed

Scores counted under other images if a `DataArray` had its IDs in a non-index coordinate, if the ID column of a dict was a `set`, or if Series were the rows of a `deque`. The keys of the columns of `DataFrame.to_dict()` were read as their cells. A `Dataset` raised `AttributeError`. `set_reference_labels` ignored the index and the column names of a DataFrame.

## Cause

The loader tested xarray's `indexes`, which omit other coordinates, and took everything with `reset_index` for pandas. Arrow converts any iterable to a column. Rows were inspected only in lists and tuples.

## Fix

`tables/containers.py` recognizes such containers for arrays, columns and reference labels, and each error names the conversion. The views of a dict have an order, and a scalar coordinate labels nothing, so both are read. A `Dataset` without coordinates is a dict of columns. The tests imitate xarray's classes; the cases were also run with xarray itself.

A model that tested the fix found that `set_reference_labels` also dropped the mask of a masked array. A masked cell is now no label, as `test_masked_reference_label_is_no_label` shows.

## Cost

A program that passes such a container in the right order must convert it.

## Test

`test_data_array_with_coordinates_is_refused` and the tests after it in `tests/client/test_labelled_rows.py`, and `test_reference_labels_with_image_ids_are_not_read_by_position` in `tests/client/test_repeated_calls.py`.
