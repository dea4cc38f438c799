# A Windows user name in HTTPS_PROXY selected another host

A model that tested the clients found it.

## How it showed

With `http://DOMAIN\user:password@proxy`, the client took `domain` for the proxy.

## Cause

The URL parser ends the host at a backslash.

## Fix

Such a URL is refused, and the error names `%5C`.

## Cost

None.

## Test

`test_proxy_url_with_a_backslash_is_refused` in `tests/client/test_endpoint.py`.
