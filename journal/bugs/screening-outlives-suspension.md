# A suspended site still counted as passing

**Found by:** a model that tested the storage and the rounds.

**How it showed:** A site was suspended after the screening. The round closed at its deadline below
the quorum, and the version had no label.

**Cause:** The record of a successful screening was never invalidated.

**Fix:** The record counts only if it is newer than every site's record, and is written only if no
site changed during the screening. Deleting it at each change was rejected, because a new success
after the deadline would grant another window. It is deleted only once the uploads no longer pass.

**Cost:** Each change of a site repeats one screening.

**Test:** `tests/admin/test_round_quorum.py`.
