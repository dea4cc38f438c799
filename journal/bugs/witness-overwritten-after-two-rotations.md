# A node overwrote the witness's manifest after two lost rotations

A model that tested the operator's tools found it.

## How it showed

A return to machine snapshots lost a rotation, a retraction and a second rotation. The witness's key raised a fork, but its manifest went from version 5 back to 2 before the acknowledgement. The next version built on the retracted one.

## Cause

The witness has only the newest key, and the one before it had signed the manifest. No node knew that key, so the copy counted as damaged.

## Fix

While a fork has a lost key, the witness's manifest is proof without a known signer. No token can write that copy, and an unknown signer is then expected.

Two designs were rejected. Keeping the copy until the acknowledgement supplies the keys omits it from the dry run, and fails if the cluster directory lacks them too. Storing every key would also need a fork to record several lost keys.

## Cost

During such a fork, a copy that was altered in the bucket but still decodes is accepted as evidence. Without a lost key, it still raises only a fork that the operator can dismiss.

## Test

`test_witness_proves_a_retraction_between_two_lost_rotations` in `tests/admin/test_witness_faults.py`.
