# Three more labelled inputs were matched by position

A model that reviewed the clients' fixes found it.

## How it showed

They were a list of Series or named tuples, an index with another spelling of the IDs beside a column of its name, and a row counter named like `idx`.

## Cause

The conversion to an array drops its rows' labels, the index was compared with the column only for moved values, and row numbers were recognized by a list of five names.

## Fix

Such lists are refused, and so is any difference between an index and the column of its name. Small integers count as IDs only under a name that suggests images, and a column `id` must not count the rows.

## Cost

Correct tables with such a column need the name `image_id`, or `--id-column`.

## Test

`test_labels_of_rows_and_variants_of_ids_are_not_dropped` and `test_row_counter_that_equals_the_image_ids_is_refused` in `tests/client/test_labelled_rows.py`.
