# The scan limits honest sites that use a released SDK (open)

**Superseded** by [the refusal of vote version 1](../vote-version-1.md), which ends the use of these SDKs.

**Found by** a model that tested the fixes of the rule.

**How it showed.** Among 100 honest sites, the 15 with the SDK of 0.3.0 were limited on three rare findings.
After a conversion to a reordered proxy set, honest sites were limited in 16 of 179 simulated networks; it
was 9 before split rows, and 6 without a conversion. Neither real cluster had a wrong label.

**Cause.** Their stored votes do deviate together on few images, because they saturate, or round to the few
levels of a split row.

**Failed attempt.** Skipping the images whose scatter a split row's local step explains left 15 of the 16
networks. Ignoring saturated votes cannot work: colluders can send the same bytes to lower a rare finding's
positives. Split rows stay, because the wrong labels that they removed were worse.

**What changed.** The status had blamed abstentions for labels that saturated votes withhold. Its cause and
remedy now name both.

**Test.** `tests/aggregation/test_released_sdk_limits.py` is an expected failure.
