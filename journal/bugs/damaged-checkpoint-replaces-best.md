# A damaged file became `best/`, with a provenance that verified

**Found by** a model that tested the built-in learner.

**Symptom.** One zeroed block in `checkpoints/N/model.onnx` made the agent overwrite the intact
`best/`, and record the new digest. Probabilities changed by about 0.15. A zeroed block in the
cache's backbone went into every later checkpoint. `health.json` stayed healthy in both cases.

**Cause.** Files were hashed when they were copied to `best/`, not when they were made. The repair
let the two copies' scores decide, but the learner does not read `model.onnx` to evaluate, so its
damage was always a tie. The backbone's checksum was verified only at a start.

**Fix.** `state.json` has the SHA-256 of each checkpoint's files, from when they were saved. Each
load, each copy to `best/` and the check in each round use them, and the repair by score is deleted.
A checkpoint without an intact copy is excluded from `best/`, with a warning. The backbone is hashed
while it is copied, and converted again on a mismatch, provided that its source is unchanged.

A directory of 0.5.0 gets its digests at the first start: those of the best checkpoint from
`provenance.json`, and the others from their files. Earlier damage to those others stays unknown.
An older directory has no `provenance.json`, so the agent refuses to choose if the two copies differ.

**What failed.** A model that tested the fix found two regressions. A read error counted as damage, so
one round without permissions excluded every checkpoint, and a collapsed one became `best/`; it is
now retried. The digests also covered the targets of symbolic links, which a site may edit; these are
now hashed only for `provenance.json`.

**Cost.** Each load reads the checkpoint once more. A learner that changes a checkpoint after `save`
now has a damaged one. A damaged latest checkpoint without a copy stops the votes until it is
deleted, as one that does not load always did.

**Tests.** `tests/agent/test_checkpoint_digests.py`, `tests/learner/test_released_directory.py`, and
`test_damaged_cached_backbone_is_converted_again_before_an_export`.
