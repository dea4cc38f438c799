# A delayed `site add` committed after `site revoke` had found no such site

**Found by** a model that tested the fixes of late requests.

**How it showed.** `site add` timed out, `site revoke` said that no site has that name, and the delayed
request then enrolled it. `site suspend` and the other changes of a site had the same gap.

**Cause.** The command refused the name without a request, and a refusal by the cluster replaced the
challenge only for a current proof.

**Fix.** For an unknown name, the commands send a request that changes no site, so that a site which
appears meanwhile is not revoked without the question. A signed request that gets `not_found` replaces
the challenge, which also covers the SDK and HTTP clients.

**Cost.** One request and one write for each such refusal.

**Test.** `test_late_enrolment_does_not_follow_a_command_that_found_no_such_site` in
`tests/admin/test_request_authorization.py`.
