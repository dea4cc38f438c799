# Shuffling `teacher.image_ids` moved labels and scores

A model that tested the clients found it.

## How it showed

A training loop shuffled that list in place. `get_batch` then returned other images' labels, and the next array followed the shuffled order.

## Cause

One mutable list defined the order for every teacher and upload of a client.

## Fix

The lists of image IDs and findings refuse changes, also after pickling. A copy per access would make `image_ids[index]` linear in the set's size, and a tuple would break `frame[findings]`.

## Cost

A program that changes either list in place gets a `TypeError`, and must copy it.

## Test

`test_caller_cannot_reorder_the_shared_proxy_set` in `tests/client/test_labelled_rows.py`.

The finder's script now stops at that `TypeError`. It passes when it shuffles a copy.
