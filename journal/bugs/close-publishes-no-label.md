# The offered `round close` replaced a full teacher with an empty one

**Found by:** a model that tested the dashboard in a browser.

**How it showed:** 26 sites uploaded, 6 of them constants. The remedy was `petrel round close`, and
its version had no label.

**Cause:** Only the coordinator screened, and it recorded only success. Neither the status nor the
command knew whether any finding had a quorum.

**Fix:** Any node screens on demand and caches the result. The remedy offers the close only if a
finding has a quorum, and no longer blames the sites if the screening could not run. The command
asks a new forecast route first. The API's close is unchanged, because programs rely on it.

**Failed attempt:** The quorum first counted the uploads that pass the pairwise screening. That
refused to close a round of 170 weak honest sites, to which the rule gives every label. It now calls
the rule's own screening.

**Cost:** A script that wants such a version must pass `--allow-empty`. The command takes one
screening longer.

**Test:** `tests/admin/test_round_quorum.py`.
