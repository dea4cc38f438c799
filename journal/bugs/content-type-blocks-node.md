# A malformed Content-Type stopped the cluster

**Found by** a model that tested access control.

**Symptom.** One site sent uploads whose `Content-Type` had 8,000 quotes, and no honest upload
finished. With 2,000 parentheses, the node answered 500.

**Cause.** `request.content_type` uses Python's email parser, which is quadratic and recursive. The
finder measured 1.5 s on the main event loop.

**Fix.** The node cuts the header at its first semicolon. The byte worker also limits it to 512
characters, as it does `If-None-Match`, `Range` and the other parsed headers.

**Cost.** Longer values get 400.

**Tests.** `test_malformed_content_type_is_cheap` and
`test_parsed_header_above_its_limit_is_refused` in `tests/server/test_request_limits.py`.
