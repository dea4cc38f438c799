# The privacy report gave labels with more votes a larger epsilon

**Found by** a model that read the report.

**How it showed.** In some early versions, the row for 60 or more votes exceeded that for every label.

**Cause.** The ledger charges two first releases in place of the two cheapest updates. From version 4,
an update is cheaper with more votes, so that surcharge is larger, although only one such update exists
then. The figure was a true bound, but a needlessly loose one.

**Fix.** Each row is at most the row for fewer votes, whose bound covers the same cells. The ledger is
unchanged.

**Cost.** None.

**Test.** The second test of `tests/admin/test_privacy_reports.py`.
