# The longest step exceeded the guarantee

A property test [found it by chance](../chance-failures-in-tests.md). With a window of 52 codes, an update took a trusted label 2.25 widths past unanimous honest votes, where the guarantee was two widths and 2 codes.

The step may be 2.25, and the noisy mean distance a whole width. Lowering the largest step would have slowed every finding with under half of its votes inside the window. So `combine_shard` limits the move itself to two widths. That is post-processing, and affects only updates whose mean distance is near a whole width.

`test_longest_step_stays_within_two_widths_of_a_wide_window` in `tests/aggregation/test_release.py` was an expected failure, and now passes. So did 1,500 further random cases with a correct calibration, and 1,500 with a wrong one.
