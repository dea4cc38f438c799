# An independent check of the new features of 0.5.0 in one sequence

A model that wrote none of the code followed the manual with the `petrel` commands and the SDK, at
commit bc4ba299. It read source only for the receipt's fields and to explain the finding below.

The cluster had three nodes in three regions on one shared machine, and `witness_url` on a SeaweedFS
server on loopback. Each of two tasks had five sites of its own, one site in common, and one
download-only site. Both had the same proxy set of 3,000 images and 3 findings, but independent true
labels, and all sites shared one state directory, so that a confusion of the tasks would show.

## What held

The last run passed all 819 checks. Every round below ran in both tasks.

| Step | Result |
|---|---|
| A round, `cluster rotate-keys`, and two rounds | Both tasks published across the rotation |
| `cluster restart` with two uploads in each open round | The other four uploads completed those rounds |
| `backup create` and `verify` on `s3://`, SIGKILL, deletion of all data directories, and `backup restore` | All earlier teachers returned. Each task resumed with its own `round resume --confirm-repeated` |
| Rounds, a second rotation, a restart, and `petrel download` by the download-only sites | All succeeded |
| A second backup to the same prefix | It verified, with 98 files |
| A rotation, two rounds, and a rollback of every node directory to before that rotation | Both tasks stopped publishing and named the witness, before any site had connected |
| `teacher acknowledge-fork` in each task | It refused until the nodes had the new `secrets.toml`. Publication then resumed above the lost versions, and the SDK told the sites of their lost uploads and teacher |

Each new teacher had a higher version, and a correlation above 0.8 with its own task's labels and under
0.1 in magnitude with the other's. At seven points, one of them between the restore and the resumption:

- A download-only site fetched every surviving version, starting from an empty state directory. The labels
  equalled those of the first download, and its upload was refused.
- The common site's surviving receipts verified, and the cluster returned the same signed fields. A receipt
  of the other task raised `VerificationError`.
- A voting and a download-only site of the other task were refused by the SDK. Over HTTP, all three nodes
  answered them with 403 for the proxy set, the round, the manifest, the labels and an upload.

## What broke

**A rollback that only the witness reveals still accepts uploads under the retired keys.** A site with an
empty state directory, and credentials from before the rotation, got a receipt in each task while
publication was stopped. If the rotation followed a leak, the leaked secret protects those uploads.
The witness's manifest has a key that the nodes lack, and `Witness._check_copy` then calls `declare_fork`,
which stops only publication. A newer key at a site or in `secrets.toml` is documented to refuse uploads too.
The acknowledgement abandoned both rounds, so no version used them. This check did not fix it.

Three messages mislead:

- `site add --download-only` ends with advice on rosters, which do not apply to that site.
- Its upload first logs that the site "is not approved" for each finding, and only then gets the right refusal.
- `node declare-lost NODE_DIRECTORY 0 1 2` on node 0 of a serving cluster is rightly refused, but says only
  `node_indices is [0, 1, 2]; expected some of [1, 2]`.

## Mistakes of the check

- It first compared whole receipts, and reported 50 differences. The receipt route adds the unsigned
  `round_state` and `teacher_version`; without them, all were equal.
- The first rollback replaced the directories with copies. The nodes recognized those by themselves and
  waited for `node declare-lost`, which says nothing about the witness. The second overwrote the files in
  place, which keeps their inodes as a snapshot does.

## Not checked

- Load, faults during a step, an outage of the store, and Amazon's own S3.
- Latency between regions, the choice of the nearest node, and the loss of a region.
- A restore from the second backup, or from one that lacks later versions.
- `dismiss-fork` after the witness's declaration, and an upload before the acknowledgement by a site that knows the newer key.
- The receipts of the other sites after their uploads, and the routes that are not named above.
- Retractions, proxy-set updates, changes of the nodes, `task close`, and the agent.
