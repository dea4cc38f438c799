# `best/` was chosen on stale, leaked or missing validation data

**Found by** models that tested the built-in learner and real label tables.

| Symptom | Cause | Fix |
|---|---|---|
| After an added finding, new checkpoints scored 0.90 on three findings and old ones kept 0.98 on two, so `best/` froze | Only a start scored the checkpoints again | Each evaluation has a digest of its validation data. If it differs from the lineage's, all checkpoints are scored again before one is added or dropped |
| After a spreadsheet dropped leading zeros, old checkpoints scored 0.95 with a true AUROC of 0.84 | The split hashed the cell's text | `.split.npz` in the agent's directory records each image's part by its SHA-256. A patient with any training image, or with a copy of one, is trained on |
| `Patient.ID` and `MRN` were ignored, and the score was 1.000 with a true AUROC of 0.83 | Four names were known | The customary names are matched. Without a patient column, the log and `health.json` name the unused columns |
| A start while the archive was offline deployed a collapsed checkpoint, and the agent never voted again | Any remainder was scored, and private images were never read again | They are tried again in each round. The learner fails, and the agent retries, while over half of some finding's positives or negatives, and at least five, are on images that were readable before |
| Without a positive validation image, every checkpoint "scored 0.5000" | No check | The log and `health.json` say so, and name the findings that the score omits |

**Options, none of them measured.** Recording only the training images would leave a fifth of a
fifth for validation after an edit. Excluding the earlier checkpoints would give `best/` to the
latest, even a collapsed one. A record in each checkpoint would put digests of private images into
the deployed directory. A known image overrides its patient ID, since an export that numbers its
patients anew would otherwise move most validation images to training each time.

**Directories of 0.5.0** have no record. The first start computes it from the table as 0.5.0 read
it, so an edit before the upgrade stays unknown.

**What failed.** A model that tested the fix found that a newly matched column `MRN` joined every
validation image to a training image. All scores became 0.5, and `best/` a collapsed checkpoint. If
new IDs would take over half of the validation images, these now stay, with a warning that advises a
new directory. Without a record, every absent file also counted as lost, which stopped sites whose
tables had always listed some; the earlier release's cache now says which files it read. Several
customary patient columns, or one with gaps, give a warning instead of a new refusal.
A second model emptied only the positives, with ten images per positive patient, and `best/` fell from
an AUROC of 0.96 to 0.46. The rule now also applies to each finding's positives and negatives.

**An edit that removes a class.** If the table itself lost all validation positives, every checkpoint was scored 0.5
again, and an inverted one became `best/`. Such an evaluation now replaces no score. A new checkpoint scores 0.5, so it
does not displace a significantly better one, and all are scored again once the labels return. Refusing the table was
rejected, because the site would stop voting. Until then `best/` does not advance, and `health.json` says so.

**Cost.** A load reads the private images' cache entries twice. The record has up to 24 bytes per
image. A site that deletes most of a finding's images must delete their rows too.

**Tests.** `tests/learner/test_checkpoint_scores.py`, and the two tests of the patient column in
`tests/learner/test_labels.py`.
