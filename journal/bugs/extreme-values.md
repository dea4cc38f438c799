# Extreme values stopped publication, or got status 500

**Found by** a model that tested access control.

**Symptom.** With `min_contributors` of 3,000,000,000, no round was published. A shape of 3,900
digits, a backup time in the year 1 and a file name of 5,000 digits got 500.

**Cause.** None had a bound.

**Fix.** Each is refused with a 4xx. New values of `noise_sigma_logits` and of the period also have
a minimum, because the privacy loss divides by them. The bounds apply only to new values, so stored
settings still decode. A cluster that has stored such a value needs `config set` and `round
abandon`, as before.

**Cost.** Values that never worked are refused.

**Tests.** `tests/admin/test_extreme_settings.py` publishes a round with all settings at their
lowest, and at their highest. `tests/server/test_request_limits.py` has the inputs, and sends the
longest accepted and malformed requests to every route.
