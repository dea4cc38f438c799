# The SDK of 0.2.0 cannot verify a retraction after a rotation and a restore

A model that listed the project's known limits reported it, and it reproduces: `petrel download` of 0.2.0 fails with a signature error. It is not fixed.

A retraction repeats the latest round's number, and that SDK accepts only the key of that round. Later SDKs refuse that key once they know it as retired, so the newest key signs. A manifest is immutable and has one signature, so it cannot satisfy both released SDKs, and no change was tried. The failure is a refusal, and ends with the next version or an upgrade of the SDK.

`test_released_sdk_downloads_a_retraction_that_follows_a_restore` in `tests/upgrade/test_released_sdk_retraction.py` is expected to fail.
