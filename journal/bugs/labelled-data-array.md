# An xarray DataArray was matched by position

A model that tested the clients found it.

## How it showed

By reading, a `DataArray` with image IDs as coordinates was read as a plain array, so sorted rows would count under other images.

## Cause

It has neither `columns` nor `to_frame`, by which the loader recognizes labels.

## Fix

A `DataArray` with an index is refused, and the error names `to_pandas()`.

## Cost

A program with such an array must convert it, even if its order is right.

## Test

`test_data_array_with_coordinates_is_refused` in `tests/client/test_labelled_rows.py`.
