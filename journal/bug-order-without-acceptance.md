# A site's array order changed without an acceptance

A model that tested the clients found it.

## How it showed

A site that was scheduled to join exported its template, and the operator then swapped two findings. The site's array counted under the swapped findings, with a receipt. A site that was enrolled again after a restore had the same result.

## Cause

The cluster derived a site's first set from its first round at every request. The client took any higher set number for an acceptance on another machine, although a restored cluster reuses set numbers.

## Fix

The order is now a record of a set's ID, whether the site accepted it, and a timestamp. The cluster writes it at the enrolment, and only the site replaces it. The migration stores what the earlier formats would have derived.

Each state directory keeps a copy per site, and no longer only per token, so a rotation does not lose it. Of two copies, the later acceptance wins or, without one, the earlier enrolment. A client whose copy wins presents it to the cluster. If the cluster has lost the set too, the client converts its uploads and teachers itself. If the cluster's copy wins without being an acceptance, the order is uncertain, and the client refuses arrays and teachers until the site accepts a set.

## What failed, and what remains

The first version wrote a separate record at each enrolment. That made 151 operations for 50 sites, above the 128 that the transaction tests allow, so the first order is a field of the site.

One case remains. A site accepts a set after the last backup, the cluster is restored, and a state directory that never saw the acceptance uploads before one that did has connected. The records of this client and of the cluster are identical to those of a history in which the site never accepted, where it must keep its order without any action. Only the scores differ, so on a cluster with a lost history, an array is refused if it agrees with the teacher only in a later set's order. That costs such a site a teacher download per upload while a successor of the same shape exists. A download has no such evidence, so no rule can return the right order in both histories.

An attempt refused teachers instead, whenever the cluster has a lost history and the accepted set has a successor. It failed `test_restore_changes_no_order`, by refusing a site whose order was certain. No narrower condition exists, because an update that the operator repeats after a restore looks like a new one. So after any restore, every later update would stop the downloads and agents of all sites until they accept it, although a site must be able to keep its order. `test_download_has_the_order_of_a_lost_acceptance` is expected to fail.

## Cost

Metadata format 4 has the table `array-orders` and `Site.initial_order`. `GET /v1/site` has two more fields, and `POST /v1/site/array-order` is new. A site may replace its record 32 times in a round, because a rising set number no longer bounds its writes.

## Test

`test_scheduled_site_keeps_the_order_of_its_template`, `test_restore_changes_no_order` and the seeded `test_random_history_keeps_every_score_and_label_in_its_cell` in `tests/client/test_array_order.py`.
