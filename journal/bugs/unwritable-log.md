# A node with an unwritable log ignored signals, and then exited

**Found by** a model that tested deployment.

**Symptom.** Once its log's reader had ended, a node ignored SIGTERM, and exited at its next
publication.

**Cause.** structlog's writer raises `OSError`, also inside the signal handler.

**Fix.** The log is written without a buffer, and a line that cannot be written is dropped.

**Cost.** None.

**Tests.** `tests/server/test_unwritable_log.py`.
