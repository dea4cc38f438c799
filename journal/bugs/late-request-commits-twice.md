# A delayed operator request undid a later one

**Found by** a model that tested the metadata layer.

**Symptom.** A stalled connection delivered a request after the SDK had repeated it elsewhere. A
revoked token worked again, or a pause ended.

**Cause.** Each decision recognized its repetition only by its effect, which the later request had
removed.

**Fix.** One record counts the operator actions, and lists the request IDs of the last 100
(`metadata/operator_requests.py`). Every action is conditional on it. A listed request writes
nothing. Any other commits only with the current count, which its client learns from a 409, so a
copy whose client no longer waits cannot follow a later action. Revocations of operator tokens are
exempt from the count, or a thief could postpone them by sending actions. The node gives a request
without an ID its own, which covers its retries after a lost reply from etcd.

**Rejected.** Request IDs alone miss a call that timed out and was repeated as a new one, a call
that had no effect at first, and a copy that outlives its ID.

**Cost.** A change takes one more round trip, unless it already needed a challenge. There are two
new headers, one error code and one record. Clients of 0.3.0 send no ID; see
[requests without one](late-request-without-id.md).

**Tests.** `test_late_request_does_not_undo_a_later_one` and
`test_late_copy_of_a_request_that_had_no_effect_does_not_end_a_pause` in
`tests/admin/test_request_authorization.py`.

The first form of the fix refused a request after any other action. A model that reviewed it found
that a loop of token rotations then postponed a retraction until the loop ended. Now only an action
that wrote one of the same tables counts; see `test_token_rotations_do_not_postpone_a_retraction`. A
retraction still builds its replacement twice.

Another reviewing model found that a late resume still ended a pause that had been repeated since,
because the repetition wrote nothing. A request with an ID is now recorded even then, with the
tables that it read, which costs it one write. See
`test_late_resume_does_not_end_a_pause_that_was_repeated_since`.

The finder's script rotates a site token without the cluster key, which is now refused, and
exits with 2. A copy that has the key passes.
