# The operator's interface

## Problem

An operator's request can time out like any other, and the client then retries at another node. The
API had to survive that without losing a token or repeating an action, and without showing anything
about a site's votes beyond a category.

## Decisions

**The caller generates tokens.** If the server generated them, a lost reply would leave a site
enrolled with a token that nobody has, since only hashes are stored. The command saves the token in
`NAME.toml.pending`, sends its hash, and writes `NAME.toml` after the confirmation. A repeat sends
the same hash, and the transaction recognizes it. A test drops the reply of an enrolment and of a
rotation.

**50 sites per transaction.** etcd allows 128 writes, and a site needs two. A larger file is
validated whole first, and can be repeated. 1,000 sites with rosters took 7.6 s on three nodes of a
machine under a load average of about 30 (one run). Each site costs two synced files.

**Two certificate authorities.** etcd accepts every client certificate of its authority. With one
authority, a site-facing key copied to a load balancer would be one extension away from opening
etcd. Renewal keeps the key, so it replaces one file, and no reader sees a mismatched pair.

**`declare-lost` uses the peer port.** It must work without etcd, where the tokens are. The first
plan accepted the initial admin token, whose hash is in `node.toml`. But that token can be revoked,
and a node without a quorum cannot know it, so a leaked token would keep the one command that can
lose commits. The node's own certificate authorizes it instead.

**Epsilon is computed with NumPy.** Importing `dp-accounting` for the dashboard added 82 MB to a
process and took 4.2 s on the loaded machine, in a node that may be publishing. The library is now
the test oracle of a short conversion.

**The dashboard is static files on the operator API.** It has no session and no route of its own to
keep private. Names become text nodes only, under a content security policy without inline scripts.

**Handlers describe themselves.** The OpenAPI description of an operator route comes from its
annotations. The site routes stream bodies and are described in a table, and a test compares the
document with the router.

**Only a terminal is asked for confirmation.** `round abandon`, `site revoke` and `teacher prune`
cannot be undone. Requiring `--yes` would have broken every script, and asking nobody leaves a typo
between `round show` and the loss of a round. They ask if standard input and output are both a
terminal and `--json` is absent. A script that passes its own terminal on is asked too.

**Formula names are refused, not escaped.** An apostrophe before `=` would change an image ID that
must match when the file is read back. The first rule covered only a name's first character. But a
spreadsheet that splits at semicolons reads a formula in `a;=1+1`, so new names are checked after
each semicolon as well. Names that are already stored stay usable.

## What failed

- Schemathesis found no 500, but its probe with a NUL byte showed that aiohttp logs the offending
  line of a malformed request. That line can be the `Authorization` header, or the surplus bytes of
  an upload. The log now keeps only the error's type.
- Without a lower bound, the resolver chose Schemathesis 3, because `dp-accounting` pins `attrs`.
- The first site list was sorted by name. `correlated_group`, which honest sites get, then hid the
  few broken pipelines. Those rows now come last.
- A site with constant scores counts as `weak` on a short roster, and the list first hid `weak`.
- `petrel upload` exited with 1, "not saved", after it had saved the upload, if its log was on a full
  disk. A job that then uploads again would count in the next round too.
- The container file passed review but could not build: one step took a path from standard output,
  which also had a log line on the first installation of etcd. Running the steps by hand found it.
