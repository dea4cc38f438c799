# Ordinary tables of R and polars were refused

A model that tested the deployment found it.

## How it showed

R writes the ID 100000 as `1e+05`, and `Pleural Effusion` as `Pleural.Effusion`. Categorical IDs of polars were refused, and an empty row raised an Arrow error.

## Cause

The reader knew neither spelling, and Arrow cannot filter or decode `string_view` columns.

## Fix

A lowercase exponent below 15 is expanded if it is shorter than the number, which is when R uses it. Excel's `E+` and printf's `1.23457e+06` have lost digits, and stay refused. A column matches the only finding that R would give its name. View types are converted on entry.

## Cost

None.

## Test

`test_table_that_r_wrote_is_read` and `test_string_views_of_polars_are_read` in `tests/client/test_labelled_rows.py`.
