# A close replaced a complete teacher with an empty one

Three models found it independently on 9c76ab69, with honest sites and default settings.

## How it showed

A few sites were late. In a task with classes, one class then lacked its quorum; or two model families became equally large, and so disputed the only finding. The round closed at its deadline, or by `round close` without `--allow-empty`, and its version had no trusted label.

## Cause

The close predicted the publication with a second, simpler copy of the rule, in two places. Both accepted a quorum on any one column, although the classes of an image are trusted only together. Neither ran the dispute test.

A third cause appeared during the fix. A passed screening is recorded once, because a quorum only grows. A dispute does not: the first uploads can agree, and later ones can contradict them.

## Fix

`Screener.loses_all_labels` is the one prediction, for the screening, the deadline and `round close`. It needs a quorum on every class, and `screen_finding` now takes the rule's own calibration step. For a partial round it asks whether that part has trusted labels. A close at the deadline repeats it on the current uploads, and deletes the recorded screening if it has become wrong. [The wait is bounded](unlucky-sample-holds-round.md).

| Option for the late dispute | Outcome |
|---|---|
| Require a screening of exactly the current uploads | Rejected: a stream of late uploads would postpone the close until a gap |
| Repeat the whole screening at the deadline | Not needed: one finding with a quorum decides a multi-label task |

Uploads that commit between that check and the close are not considered. A round with every site's receipt still closes whatever its votes are.

## Cost

A close at the deadline first screens one finding, or every class, if uploads have arrived since the last screening. A complete round does not. Neither was timed at full size.

## Test

The first three tests of `tests/admin/test_close_forecast.py`. The finders' script for eight late sites of 60 expected two more windows. Those eight are within the fault budget of 9, so the round now waits one, and that script was run with its late uploads inside that window.
