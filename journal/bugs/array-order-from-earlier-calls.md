# Arrays were read in another order, and their labels were published as trusted

**Found by** a model that tested the clients.

**Symptoms.** Each gave a receipt for scores in the wrong cells.

1. In partial rounds, an unnamed array of `get_round_image_ids()` was still accepted after an update had
   reordered the findings. Whole rounds refused it.
2. With `PETREL_PROXY_SET_ID` on an earlier set of the same shape, an array of `get_round_image_ids()` was
   read on that earlier set.
3. After a restore and a repeated enrolment, the 0.4.0 SDK took the enrolment's set for one that the site
   had accepted.

The same mechanism also refused a right array: after one failed upload, two parts counted as listed.

**Cause.** The client inferred an array's part from the calls before the upload (`listed_part_ids`), which say
nothing about the columns. For whole sets, it promised that inference and did not make it.

**Fix.** The inference is deleted, so an array of a part must name that part. A default set does not name an
array once a call has returned another set of that shape, which the cluster selected. For a default from the
environment, the state directory records that. Earlier calls can thus only cause a refusal, and never select an order. Once the cluster has lost a
history, nodes refuse new uploads of SDKs before 0.5.0 with the upgrade step. They recognize them by the
missing `Petrel-Scored-Proxy-Set`.

**Options.**

| Option | Result |
|---|---|
| Clear the listed parts after a failure | An old array then passes as the next part |
| Let `get_round_proxy_set` return the default set | A program that follows updates would stay on the old set |
| Refuse a default that differs from the round's set | Staying on an earlier set is the documented use of a default |
| Send `array_order` to the 0.4.0 SDK again | Code for that release alone. It would also cover downloads |

A first version kept that fact in memory, and only once `image_ids` had been read, so that a job could poll
for updates. A second model broke it with `proxy-set export --round`, and with a job that read only `findings`.

**Downloads of the 0.4.0 SDK** equal those of 0.5.0, so a node cannot refuse them, and the first fix left them.
But that SDK refuses by itself if `/v1/site` says so, in two fields that later ones ignore. After a lost history,
`array_order` makes it refuse a changed set, and `may_have_lost_acceptance` a `.npy` file, also with a new state
directory. Its messages advise `proxy-set accept`, whose 404 now names the upgrade. A response that it cannot
decode was rejected, because that error names no remedy and stops its safe downloads too. The test is
`test_download_keeps_its_order_after_a_restore_and_a_repeated_enrolment`.

**Cost.** Programs that uploaded a part's array without its ID must pass it. So must a job that only polls
the newest set, after an update that keeps the shape. A model showed that one export thus stops the running
jobs of a state directory. The refusal stays, because any of them may read the exported file, but the export
now warns, and the update's procedure names the set first.

**Reproductions.** The two scripts that upload an unnamed part now name it in their first round, or in every
round where the array is right. Their checks are unchanged.

**Tests.** `test_default_set_does_not_name_an_array_once_another_sets_ids_were_read`,
`test_variable_does_not_name_an_array_once_a_command_has_exported_another_set`,
`test_cluster_equals_the_aggregator_and_charges_once_per_cycle` and
`test_upload_after_a_restore_is_refused_with_the_upgrade_step`.
