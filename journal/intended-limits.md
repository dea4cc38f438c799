# Limits that stay on purpose

These limits of 0.3.0 are outside the fault model, undecidable from the input, or intended. The reasons
come from reading; no row is a new run. [The rule's limits](limits-of-the-rule.md) are open bugs instead.

| Limit | Why it stays |
|---|---|
| The newest commits are lost if declared, erased, restored and damaged disks exceed a minority | No remaining disk need have them. On two nodes one did, and [that is fixed](bugs/two-nodes-lose-uploads.md) |
| A restore abandons unpublished rounds, and undoes what followed the backup | A backup is promised to contain no upload, and cannot contain later events. Publication [waits for the operator](bugs/recovery-revives-lost-changes.md) |
| A backup with several damaged patches loses versions, and one without either copy of `image-keys` cannot be restored | The damage exceeds [the backup's redundancy](old-versions.md). The restore names what is lost |
| A retry counts in the next round too, if the state directory is lost or the key is new | The request equals that of a site that votes again with an unchanged model |
| A caching proxy replays an old manifest to a client other than the SDK | The request never reaches the cluster |
| A complete CSV that is cut inside its last number is uploaded | It has the bytes of [a valid file without a final line ending](client-prediction-files.md) |
| `validate` misses some swapped columns of weak models, and warns about some correct files | [The two kinds of file overlap](ambiguous-tables.md), so it only warns |
| After restarts lose the quorum, the cluster waits for every node or for `declare-lost` | A silent node may be [the last holder of a commit](restart-rules.md) |
| A node exits on an unexpected exception in a required loop, or when its launcher dies | Its state is then unknown. The other nodes serve until the service manager restarts it |
| A site that was offline while all original nodes were removed needs new endpoints | No address that it knows belongs to the cluster any more |
| A withdrawn image under another ID is released again, beyond the reported loss | The cluster sees only IDs, never images |
| `node declare-lost` is not in the audit log | The log is in etcd, which has no quorum when the command runs |
| A restore charges every lost round at the least noise, and schedules in the skipped numbers take effect at once | The lost rounds are unknown, and a smaller charge or jump could [understate the loss or reuse a number](high-water-marks.md) |
