# Row numbers and stale metadata were taken for integer IDs

A model that tested the clients found it.

## How it showed

With integer image IDs, a sorted DataFrame without IDs, and a sorted Arrow table from pandas, were both read with scores under other images.

## Cause

A row counter was recognized only while it was in order. pandas stores an evenly spaced index as metadata, which Arrow's sort does not move.

## Fix

An unnamed integer index is refused if its values could be row numbers, and so is a Parquet file's index that exists only as metadata. `--id-column` confirms either. An Arrow table with such metadata is refused.

## What failed

The first version accepted row numbers that equal the IDs, and read a Parquet file as pandas does. A second model showed that both still misread ordinary files: scores in the order of a directory listing, and a file that Arrow had sorted. Each has the same form as a correct file, so only a refusal is safe.

## Cost

Correct files of those two forms need `--id-column`, or `reset_index()` before they are written.

That departs from the promise that a saved pandas index gives the same result as a clean file, in favour of the promise that an ambiguous table is refused. Keeping the first gives wrong answers. With 1,000 images whose IDs are a permutation of 0 to 999, release 0.3.0 gave another image's score to 999 of them from a sorted DataFrame's CSV file, and to all 1,000 from a Parquet file that Arrow had sorted. An index beside an ID column, and an index of text IDs, are read as before.

## Test

`test_sorted_row_numbers_are_not_taken_for_integer_ids` and `test_sorted_arrow_table_does_not_get_the_index_of_its_metadata` in `tests/client/test_labelled_rows.py`.
