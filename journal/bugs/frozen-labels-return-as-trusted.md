# Frozen labels were published, and returned as trusted

## How it showed

A model that tested release 0.5.0 on a real cluster found it. A finding fell below its quorum, and the votes on 100 images rose to 0.87. Their provisional labels stayed at 0.02 for 15 rounds. With a roster, they returned as trusted, at 0.07.

## Cause

A cell that has had a quorum moves only while it has one, so that colluders cannot move it meanwhile. But it was still published, and it returned without a support test.

## Fix

Such a cell is withheld. After two rounds without a quorum it is *stale*, and is tested in the round of its return, in place of that round's update. The count of missed rounds uses the bits that hold an unverified cell's evidence.

Letting the center follow its votes meanwhile would have kept the provisional labels. But colluders could then choose the value from which a trusted label returns, and a third first release would cost privacy.

The first fix counted from 0 in states of version 6, so their frozen labels still returned untested; a second model showed that with a real upgrade. A tier below trusted now counts too. Tasks with classes needed [a further fix](frozen-class-returns-after-upgrade.md).

## Cost

- A finding that the network has outgrown has no provisional labels either, until it gets a roster. Colluders who complete a provisional cell's quorum once can have it withheld, where it used to freeze.
- Near the quorum, that model saw honest networks regain 55% to 97% of their labels in the first round. With more than the default noise, the test takes more rounds.

## Test

`test_labels_that_lose_their_quorum_are_not_published_while_their_votes_have_moved` in `tests/aggregation/test_raw_predictions.py`, and the `interrupted` networks of `test_generated_networks.py`, fail on 0.5.0. `test_release.py` covers states of version 6.
