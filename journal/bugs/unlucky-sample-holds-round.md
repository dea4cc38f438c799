# A sample without a positive kept a round open for ever

A model that tested the teacher found it on 9c76ab69.

## How it showed

A task had one finding at a prevalence of 0.3%, 20 parts and one absent site. For 22% of the parts the sample had no positive, and such a round never closed. `round abandon` passed the same part on, and `round close` wrongly said that all labels would be lost.

## Cause

No upload passes screening on a sample of independent noise, and a deadline waited for `round.min_uploads` passing uploads, which more sites could not supply. The forecast of `round close` read the coverage of all parts.

## Fix

Screening exists to show that `round.min_uploads` uploads are honest. Once the uploads exceed that by the fault budget, counting shows the same. With enough uploads by either proof, the deadline now ends the wait in three cases, and the round closes one window later:

- It has no trusted labels to lose.
- Every missing site may be faulty. Otherwise faulty sites could hold it open by withholding a class or by causing a dispute.
- The missing sites could not complete a quorum, even if all of them uploaded.

The first version of the fix took the largest roster's budget for that of the network. A model that tested it then closed a round with 46 honest and 30 empty uploads, at a minimum of 62, and held another open with 15 silent sites of 100. Both counts are of all sites, so they now use the budget of all sites.

The last two publish a version that withholds the round's labels, as a complete round with those votes would.

| Option | Outcome |
|---|---|
| Pass an upload whose site passed on the previous part | Rejected: which sites pass is deliberately never stored, and whole rounds would still stall |
| Let `round abandon` skip the part | Rejected: it needs an operator in every cycle, and discards receipts |

A round with a failed screening and fewer than `round.min_uploads` plus the fault budget uploads still waits, because it cannot be told from one that faulty sites have filled. `round close` ends it. `test_sample_without_a_positive_closes_a_round_below_the_minimum_plus_the_budget` is the expected failure.

## Cost

An unlucky round takes one more window.

## Test

`test_sample_on_which_no_sites_agree_holds_no_round_open`, `test_counts_of_all_sites_use_the_fault_budget_of_all_sites` and `test_missing_sites_that_may_be_faulty_get_one_more_window` in `tests/admin/test_close_forecast.py`.

The fix made `test_overdue_round_names_its_sparse_uploads` intermittent: it failed in one of two whole runs. Its eight sparse uploads of nine sites now end the wait, so its remedy showed only for a moment before the round closed. It now sends seven, with which the round stays open, and also requires the remedy 2 s after the deadline. Its file then passed 20 of 20 runs.
