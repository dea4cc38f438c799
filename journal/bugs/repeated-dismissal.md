# A retried `dismiss-fork` discarded a second fork

**Found by.** A model that read the code, as a lead.

**How it showed.** With a declared and an unconfirmed fork, a dismissal whose reply was lost
discarded both.

**Cause.** The transaction dismisses whichever fork comes first, so it is not idempotent.

**Fix.** Request IDs, which another fix introduced, let each operator request commit at most once.
This needed no change of its own.

**Cost.** None.

**Test.** The last test of `tests/admin/test_fork_reports.py`.
