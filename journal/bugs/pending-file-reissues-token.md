# A leftover `.pending` file made a revoked token valid again

**Found by:** a model that tested the server's fixes.

**How it showed:** An `operator add` or a `site rotate` committed, but was interrupted before it wrote
`NAME.toml`. The token was revoked or replaced later, and the next run in that directory registered it
again. If the interruption left both files, a later `site rotate` reported success and kept the token.

**Cause:** The commands took every `NAME.toml.pending` for a token that the cluster had not confirmed.

**Fix:** They generate a new token if the pending one equals that of `NAME.toml`, or if the cluster or
its directory lists it as revoked.

**Cost:** One more request for each pending file. A rotation that is repeated after an interruption
between its two file operations rotates a second time.

**Tests:** The three tests with `pending_file` in their names in
`tests/admin/test_repeated_credentials.py`. They create the files that the interruption leaves.
