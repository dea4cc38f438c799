# A proxy's 408 on CONNECT counted as permanent

A model that tested the clients found it.

## How it showed

The client treated a timeout of the tunnel request like a refused password, and did not retry it.

## Cause

Every status from 400 to 409 counted as permanent.

## Fix

Status 408 is retried, as it is for other requests.

## Cost

None.

## Test

`test_only_a_timeout_of_the_tunnel_is_retried` in `tests/client/test_endpoint.py`.
