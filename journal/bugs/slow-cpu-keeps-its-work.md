# A node with a third of its CPU kept all its work

A model found it in a national run.

## How it showed

One server lost most of its CPU time to other tenants. `petrel status` called it ready, and the burst and the publication waited for it.

## Cause

Only the disk and the link had a verdict, and each role looked at its own selection of flags.

## Fix

A node measures its available cores, and every role uses one definition of a fit node. [The design](../slow-cpus.md) has the options and the figures.

## Cost

Each node takes a sample of 0.9 ms once or twice per second. Omitting one holder of 27 stores 4% more bytes, and omitting two 9%.

## Test

`tests/server/test_slow_cpus.py` and `tests/server/test_fitness.py`.
