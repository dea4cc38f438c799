# `round.min_uploads=1.000` stored 1

**Found by** a model that tested the core.

**How it showed.** An integer setting took a thousands separator for a decimal point.

**Cause.** The conversion accepts any number without a fraction.

**Fix.** One to three digits followed by `.000` are refused for an integer setting.

**Cost.** None.

**Test.** `tests/protocol/test_setting_values.py`.
