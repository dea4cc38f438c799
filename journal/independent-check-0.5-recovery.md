# An independent check of the forks and restores of 0.5.0

A model that wrote none of the code tested [the reference directory](reference-directory.md) and
[the recovery path](recovery-path.md), mostly on one node with eight sites.

## What broke

- **A node kept proof of a lost version, and used it only after the acknowledgement.** A volume snapshot lost a
  version with a noise of 0.1, and the cluster directory lacked that change. The true rho was 15,200. The privacy
  report gave 19.5 during the fork, and `recoveries.json` recorded 20. `dismiss-fork` succeeded too, which frees
  the lost version's number. The reference manifest is now evidence of a pending fork, as a site's is
  (`tests/admin/test_reference_manifest.py`).
- A receipt whose archive a restore had lost got 404, because the handler caught another error type. The SDK
  ignored that answer.

## What held

- Up to 36 receipts of one site recorded no fork after abandonments, a key rotation, a retraction, archival,
  pruning, a suspension, a token rotation and a restore.
- An upload that starts during the outage of a rollback presents the earlier receipt. We guessed that an upload
  in progress would overwrite it unseen. That upload names its round, so it failed with `round_not_open` instead.
- After a restore, group limits stay, a damaged file with a pruned parent does not stop publication, and
  retention with a period of 30 days ends no node.
- The 0.4.0 SDK uploads, downloads and reads its cache after a restore, and 0.5.0 opens its state directory.
  Its copy of a receipt lacks `history_id` and does not verify, but that of `GET /v1/rounds/R/receipt` does.

## What remains

- A restore understates the loss if nothing that survives has a change to lower noise. An enforced maximum rate
  would prevent that at a price, so it is a known issue again, with its expected-to-fail test.
- Evidence with a retired key leaves round numbers unchanged until the acknowledgement, which now has a test.
- By reading only: a receipt is recognized by its round and idempotency key. A client that uses the key again for
  another body after a rollback hides the loss. The API requires a new key for each upload.

## Not tried

A container engine, a container that is recreated without its reference volume, real block snapshots, more than
three nodes, and a rollback to a snapshot from before the upgrade.
