"""The one reader of users' tables: predictions, reference labels, proxy sets and site lists.

`options` and `files` work without pyarrow, which a site may not have installed.
"""
