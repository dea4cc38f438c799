# An interrupted upload reported an unknown outcome, and lost its order

A model that tested the clients found it.

## How it showed

Ctrl-C during `upload --wait` printed "Outcome unknown". The site accepted a set of the same shape, and repeated the command as advised. The array counted in the new order, although the manual said that an unknown outcome keeps the first order.

## Cause

The command reported every interrupt as unknown, but an upload [keeps its order](refused-upload-old-order.md) only from its last chunk on.

## Fix

An interrupt is "Not saved" unless the record of these predictions is unresolved. The manual says that a kill before the last chunk keeps no order either. Keeping it would bring back the linked bug.

## Cost

Such an interrupt has exit status 1 instead of 75. Before the predictions are read, the outcome is still unknown if the state directory has any unresolved upload, because it may be this one.

## Test

`test_interrupt_before_the_last_chunk_is_not_saved` in `tests/client/test_repeated_calls.py`.
