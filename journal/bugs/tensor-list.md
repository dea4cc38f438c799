# A list of tensors raised `RuntimeError`

A model that tested the clients found it.

## How it showed

`[model(x) for x in images]` raised PyTorch's error, which is no `PetrelError`.

## Cause

Only a single tensor was detached, and only `ValueError` was translated.

## Fix

Each tensor of a list is detached, and any other failed conversion is a `PredictionError`.

## Cost

None.

## Test

`test_list_of_tensors_is_read_or_refused_as_a_prediction_error` in `tests/client/test_labelled_rows.py`.
