# One slow clock of two closed a round before its window

**Found by** a model that tested the core.

**How it showed.** Only two nodes answered, one clock was minutes behind, and the coordinator restarted. The round closed
before its signed window began, and punctual sites got 410.

**Cause.** Without an earlier offset, the coordinator chose the lower of two clocks. The round's correct `opened_at` then
looked like that of a wrong clock, so the window was planned again.

**Fix.** The newest round's `opened_at` breaks the tie: a choice that precedes it by over 30 s gives way to the higher
median, if that does not. This applies at each poll, because the first can precede the loading of the metadata.

**Cost.** None measured. Two clocks cannot show which is right: one that is behind by less than the round's age is still
chosen, which delays the schedule and closes nothing early. If a fast clock of two opens the first round, it is kept.

**Tests.** `test_slow_one_of_two_clocks_moves_no_window_after_a_restart` in `tests/faults/test_round_deadlines.py` fails on
0.5.0 for either node. `tests/metadata/test_schedule.py` tests the choice.
