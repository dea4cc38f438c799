# Keeping old versions as patches

## The problem

Every node kept every version whole: 25 to 29 MB each at 1,000,000 images and 20 findings, or about
250 GB a year, although a patch had 2.9 MB (prototype measurements on 2249c7a). Versions cannot be
recomputed, so each must stay available byte for byte.

## Options

| Option | Assessment |
|---|---|
| Erasure-code the old files across the nodes | It saves nothing on three nodes, and needs repair and rebalancing of its own |
| Apply patches forwards from an older whole version | Pruning the oldest versions would then have to write a new whole one first |
| Decide by a rule on the version number alone | A node would delete a file without evidence that the patches reproduce it. Patches across a restore or an upgrade need not |
| **Subtract patches from a newer whole version, and record that in the archive** | Chosen |

A patch is a difference modulo 256, so it works in both directions. When the coordinator archives a
version, a worker subtracts the next version's patch from that version's codes. Only if the SHA-256
equals the manifest's does the archived record say `has_codes: false`, and the nodes then delete the
file like any other that nothing refers to. Any failure keeps the version whole.

Every 24th version stays whole, as do version 1 and those on both sides of a new proxy set or a gap
in the numbers.
Versions that an earlier release archived also stay whole.

## Figures

With 60 distilling sites on one node (`benchmarks/round.py local --sdk --distilling --rounds 8 --set
storage.kept_state_count=1`), the patches of versions 4 to 8 had 3.5 to 3.6 MB, and `provisional`
3 kB. With a 24th of the 20 MB `codes` file, an old version takes 4.4 MB per node.

Computing a version took 0.16, 0.6 and 1.07 core-seconds with 1, 12 and 23 synthetic patches of
3 MB. A node starts from the nearer whole version, so it usually needs at most 12. Downloads of old
versions wait for each other and use at most a fifth of a core; a retraction does not wait for them.

## The cost

Patches have as many copies as the whole files had, so the loss of a minority still loses nothing. A
backup has one copy, and there one damaged file could have lost 23 versions. Chains therefore run in
both directions, and a single damaged patch between two whole versions loses no labels. Two damaged
patches lose the versions between them. One loses the versions before it if no earlier whole version
is connected, which only pruning causes. A restore rebuilds a damaged whole version from the patches,
and names each version that it cannot reach. An [independent check](independent-check-0.3.md) found
that the first design did neither, and kept no whole version at the start of a chain.

The scrubber hashed 10 MB a second without end, which took about 8% of the node process's CPU time
in a profile of one realistic round. With a sixth of the bytes to check, 2 MB a second completes a
pass as often as before.
