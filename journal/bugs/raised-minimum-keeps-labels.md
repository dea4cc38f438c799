# Partial rounds kept labels with fewer votes than the manifest's minimum

A model's check of the promises found it before 0.5.0, whose manual then excepted it from P5.

## How it showed

After `min_contributors` rose from 4 to 7, the next manifest stated 7, and still had the other parts' labels of 6 votes.

## Cause

A partial round copies the other parts from its parent, and the state has no vote counts.

## Fix

If a round's minimum exceeds that of its parent's manifest, it withholds every other part, as it already did for an emptied roster. Each part returns at its turn. A retraction's manifest has the settings of the version that it restores, so the comparison also holds after one. The exception is gone from P5.

[The design of partial rounds](../partial-rounds.md) had rejected this, because earlier versions still have those labels. But the promise is about each version, and a reader relies on its manifest. Storing a vote count in each cell would keep more labels, but changes the state's format for a rare event.

If a restore loses the latest version's files, the state comes from an ancestor, whose minimum is not compared.

## Cost

After a raise, coverage falls to one part, and recovers within one cycle.

## Test

`tests/admin/test_raised_minimum.py`, which also compares each version with `Aggregator`.
