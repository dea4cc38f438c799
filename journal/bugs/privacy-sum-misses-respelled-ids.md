# The privacy sum omitted a task that spelled the same images differently

A model that tested the operator's tools found it on 9c76ab69.

## How it showed

One task had the ID `0001`, and others `1` and `0001.png`. One prediction file was uploaded to all of them, but `privacy report` summed none.

## Cause

The report compared IDs as text, while uploads and proxy-set updates match other spellings.

## Fix

It uses the two matching functions of a proxy-set update.

## Cost

A report with another task on the same findings but other images matches both lists of IDs. Unrelated sets that are both numbered from 1 count as overlapping.

## Test

`test_privacy_sum_has_the_tasks_that_spell_the_same_images_differently` in `tests/admin/test_lost_tasks.py`.
