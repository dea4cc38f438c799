# A slow clock postponed the collusion scan

A model that tested wrong clocks found it on 9c76ab69.

## How it showed

With the coordinator's clock behind, a round's scan and the deletion of its uploads waited until the next close.

## Cause

The scan yields to the downloads of a new teacher, whose age was this node's time less the agreed time of the publication. That age stayed 0.

## Fix

The age is at least the monotonic time since the node first considered that version.

## Cost

None.

## Test

`test_wait_for_downloads_ends_although_the_clock_is_behind` in `tests/server/test_node_load.py`.
