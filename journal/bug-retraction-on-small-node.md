# One node with little memory refused a retraction for the whole cluster

**Found by.** The project's own analysis, which had documented it as a limit.

**How it showed.** The command ended with the first node's refusal, although the others had enough
memory.

**Cause.** The refusal was a conflict, after which clients do not fail over.

**Fix.** With peers, it is 503. If every node is too small, the command still fails, names the
minimum, and advises retracting version 1, which needs no such memory.

**Cost.** That failure takes the client's retry time.

**Test.** The last test of `tests/admin/test_replacements.py`.
