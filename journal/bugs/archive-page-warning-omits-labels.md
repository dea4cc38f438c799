# The warning about a damaged archive page omitted the lost labels

**Found by** a model that tested the operator's tools, as an unconfirmed lead.

**Symptom.** A backup of 0.2.0 with a damaged `index` file lost labels that the restore did not name.

**Cause.** That file is an archive page, without which no node finds its versions' labels. The warning
listed only manifests, receipts and audit records.

**Fix.** Since 82b3bad, it names the labels too. Another model then backed up 165 versions with 0.2.0,
damaged each of the two pages in turn, and restored. Exactly that page's 106 or 35 versions answered 410,
and all others had their original SHA-256.

**Cost.** None.

**Test.** No test asserts this wording.
