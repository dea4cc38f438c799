# A PyTorch checkpoint with `teacher.findings` or `image_ids` did not load

A model that tested the clients found it.

## How it showed

A learner saved one of these lists beside its weights. `torch.load` refused the file, so the agent stopped at its next start. YAML's safe writer refused the lists too.

## Cause

[Both became a subclass of `list`](shuffled-image-ids.md) that refuses changes. The pickle of any subclass names a global, which `torch.load` refuses by default.

## Fix

`findings` is now a new plain list at each access, since it has at most 256 names.

`image_ids` is a plain list again, which all objects of one client and set share. The SDK reads the order from a tuple, so `get_batch` and tables do not depend on the list. Whatever pairs the list with an array by position first compares the two, and refuses a changed list: an array upload, `validate_predictions`, `labels`, `is_provisional` and saving `.npy`. The retry of an upload that may be saved is exempt. The agent gives `predict` a list of its own, so a learner that shuffles in `distill` keeps voting.

## What failed

The first fix kept `image_ids` read-only. Only a plain list has a pickle without a global, and a copy at each access would make a loop over `image_ids[index]` quadratic, with up to 10,000,000 images.

The agent at first gave `predict` a new list in each round. A model that tested the fix kept the first list and shuffled it, and its arrays were uploaded. The agent now keeps one list per set (`test_array_is_refused_after_a_change_of_an_earlier_rounds_ids`).

## Cost

The error now comes at the next positional use, not at the change. After its first access, `labels` compares only the length and 64 or more evenly spaced IDs, since programs call it for each sample. That detects a shuffle, but can miss a caller's edit of single entries. Uploads always compare every ID. A client keeps the list of each set whose IDs the caller has read.

## Test

`test_names_are_pickled_without_a_global_that_torch_would_refuse` in `tests/client/test_labelled_rows.py`, `tests/client/test_changed_image_ids.py`, and `test_learner_that_reorders_the_teachers_ids_predicts_in_the_accepted_order` in `tests/agent/test_agent_directory.py`.
