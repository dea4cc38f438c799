# A delayed `site add` committed after `site revoke` had found no such site

**Found by** a model that tested the fixes of late requests.

**How it showed.** `site add` timed out, `site revoke` said that no site has that name, and the delayed
request then enrolled it. `site suspend` and the other changes of a site had the same gap.

**Cause.** The command refused the name without a request, and a refusal by the cluster replaced the
challenge only for a current proof.

**Fix.** For an unknown name, the commands send a request that changes no site, so that a site which
appears meanwhile is not revoked without the question. A signed request that gets `not_found` replaces
the challenge, which also covers the SDK and HTTP clients.

**Second fix.** A model that tested the first found that copies of an expired proof then replaced the
challenge, and so blocked the key's holder. Signed requests without an effect had the same gap. Both now
answer a client's first proof with `stale_challenge`, and only a current proof replaces the challenge.
`test_copies_of_expired_proofs_do_not_replace_the_challenge` shows it.

**Cost.** Two requests for each such refusal, and one more for a signed request without an effect.

**Test.** `test_late_enrolment_does_not_follow_a_command_that_found_no_such_site` in
`tests/admin/test_request_authorization.py`.
