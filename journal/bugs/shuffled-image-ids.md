# Shuffling `teacher.image_ids` moved labels and scores

A model that tested the clients found it.

## How it showed

A training loop shuffled that list in place. `get_batch` then returned other images' labels, and the next array followed the shuffled order.

## Cause

One mutable list defined the order for every teacher and upload of a client.

## Fix

The SDK keeps the order in a tuple, and refuses arrays while the caller's list differs from it. The first fix made the lists refuse changes, which [broke PyTorch checkpoints](read-only-list-in-checkpoint.md); that file has the present design. A public tuple would break `frame[findings]`.

## Cost

A program that changes `image_ids` in place and uses arrays gets an error, and must copy the list.

## Test

`test_caller_cannot_reorder_the_shared_proxy_set` in `tests/client/test_labelled_rows.py`, and `tests/client/test_changed_image_ids.py`.
