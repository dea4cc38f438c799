# One node with little memory refused a retraction for the whole cluster

**Found by.** The project's own analysis, which had documented it as a limit.

**How it showed.** The command ended with the first node's refusal, although the others had enough
memory.

**Cause.** A retraction held the latest state in memory while it decoded the restored one, so it
needed 6 bytes per cell, or 10 on another proxy set. The node refused it without that much and 400 MiB
besides its cache. The refusal was a conflict, after which clients do not fail over.

**First fix.** With peers, the refusal was 503. The command still failed if every node was too small.

**Fix.** The node drops its cached state, writes the restored one to a temporary file with checksums,
and only then loads the latest state again. It builds the files section by section. That is one state
at a time, as for a publication, so the refusal is gone. With 10 million cells, one run each, the node's
process peaked at 137 MiB instead of 158 MiB, and at 143 MiB in a publication.

**Cost.** A temporary file of 2 bytes per cell, and one more decoding of the latest state.

**Test.** The last test of `tests/admin/test_replacements.py` failed before the fix.
