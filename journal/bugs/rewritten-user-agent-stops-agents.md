# A proxy that rewrote User-Agent stopped agents after a restore

**Found by** a model that ran agents behind a TLS-inspecting nginx. This was a regression of [an earlier fix](latest-version-falls-after-restore.md).

**How it showed.** After a restore, those agents got 503 at every step, and `best/` kept the lost version. With two of four sites behind the
proxy, the round never reached its minimum, and only a publication ends the 503.

**Cause.** The node recognized the SDK by an exact `User-Agent`, which proxies append to or replace.

**Fix.** The SDK sends `Petrel-May-Lack-Versions`, the header with which the node marks such an answer. The refusal of an SDK before 0.5.0
had the same exact comparison, and now accepts appended products.

**Rejected.** `Petrel-Endpoints-Version`, which every SDK sends, because the manual tells plain clients to send it too. Dropping the `User-Agent`
altogether would put every agent of 0.5.0 into this deadlock, so it still counts. Those agents remain affected if a proxy replaces the whole value.

**Test.** `test_sdk_learns_of_a_restore_with_a_rewritten_user_agent`.
