# Sites with long rosters could not be enrolled together

**Found by** a model that tested the operator's tools.

**Symptom.** `site add` of 50 sites, each with 255 findings of 100 characters, got `body_too_large`.

**Cause.** A batch always had 50 sites, whatever its size.

**Fix.** The command and the SDK choose a batch size at which the rosters fit.

**Cost.** Such batches are smaller, and each is atomic by itself.

**Tests.** `tests/admin/test_long_rosters.py`.
