# A failed disk put plain tracebacks into a node's log

**Found by** a model that tested the core.

**How it showed.** On a disk that returned errors, the log had lines that were not JSON.

**Cause.** A temporary file is closed by its finalizer, and Python prints a finalizer's exception itself.

**Fix.** Such exceptions go through the node's logging, with the limit for libraries' records.

**Cost.** None.

**Test.** `test_error_in_a_finalizer_is_logged_as_json` in `tests/server/test_unwritable_log.py`.
