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

One case remains. A site accepts a set after the last backup, the cluster is restored, and a state directory that never saw the acceptance uploads before one that did has connected. The records of this client and of the cluster are identical to those of a history in which the site never accepted, where it must keep its order without any action. Only the scores differ, so on a cluster with a lost history, an array is refused if it agrees with the teacher only in a later set's order. That costs such a site a teacher download per upload while a successor of the same shape exists. It departs from the promise that `upload` only warns of what `validate` finds. Keeping that promise gives a wrong answer: with the check disabled, `test_array_in_the_order_of_a_lost_acceptance_is_refused` gets a receipt for scores in other cells. A download has no such evidence, so no rule can return the right order in both histories.

An attempt refused teachers instead, whenever the cluster has a lost history and the accepted set has a successor. It failed `test_restore_changes_no_order`, by refusing a site whose order was certain. After any restore, every later update would have stopped the downloads and agents of all sites until they accept it, although a site must be able to keep its order.

A narrower refusal works, and is kept. It applies if a later set preceded the recovery or was added in its first round, and the site has selected no set since. It refuses only `.npy` files, because a `Teacher` and a table carry their image IDs. `test_labels_without_ids_are_refused_while_an_acceptance_may_be_lost` shows it. A site that had not accepted that set must then accept its own once, although a restore otherwise needs no action of sites. `GET /v1/site` has the field `may_have_lost_acceptance` for it. Sites that were enrolled after the recovery were exempt at first, until a model that tested the fix enrolled a lost site again (`test_labels_without_ids_are_refused_if_the_enrolment_was_lost_too`).

The earlier order remains for a program that ignores a teacher's `image_ids`, and for a `.npy` file if the update was lost too and has not been repeated in that round, or a fork is not acknowledged yet. Where the update is lost, no record differs from those of a restore that lost nothing, so only a refusal of every site after every restore would cover it. `test_download_has_the_order_of_a_lost_acceptance` is expected to fail.

## Cost

Metadata format 4 has the table `array-orders` and `Site.initial_order`. `GET /v1/site` has two more fields, and `POST /v1/site/array-order` is new. A site may replace its record 32 times in a round, because a rising set number no longer bounds its writes.

## Test

`test_scheduled_site_keeps_the_order_of_its_template`, `test_restore_changes_no_order` and the seeded `test_random_history_keeps_every_score_and_label_in_its_cell` in `tests/client/test_array_order.py`.
