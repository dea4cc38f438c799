# A revoked token completed its open requests

**Found by** a model that tested access control.

**Symptom.** A thief held back the body of a request until after `operator recover`, and then added
a new operator with it.

**Cause.** The token was checked only when the headers arrived. Except for uploads, no transaction
had it as a condition.

**Fix.** The authorizer checks the token again after the last byte of any body that the node reads,
from a linearizable read. It also guards the request's task (`MetadataStore.guard_writes`), so every
transaction in which a handler writes is conditional on the token. A new route needs no code for
that. Transactions without writes are not checked, or an operator who revokes its own token would
get 401 after a lost reply from etcd.

**Rejected.** A context variable would pass the guard to the tasks that a handler starts, and a
revoked token would then block the cleanup of its own upload.

**Cost.** Each request with a JSON body makes one more linearizable read.

**Tests.** `test_revoked_operator_cannot_finish_adding_another` and
`test_every_writing_route_refuses_a_token_that_was_revoked_before_its_body` in
`tests/admin/test_request_authorization.py`. The second takes its routes from `/openapi.json`.
