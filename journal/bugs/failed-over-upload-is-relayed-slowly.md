# A failed-over upload was relayed slowly, and missed its round

**Found by** a model that traced the slowest uploads of a national run: 78 of 90 had changed nodes within one attempt. On three nodes 70 ms apart, one TCP reset made an upload of 16 MB take 0.55 s per MiB instead of 0.12 s, and the round closed without it.

**Causes.**

1. The SDK stayed with the next endpoint, although the gateway still wrote the attempt.
2. That node awaited one peer call for each read of its buffer, which is under 200 KiB per round trip.
3. This time was not in `wait_seconds`. So the close did not wait for the upload, and the SDK kept its chunks at 1 MiB.
4. A reset before a chunk's first byte cut all later chunks to a quarter, because it looks like a proxy's size limit.

**Fix.** The SDK returns to a gateway that the other node reaches, unless the gateway was silent. If the return fails, it stays with the relay. A relay reads up to 4 MiB ahead during each call, and reports the time for which it blocked the sender. Chunks shrink only after a second lost one. [upload-failover.md](../upload-failover.md) has the options and the figures.

**Tests.** `tests/server/test_upload_relay.py`, and `test_upload_returns_to_its_gateway_once_and_is_then_relayed` in `tests/client/test_uploads.py`.
