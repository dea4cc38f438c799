# A second key rotation kept the leaked keys

**Found by** a model that tested the operator's tools.

**Symptom.** While a rotation was pending, `cluster rotate-keys` reported new keys and generated
none.

**Cause.** The command could not tell the repetition of an interrupted run from a new request. For
the same reason, it reused a staged key of any age.

**Fix.** `unfinished-rotation.json` in the cluster directory names the key of a run that has not
reported success. Only a repetition within a day reuses that key, and it prints when the key was
generated. Otherwise the command generates a key or, while a rotation is pending, fails and names
the remedy.

**Rejected.** Replacing the pending generation would lose receipts, which are already encrypted with
it.

**Cost.** Repeating a successful rotation in the same round now exits with 1. A rotation that 0.3.0
left unfinished gets new keys, which must be copied to the nodes again.

**Tests.** The last three tests of `tests/admin/test_directory_lock.py`. The finder's script treats
the new refusal as a failed set-up, and exits with 2.

A copy that repeats the command in the next round passes. A file that leaks between an unfinished
rotation and its repetition on the same day still has the new keys. The command cannot know of that
leak, so it prints their time and the remedy.
