# Sites waited for rounds that could have no teacher, and `check` passed although uploads failed

**Found by** models that tested the tasks and the clients. The first symptom was a known issue.

| Symptom | Cause | Fix |
|---|---|---|
| After a restore, a wait for a lost round lasted until its timeout. If all sites waited, none uploaded | The poll reported that round as closed | It reports it as abandoned, with the cause |
| In a closed task, `check` passed, waits lasted until their timeout, and a finite agent retried for ever | Closing a task opens another round, and no answer to a site showed the closure | `/v1/site` has `is_task_closed`, and the poll reports that round as abandoned. The agent also counts a 401 or 403 behind a `NotSavedError` as a refusal |
| `check` called a full state directory writable | It only took a lock | It writes and syncs a record |
| `receipt verify` called another task's receipt not genuine | It used the client's task | It uses the receipt's, which the signature covers |

The polls' fix is in the node, so the 0.5.0 SDK gains it too. The receipt route still reports an unknown earlier
round as closed, because a lost page of the archive may have had a published one.

**Tests.** `test_wait_for_a_round_that_a_restore_has_lost_ends` and `tests/client/test_further_tasks.py`.
