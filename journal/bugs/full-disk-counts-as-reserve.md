# A full disk counted as a reserve against a region's loss

A model that tested regions found it on 9c76ab69.

## How it showed

With one full disk among three regions, the status and `petrel_region_loss_tolerated` said that any region may be lost. After such a loss, every upload got 507.

## Cause

Both counted the ready nodes, and a node with a full disk stays ready.

## Fix

They count the nodes that can store uploads, and so does the number of further nodes that may fail. A node with pending repairs or another storage fault still counts.

## Cost

None.

## Test

`tests/admin/test_full_disk_tolerance.py`.
