# A list of masked rows lost its masks

A model that tested the clients found it.

## How it showed

The masked cells counted as votes. A file object, and a path that begins with `~$`, also raised errors that are no `PetrelError`.

## Cause

`np.asanyarray` drops the masks of a list's items. A file has a method `detach`, as a tensor does, and `Path.expanduser` fails for an unknown user.

## Fix

Such a list becomes one masked array. The other two inputs are a `PredictionError`.

## Cost

None.

## Test

`test_list_of_masked_rows_abstains_on_the_masked_cells` in `tests/client/test_labelled_rows.py`.
