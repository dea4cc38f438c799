# The curl procedure left errors and old results under the results' names

**Found by** a model that read the manual.

**Symptom.** In a shell without `-e`, a refused upload still ended with a `receipt.json` or a
`labels.npy`, which was an error document or an earlier round's file.

**Cause.** `--fail-with-body --output` stores an error's body, and nothing deleted earlier results.

**Fix.** A response gets its name only after a success, each round first deletes the previous
results, and labels with a wrong digest are deleted. `--fail` would hide the cluster's message.

**Test.** `test_refused_upload_leaves_no_receipt_and_no_labels`.
