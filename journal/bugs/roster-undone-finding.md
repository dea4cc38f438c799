# A roster took an undone finding

A model that tested the operator's tools found it.

## How it showed

After `f3` became `F3` and then `f3` again within a round, `site approve --finding f3` approved the undone `F3`, and all votes on `f3` were ignored.

## Cause

Names were matched in any letter case against the findings of every set.

## Fix

They are matched against the newest set only.

## Cost

None. Such a roster must be approved again.

## Test

`test_roster_never_takes_an_undone_finding` in `tests/client/test_array_order.py`.

The finder's script accepts without an ID after three updates, which is now refused. A copy with the ID passes.
