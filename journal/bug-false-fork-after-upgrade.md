# An upgrade during a rotation of release 0.2.0 records a false fork

**Found by.** The project's own analysis, which had documented it as a limit.

**How it showed.** The upgraded nodes refuse uploads until `teacher dismiss-fork`.

**Cause.** Release 0.2.0 wrote a new key to `secrets.toml` without announcing it in etcd.

**Fix.** **Open.** Accepting unknown keys during the migration from format 2 was rejected. A
rollback to disks of 0.2.0, past a finished rotation, leaves the same files, and the retired key
would then sign. The false alarm loses nothing, and one command ends it.

**Cost.** None.

**Test.** The second test of `tests/upgrade/test_known_limits.py` is expected to fail.
