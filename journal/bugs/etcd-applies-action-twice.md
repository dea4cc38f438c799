# etcd could apply an operator's action late or twice

**Found by** a model that read the code.

**Symptom.** With a simulated etcd, a delayed pause committed after a later resume and an archival.
An action that is not idempotent, as the dismissal of a fork, committed twice after a lost reply.

**Cause.** The condition on an absent key holds again after its deletion, and a decision runs again
after a lost reply.

**Fix.** Every action is conditional on the record of [recent
actions](late-request-commits-twice.md), which is never deleted. Conditions on absent keys are
unchanged elsewhere. By reading, the commit of an upload, a close and a publication each require the
revision of an existing round, so they cannot commit late.

**Cost.** None beyond that record.

**Tests.** The second and third tests of `tests/metadata/test_request_transactions.py`.
