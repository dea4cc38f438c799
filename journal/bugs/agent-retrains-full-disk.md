# On a full disk, the agent trained on one teacher for ever

A model that tested the clients found it.

## How it showed

`--rounds 1` never ended, and the site voted in no further round.

## Cause

A partial checkpoint took the last block, so the skip of the teacher could not be committed. An `OSError` did not count toward the exit.

## Fix

A failed checkpoint is deleted, the agent continues from its state in memory, and a lasting local error ends a finite run with status 1.

## Cost

None.

## Test

`test_agent_skips_a_teacher_reports_the_full_disk_and_votes_again` in `tests/faults/test_agent_disks.py`.
