# A limit of one request per second stopped uploads

**Found by** a model that tested the operator's tools.

**Symptom.** With `limits.requests_per_second` of 1, every SDK upload ended with `rate_limited`.

**Cause.** Each retry sends a GET and then a PATCH, and the GET used the only request.

**Fix.** New values must be at least 2. The test with all settings at their lowest then showed that
an upload expires during its wait after a 429, if the idle timeout is 1 s. So one of the two
settings must be at least 10. The idle timeout is at least 1 s, because it also applies to the
request that would raise it.

**Rejected.** A change of the SDK would not help the released ones.

**Cost.** Those values are refused.

**Tests.** `tests/admin/test_extreme_settings.py`.

The finder's script treats the new refusal as a failed set-up, and exits with 2. A copy that then
sets the nearest accepted values passes.
