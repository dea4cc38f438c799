# An upgrade during a rotation of release 0.2.0 records a false fork

**Found by.** The project's own analysis, which had documented it as a limit.

**How it showed.** The upgraded nodes refuse uploads until `teacher dismiss-fork`.

**Cause.** Release 0.2.0 wrote a new key to `secrets.toml` without announcing it in etcd.

**Fix.** **Open.** Accepting unknown keys during the migration from format 2 was rejected. A
rollback to disks of 0.2.0, past a finished rotation, leaves the same files, and the retired key
would then sign. The false alarm loses nothing, and one command ends it.

**No fix is possible.** Take a snapshot of every machine while the rotation is unfinished, finish it, and
return to the snapshots. The nodes and the cluster directory then have exactly the bytes and the file times
of this case, although the earlier key is retired and may have leaked. A rule that accepts the one state signs
with a retired key in the other. Releases from 0.3.0 on announce a key in etcd before they write it, so the
upgrade from 0.2.0 is the only one with this alarm.

**An upgrade node by node** stops the cluster until the last node has started. That stays too: nodes of
different peer protocol versions must not serve together, because they write different records and votes,
and a recovery needs every node's answer, because a silent one may be the last holder of a commit. The
upgrade steps therefore stop all nodes first.

**Cost.** None.

**Test.** `tests/upgrade/test_fork_upgrade.py` checks the alarm and its remedy. The upgrade steps name both.
