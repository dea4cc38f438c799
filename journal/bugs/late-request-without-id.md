# A late operator request without an ID undid a later change

**Found by** a model that reviewed the [request IDs](late-request-commits-twice.md).

**Symptom.** A resume from curl or from release 0.3.0 stalled on its connection, arrived after a new
pause, and ended it.

**Cause.** A late copy has the same bytes as a new request.

**Fix.** The connection dates it: a client sends only after the TLS handshake or the previous
response. Each node remembers when its mirror saw each action count. If an action on the same tables
has committed since then, the request gets 503 and changes nothing, so only a client that still waits
repeats it. Revocations are exempt, and the challenge orders the changes that need the key.

**Rejected.** Requiring an ID breaks curl and the released commands. Comparing wall clocks would
refuse every request after a clock was ahead.

**Cost.** A request on an idle connection can need one repetition after another operator's change.
A request without an effect now costs one write, as those with an ID do.

**Limit.** No node sees a delay in front of a proxy that ends TLS. Only an ID covers that.

**Test.** `test_late_request_without_an_id_does_not_end_a_later_pause` in
`tests/admin/test_stolen_credentials.py`.
