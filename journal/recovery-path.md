# One recovery path, lost receipts and the history ID

This replaces the estimates and the handling of retired keys in [high-water marks](high-water-marks.md).

## Problem

A restore and an acknowledged fork each had their own transaction and their own estimate of the lost
privacy. Evidence had two recording paths, and a third mechanism moved sites' schedules when a possibly
forged manifest made round numbers jump. Three wrong answers remained:

- Ten sites got receipts, all disks returned to snapshots from the same round, and all ten called the
  cluster. The round was published without them, and nobody was told. Sites presented only manifests.
- Two restores without a shared file could sign different documents under equal numbers.
- The reported privacy loss was too low while a fork was pending, and after a restore from an old copy of
  the cluster directory.

## Presenting the last receipt

| Option | Assessment |
|---|---|
| Look the receipt up with `GET /v1/rounds/R/receipt` | Tells the site, but gives the cluster no proof. For an archived round it decodes every site's receipt, so a round would cost the square of the sites |
| Present it after every long poll | A calculated 600 more linearizable reads per second at 6,000 waiting sites |
| Present it when the teacher arrives | One more round trip in every teacher wait, and the round is already published |
| **Before an upload, with the latest manifest, at the start of a wait, and after all of its polls have failed** | Chosen. A rollback restarts every node, so it breaks every poll. The cluster answers from the key index |

On three loaded loopback nodes with eight sites, the request's median of 15 was 12 ms for an open round and
13 ms for an archived one, beside 8 and 7 ms for `GET /v1/rounds/current`. A job sends two per round.

The fork record has only the receipt's round, time and history ID, because its digest and key must not be
stored in plaintext. `get_receipt` and uploads log the fork instead of raising it. Otherwise an agent would back
off, although uploading again is the remedy.

## The history ID

Each recovery draws 128 random bits, which later receipts and manifests carry. The first history has none.
The 0.4.0 SDK verifies unknown fields but drops them from the receipts that it returns, so an ID in every
cluster would have made every such copy unverifiable.

We expected the ID to be only a label, and found two decisions that need it:

- A round with receipts stays open through an acknowledgement. By its number alone, a receipt that a second
  rollback loses in that round would count as acknowledged.
- The last common version was the newest one with a lower number and an earlier time. After two independent
  restores that version is not common, and the estimate subtracted a loss that the other history never had.

## The bound on the lost privacy

The plan was to enforce a maximum rho per hour, to charge that for the elapsed time, and to delete the
privacy events. We did not build it. A limit that can be raised has the same gap as the events, since an old copy
of the cluster directory lacks the raise. A fixed limit must allow the least noise that the network will ever use.
One version costs 0.031 at the default noise of 16, 32 at 0.5 and 800 at 0.1. So either `config set` and
`round close` stop working, or one lost hour is charged like 1,000 to 25,000 real ones.

Instead, one function now extrapolates from the last known version of the lost history, whether that is a backup's,
the last common one or a site's. These are the ratios of the estimate to the true loss, over 300 seeds of
`simulate_rollback` in `tests/metadata/test_forks.py`, whose noise changes at random between 4 and 0.5:

| Evidence | 0.4.0: minimum, median, 90th percentile | Now |
|---|---|---|
| A manifest | 1.00, 1.18, 12.9 | 1.00, 1.23, 4.5 |
| A receipt | 1.02, 1.31, 18.9, if declared | 1.00, 1.60, 24.6 |
| A declaration | 1.02, 1.31, 18.9 | The same |

With a manifest, the round that was open is now charged too, as in a restore. A receipt gives a looser bound than a
declaration, which we had not expected: it is charged until the detection, and not only until the next version.

We also considered charging an undated rollback as the longest interval at the worst settings, which would delete
the search over intervals. One early trial with a period of 0 would then charge 36,000 versions for an ordinary
hour, so the search stays.

Two additions close the gaps:

- Every fork records an estimate at once. Reports and manifests show it as `unconfirmed_rho`, and every epsilon
  includes it. An acknowledgement moves the loss into the ledger, and a dismissal drops it, so a forger cannot
  raise the ledger.
- Each node keeps its manifest with the highest loss in its [reference directory](reference-directory.md), and
  charges it after a recovery as a site's would be.

If the cluster directory, all reference directories and all sites lack a change, the inputs equal those of a cluster
that never made it. The manual has that as a limit.

## Retired keys

Such evidence no longer makes round numbers jump, which deletes the shifted schedules from upload admission,
enrolment and the reports. The cost is that a real rollback of this kind reuses round numbers until the operator
acts on its alert. Version numbers still jump, because two teachers under one number are a wrong answer.

Stopping publication for it would have deleted the second fork record too. We rejected that, because a key rotation
must end a thief's power to stop the cluster.
