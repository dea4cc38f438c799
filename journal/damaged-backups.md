# Damaged backups

## Problem

On commit 2249c7a, one damaged file of a year-old version stopped a whole restore, and
`backup create` exited 0 over a truncated file. The choices below were reasoned and tested, not timed.

## Restore

| Option | Assessment |
|---|---|
| Prune every version up to the damaged one | Needs no new record, and throws away intact versions |
| Fall back to the newest intact version, and call the later ones lost | Rounds, histories and receipts refer to those versions, and sites hold their manifests |
| **Record the names of the lost files** | Chosen. Nodes stop fetching them, and each reader has one fallback |

| Lost file | Fallback |
|---|---|
| Labels | The version answers as a pruned one. If it is the latest, the next round builds on its parent |
| Smoothing state, provisional labels | The state is estimated from the labels, and first releases are charged again |
| Patch | Sites download the whole labels. An archived version that only this patch reproduces is lost, and named |
| Key index | Rebuilt from the receipts. Dropping it would let an old upload count twice |
| Archive page | Its versions count as a lost history, so that a site which holds one raises no fork |
| Histories, statistics | They start again, or show no categories until the next version |

The index, the archive pages and the proxy sets' files are small, and much depends on each, so a
backup has them twice. Rebuilding labels from the parent's and the patch was not built.

## Routine checks

Hashing a year of hourly versions at every backup reads about 90 GB at 10,000,000 cells. Size and
time alone miss a flipped bit. Each backup therefore hashes what has changed, and 4 GiB of the rest,
the longest unchecked first: with hourly backups, that year is covered once a day.

## Knowing that backups run

The request for the index proves only that a backup began. The command now reports its completion,
and the status counts from the index's time. A cluster without any backup counts from its creation or
upgrade, so that a new one does not start with a warning.
