# The site distribution

## Problem

A site had to install 534 MB and a C compiler, nearly all of it for the server.

## Decision

`client/hatch_build.py` packages the site's command modules and everything that they import from `src/`. A symbolic link fails in a Windows checkout, setuptools selects whole packages and cannot put `../src` into a source distribution, and a list of files would go stale. With the import closure, a wrong import shows as a server package or an undeclared dependency in a test.

The two look-ups of `protocol/_codes.c` have NumPy versions, which a test compares on all 65,536 bit patterns. The 4-bit votes were already NumPy.

## Size

The first build took 119.9 MB (126 MB on disk), against a limit of 120. NumPy is 76 MB of that, and the `zstandard` wheel 25 MB. The backport of the standard library's `compression.zstd` takes under 2 MB, and brought the total to 97.5 MB (103 on disk). On 20 million cells it gave identical deltas and patches in no more CPU time, so the server uses it too. pyarrow adds 197 MB, and is an extra.

## Checks during an upload

Comparing with the latest teacher would put a download before every upload, at the busiest time. Comparing after the receipt would let an interrupt hide a saved upload, and a retry count again in a later round. So an upload compares first, with the cached teacher, and downloads one only if the site has none.
