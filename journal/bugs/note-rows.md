# A note became an image or a site

A model that listed the project's known limits found it.

## How it showed

A note between the rows of a proxy set became an image. `Confidential` below a list of names became a site.

## Cause

The check of an ID's form covered only both ends of the table, and the list of footer words lacked such notices.

## Fix

Up to ten rows that are no file names among file names, or have spaces among IDs without, are refused anywhere. `--id-column` confirms that they are images. Common English notices are footer words.

## What failed, and what remains

Any other single word below a list of names is also a valid name, so no reader can decide it: a list that ends with the footer `Mercy` has the same bytes as one whose last site is `Mercy`, and the first must be refused and the second enrolled. Refusing both would refuse every list that ends with a one-word name. `site add` shows the names and asks, unless `--yes` or a script skips that. That test case is expected to fail.

## Cost

A set with a few such image IDs needs that option.

## Test

`test_note_between_images_is_refused_until_the_id_column_is_confirmed` and `test_footer_of_a_list_of_names_is_refused` in `tests/tables/test_note_rows.py`.
