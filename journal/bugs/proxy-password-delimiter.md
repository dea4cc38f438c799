# A delimiter in the password of HTTPS_PROXY selected another host

**Found by** a model that tested the clients' fixes, as a lead. With `http://engineer:2024#secret@proxy`,
the client took `engineer:2024` for its proxy. Other such passwords got an error without the cause.

**Cause.** `#`, `/` and `?` end a URL's host, as [a backslash](proxy-url-backslash.md) does.

**Fix.** The client refuses them before the last `@`, and names their percent encoding. There is no cost.

**Test.** `test_proxy_password_with_a_delimiter_is_refused` in `tests/client/test_endpoint.py`.
