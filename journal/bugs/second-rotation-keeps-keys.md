# A second key rotation kept the leaked keys

**Found by** a model that tested the operator's tools.

**Symptom.** While a rotation was pending, `cluster rotate-keys` reported new keys and generated
none. Another model showed that it also activated the leaked keys of a rotation that had been left
unfinished three rounds earlier.

**Cause.** The command could not tell the repetition of an interrupted run from a new request.

**Fix.** `unfinished-rotation.json` in the cluster directory names the key of a run that has not
reported success. A repetition reuses it only with `--continue`, or within 15 minutes in the same
round, and prints when it was generated. Otherwise the command generates a key or, while a rotation
is pending, fails and names the remedy. A restore still takes the newest key, even a staged one: the
directory cannot know whether it was committed, and any file that has it also has its predecessor.

**Rejected.** Replacing the pending generation would lose receipts, which are already encrypted with
it. A first fix reused staged keys for a day, which left the second find. Always requiring
`--continue` would make the released procedure, to copy and repeat, loop for ever.

**Cost.** Repeating a successful rotation in the same round exits with 1. A later repetition without
`--continue` gets new keys, which must be copied again.

**Tests.** `tests/admin/test_directory_lock.py`. The first finder's script treats the new refusal as
a failed set-up, and exits with 2. A copy that repeats the command in the next round passes.
