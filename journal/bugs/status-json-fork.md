# `petrel status --json` exited with 0 during a fork

**Found by:** a model that tested the operator's tools.

**How it showed:** A monitoring script that tested the exit status missed that publication had
stopped.

**Cause:** The fork's check excluded `--json`.

**Fix:** The command prints the document and exits with 1, as it does for a full disk.

**Cost:** A script that reads the document during a fork must accept exit status 1.

**Test:** `tests/admin/test_status_command.py`.

The finder's script exits with 2, because the node now recognizes its copied data directory. A
copy of the script that runs `node declare-lost` passes.
