# Abandoned downloads blocked old versions for minutes

**Found by** a model that tested storage.

**Symptom.** One site requested 66 old versions with a short timeout. Another then got no byte for
280 s.

**Cause.** Each request queued a computation that outlived its callers.

**Fix.** A queued computation, and a cache's load of a block, are cancelled with their last caller.
One that has started finishes. Each token also opens one file at a time, so its 16 concurrent
requests take one turn in the queue.

**Cost.** A token's download can wait for its own earlier request for an old version.

**Tests.** The first two tests of `tests/server/test_old_version_queue.py`.
