# A fault test demanded the repair of a file that nothing refers to

**Found by** a model that ran `test_saved_uploads_survive_successive_minorities` on a busy machine. It failed once with "blobs with too few copies: history-1-...".

**Cause.** `require_repair` expected every blob with a quorum of copies to be repaired or deleted. A coordinator that is killed between the replication of a history file and its transaction leaves a file without a record. Its successor seals the content with another nonce, so under another name. Nodes repair only recorded blobs, and delete the others when their round is archived, because until then a late transaction could still record them. This test archives no round. Nothing was lost, so the expectation was wrong.

**Fix.** `require_repair` exempts a history file that etcd's table of history files lacks. Every other blob, and every recorded history file, is required as before. No limit, timing, workload or seed changed.

**Test.** With a temporary patch that stalled the coordinator at that point, the earlier form failed with the same message, and the new form passed. The files of the run that first failed were not kept.
