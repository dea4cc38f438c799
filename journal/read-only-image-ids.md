# `image_ids` is read-only

This design brought back [the checkpoint bug](bugs/read-only-list-in-checkpoint.md), so [an independent check](independent-check-0.5-sdk.md) replaced it with the first option below.

## Problem

`image_ids` was a shared plain list, and `Teacher.labels` compared 64 of its entries with the original. Two swapped IDs passed that check, and got each other's labels.

## Options

Times are CPU time per access with 1,000,000 IDs, over three runs on a loaded machine.

| Option | Time | Still pairs wrongly | Breaks |
|---|---|---|---|
| Compare every ID in `labels` | 1.3 ms, or 22 minutes for a loop over `teacher.labels[index]` | If the caller read `labels` before the edit | Nothing |
| Return a new list each time | 17 to 19 ms | If the caller sorts the returned list and uploads an array, which was refused before | Nothing |
| A tuple | None | Never | Edits, `frame.loc[image_ids]`, `+`, and silently `==` with a list |
| **A subclass of `list` that refuses changes** | None | Never | Edits, `torch.load` of a file with the list itself, and YAML's safe writer |

Only an immutable sequence closes the gap, and it deletes the shared lists and five checks. The subclass breaks less than a tuple: comparisons and `frame.loc` are common, and checkpoints with every image ID are not.

## What failed

The subclass pickles as a plain list, but that still names the global `list`. PyTorch 2.13 allows only a few built-in callables, and none of them returns a list. So that incompatibility returns, now as an upgrade step: store `list(teacher.image_ids)`. Such a file is intact, and loads after `torch.serialization.add_safe_globals([list])`. `findings`, which learners do store, remains a new plain list.
