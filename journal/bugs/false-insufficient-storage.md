# Uploads got 507 although the disks had space

**Found by:** a model that tested the core.

**How it showed:** Uploads that started while peers returned were refused as `insufficient_storage`.

**Cause:** The holders were chosen before the registration, and compared with the operational nodes
after it.

**Fix:** Both come from one view, and only members count.

**Cost:** None.

**Test:** `tests/server/test_gateway_errors.py`.
