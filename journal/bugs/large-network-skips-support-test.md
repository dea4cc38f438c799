# Large networks skipped the support test too early

## How it showed

A model that tested the teacher on a real node found it. Among 1,000 sites, the fault budget attacked cells with 325 votes, and 6.6% were trusted beyond the guaranteed distance. The guarantee allows 1%.

## Cause

A cell with 2b + 24 votes needed no [support test](../support-test.md). That margin assumed the smallest noise, but a first release's noise grows from 160 votes on.

## Fix

The margin follows the noise at that number of votes. Cells are tested below 212 votes among 600 sites, instead of 204, and below 353 among 1,000. The test replaces another pass, so the privacy loss is the same.

## Cost

Cells in that range whose votes scatter widely can stay provisional.

## Test

`test_large_network_keeps_99_percent_of_attacked_labels_near` in `tests/aggregation/test_accuracy_limits.py` fails without the fix. It also checks that cells without an attack stay trusted.
