# One flipped bit in a spill file cost the whole round

A model that tested the upload path found it on 9c76ab69.

## How it showed

In a burst beyond the buffer budget, one bit of a file in `data/tmp` was flipped. The site got a receipt, but no node could decrypt its upload, so the round could only be abandoned.

## Cause

A batch that exceeds the budget waits on disk without a checksum. The fragments' checksums and the parity are computed after it is read back, so every holder stored the damaged ciphertext as intact.

## Fix

One function now appends to the spill file, and hashes what it writes with XXH3. The read compares the digest, and fails the attempt with `not_durable`, so the site sends the body again and the close waits for it.

The other places where an upload rests before it is fragments were read, and were right: the file of a converted body and a recovered prefix are both authenticated by AES-GCM. Decrypting the spilled slices again would also have worked, but costs more than a hash and needs each slice's boundaries.

An upload that 0.5.0 has already stored in this state is still unreadable, and the error does not name its site.

## Cost

Spilled bytes are hashed twice; batches in memory are not hashed. It was not timed.

## Test

`tests/storage/test_spill_files.py`. Its 12 cases with damage fail on 9c76ab69. The finder's script, on three real nodes, passes.
