# Row numbers and stale metadata were taken for integer IDs

A model that tested the clients found it.

## How it showed

With integer image IDs, a sorted DataFrame without IDs, and a sorted Arrow table from pandas, were both read with scores under other images.

## Cause

A row counter was recognized only while it was in order. pandas stores an evenly spaced index as metadata, which Arrow's sort does not move.

## Fix

An unnamed integer index is refused if its values could be row numbers that name other images. An Arrow table whose named index exists only as metadata is refused.

## What failed, and what remains

If the sorted Arrow table is written to Parquet, the file has the same form as a correct one from `DataFrame.to_parquet`, and pandas also reads it with the wrong index. Refusing it would refuse that documented form. `test_sorted_parquet_file_does_not_get_the_index_of_its_metadata` is expected to fail.

## Cost

Such an index needs the name `image_id`, and such a table needs `preserve_index=True`.

## Test

`test_sorted_row_numbers_are_not_taken_for_integer_ids` and `test_sorted_arrow_table_does_not_get_the_index_of_its_metadata` in `tests/client/test_labelled_rows.py`.
