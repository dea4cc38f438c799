# A command reported damage while the agent replaced `best/`

**Found by** a model that tested the site's commands beside a running agent.

**Symptom.** With a delay of 5 s in opening one file, three of four `petrel predict agent/best` failed with a
SHA-256 mismatch. Without the delay, none of 59 did.

**Cause.** The command read `provenance.json`, each file and then the model by their paths, and the agent renamed
the directory between them. `petrel provenance verify` had the same race. The agent's own reads are not concurrent
with a replacement.

**Fix.** Both commands repeat the read, at most ten times, if the directory's inode or change time has changed.

**Rejected, not measured.** A directory descriptor does not help, because the agent deletes the old files. A lock
would let a slow reader stop the agent.

**Limit.** If each of the ten reads spans a replacement, the error says so. That ended one of four commands with the
delay above and rounds without a pause. A command that starts between the two renames reports that `best/` does not exist. A copy by another
program can mix two checkpoints, which `petrel provenance verify` detects.

**Cost.** Two `stat` calls.

**Test.** `tests/learner/test_replaced_best.py`.
