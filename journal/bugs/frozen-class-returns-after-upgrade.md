# A frozen class returned with its old labels after an upgrade

## How it showed

A model that tested the upgrade from 0.5.0 found it, and it was [left open](frozen-labels-return-as-trusted.md). A class that regained its quorum in the first round after the upgrade was trusted without a test.

## Cause

Version 6 counted no missed rounds, so only a tier below trusted shows that a cell is stale. With classes, the stored tier is the row's, and version 7 lowers it for many other reasons. So the rule ignored it.

## Fix

`replace_labels` now marks a trusted cell whose tier it lowers, with a free value of the count of missed rounds. Any unmarked cell with a lower tier is stale, so the exception for classes is gone. A cell that a partial round withdraws has the mark too, because it has missed no round of its part.

## Result and cost

Among 60 sites, a class lacked its quorum for ten rounds of 0.5.0, while 100 of 1,000 images changed their grade. In the first round after the upgrade, 13 trusted rows were wrong, and now none is. The state does not show which class was frozen, so all classes of such a row are tested: 90% of the rows are trusted in that round instead of 97%, and 98% after eight.

## Test

`test_class_that_version_6_of_the_rule_froze_is_stale`, and the test after it, in `tests/aggregation/test_release.py`.
