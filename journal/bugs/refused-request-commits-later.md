# A refused operator request committed later

**Found by** a model that reviewed the [request IDs](late-request-commits-twice.md).

**Symptom.** One node refused a prune, because the version did not exist yet. A delayed copy of the
same request arrived after two more publications, and deleted a version.

**Cause.** A refusal wrote nothing, and the state that caused it can change without an operator's
action on the same tables.

**Fix.** Before a node refuses a request that has an ID and an action count, it records the refusal
among the recent actions, which then refuse every copy. If a copy has committed meanwhile, the node
evaluates the request again instead.

**Cost.** One write for such a refusal. Most refusals answer the first attempt, which has no count
and cannot commit.

**Test.** `test_delayed_copy_of_a_refused_request_does_not_commit` in
`tests/admin/test_stolen_credentials.py`.
