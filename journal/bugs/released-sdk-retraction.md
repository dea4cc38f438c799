# The SDK of 0.2.0 cannot verify a retraction after a rotation and a restore

**Superseded** by [the refusal of vote version 1](../vote-version-1.md), which ends the use of these SDKs.

A model that listed the project's known limits reported it, and it reproduces: `petrel download` of 0.2.0 fails with a signature error. It is not fixed.

No change to the cluster can fix it. That SDK accepts a manifest only under the key of the manifest's round, and a retraction repeats the latest round's number. That leaves two options, even with a separate copy of the manifest for that SDK:

- Sign with that round's key. It is retired, and may have been stolen, so it must sign nothing new. Later SDKs also refuse it for a new version.
- Name a round of the newest key. No such round is published yet, so `wait_for_teacher` would return the retraction as the teacher of a round whose uploads it lacks.

A third option was tried on a restored cluster's documents with that SDK's verifier: the authority also endorses the newest key from the retraction's round on. The retraction then verified, but that round's earlier manifest and its receipt no longer did, because the SDK has one key per round. It stores the endorsement for ever, so the attempt replaces a temporary refusal with a permanent one.

The failure is a refusal, and ends with the next version or an upgrade of the SDK.

`test_released_sdk_downloads_a_retraction_that_follows_a_restore` in `tests/upgrade/test_released_sdk_retraction.py` is expected to fail.
