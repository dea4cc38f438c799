# One failed request stopped a backup to a bucket, or a restore

**Found by** two models that put relays between the commands and the store.

| How it showed | Cause | Fix |
|---|---|---|
| A backup that ran alone blamed another one, and left the index's copy outdated | boto3 repeated an applied write whose response was lost, and got 412 | After a refusal, the object is read. If it has the written content, the write has succeeded |
| The same message on a store that matches only unquoted ETags | Every 409 and 412 counted as another writer | If the object is unchanged, the write is repeated, alternately without and with the quotes. The last refusal is an error of the store |
| A connection that closed inside a body ended `restore` or `verify` | The retries of boto3 do not cover the body | The object is requested again |
| With listings that lag by a second, each run copied one file and failed | A file that was not listed after its write counted as deleted | That check is gone, and the next backup hashes such a file. The index and its ETag are read, not listed |

The deleted check protected nothing: a backup that deletes files has committed, so the other's commit
fails.

**Rejected.** `HeadObject` for one file's status. Its time has whole seconds, which a listing's need
not have, and its errors have no body that names their cause.

**Cost.** One read after each refused conditional write.

**Tests.** The last four of `tests/admin/test_object_storage_faults.py`. They intercept the calls of
boto3 to a real server. Neither Ceph nor Swift was run.
