# The node's structure

## Problem

A design review of 039d992 found clean layers, but three habits that made every change touch many
files:

- `NodeContext` built the services, decided readiness, and was passed to every handler: 22 public
  attributes, used about 90 times in 13 files. Nine modules registered peer methods as a side
  effect, one of them while it built the HTTP routes.
- Site routes were written three times (table, parsing, OpenAPI), and operator routes had their own
  router, filled by importing a module.
- `ApiError` was the only internal error, so callers compared HTTP codes to learn a cause.

None of the changes below is for speed, and none was timed by itself.

## What changed

| Change | Result |
|---|---|
| `Services`, `NodeHealth`, a table of peer methods | Two modules import `Services`, and a test keeps it so. Each handler class lists its dependencies |
| One `@route` decorator | The 204 lines of hand-written operations are gone. The server's modules have no import cycle |
| Typed errors, carried across peer calls | No caller in a node compares a code. The collusion scan compared a message's text to recognise a postponement |
| One `BatchQueue` | Replaces the queues of commits, fragment writes and disk steps. An unexpected exception now fails its batch; in the outbox it left the callers waiting |
| `files/` | One atomic replacement instead of three, and one lock instead of five |
| Deleted `Round.key_id` and three fields of a peer's status | Nothing read them. Stored rounds that have `key_id` still decode |
| Immutable snapshots; `require_unchanged` and `require_no_puts` | A snapshot may be held across an `await`, and 18 reads whose results were discarded now say that they add a condition |
| One RPC layer, `rpc/` | The supervisor's requests are typed peer methods, `declare-lost` uses the same client, and the supervisor's state is an enum |
| Log events are lowercase words | 21 events of the etcd packages changed. The other style would have changed as many, and two documented events instead of one |

**Wrong guess.** The review expected the router to remove about 150 lines. The HTTP package grew by
about 190, mostly imports and the lists of dependencies that the shared context had hidden.

Comparing the OpenAPI documents before and after, all 44 operations keep their names, parameters and
bodies. The hand-written description was wrong in four ways: it allowed `Upload-Length: 0`, gave
rounds and versions a maximum that nothing enforced, excluded version 0 (a 404, not a 400), and
omitted the 304 of the image IDs.

One parser for both APIs changes three edge cases. Operator integers must be plain digits, as those
of sites were (`1e3` was accepted). An invalid `wait` is refused even without `after`. Operator GET
routes answer HEAD.

## The simulation

`Services` takes the function that creates its connections to other processes. Five real nodes then
run in one process on virtual time (`tests/server/simulated_cluster.py`), with lost messages and
cut-off nodes, and every teacher must equal `Aggregator`'s. 60 seeds found no violation. The simulation has
no restarts and no HTTP.

The clock is replaced for the whole process, not injected. 31 of a node's modules read it, so a
parameter would pass through most constructors, and any module that forgot it would mix real time into
a seeded run without failing. Replacing `time.monotonic` and `time.time` takes two lines and cannot
miss one; sleeps and timeouts already follow the injected event loop. The pure rules do take the time
as an argument. The cost is that all simulated nodes share one clock, so skew is tested only on real
processes (`tests/faults`).

## Where we disagree with the review

| Recommendation | Decision and reason |
|---|---|
| Split `NodeServices` from `TaskServices`, and cluster settings from task settings | No. A cluster has one task. `get_limits` is the one place to change |
| Internal errors without HTTP codes, mapped by a table in the middleware | Partly. Each type names its stable code, and only the public port produces a status. Refusals such as `round_closed` stay plain `ApiError`: they are the protocol's own outcomes, and no caller in a node distinguishes them. A second hierarchy would repeat 30 codes, and change the class that SDK users catch |
| An incompatible error is not retryable | It is retried, and logged as an error every minute. The cure is an upgrade of another node or an abandoned round, after which the step must succeed without a restart. Its public code stays `unavailable` |
| Rename `seal` to `encrypt_record` | `seal` is the usual name of authenticated encryption, and `sealed_exclusions` is a stored field. It keeps that meaning only |
| One meaning for `release`, `quorum` and `audit` | Public names keep theirs: `first_release_epsilon` (the term of differential privacy), `quorum_margin` and `enable_audit`; the stored field `is_audit_finished` does too. Renaming them would break settings files and reports |
| Merge `audit_log`, `bootstrap`, `retention` and `assignments` into their neighbours | No. Each has one job, and several importers or its own tests |
| One fan-out and one status type | The supervisor keeps its own. It cancels the calls that it no longer needs, where a write's must continue, and its status is about the etcd member. It has no failure detector of its own |
| Delete `query=` from the client's transport | It has a caller now |
| Mirror every package in `tests/` | No. Most tests cross packages, and the directories name what a user relies on |
