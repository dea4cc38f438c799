# The status and the first scan blocked every node at the documented limits

A model that tested the documented limits found the status. The others showed in a run with 20,000 uploads of 256 findings, under a sampler that recorded the stacks of each late event loop.

## How it showed

With 20,000 sites and 256 findings, the first `petrel status` after a publication silenced each node in turn for 4 to 6 s. With 20,000 uploads, version 1 was not published: planning its scan blocked each node for 4 s, the peers declared each other unreachable, and that failed both attempts that I watched.

## Cause

Tables of sites x findings have five million cells, and the statistics have 190 MB. They were built or decoded on the event loop, the tables with a Python step for each cell.

## Fix

| Work | Longest block before, CPU s | Change |
|---|---|---|
| Status, findings, site list and site categories | 4 to 6 (elapsed) | The categories are an array of bytes. A thread derives the reports, once for concurrent callers |
| Site histories and upload checks | Not measured | Each site's entry stays encoded until it is needed. The stored format is the same |
| Planning the scans | 3.1 to 4.8 | A thread |
| Decrypting and decoding the statistics | 0.7 | Two steps in a thread |
| Opening a closed round after a restart | 0.9 | The uploads' keys, 0.4 s of that, are derived in batches. The result was not timed |
| The inputs of a node's findings | 1.3 | A job without limited sites copies no table |

A thread alone would not do. One call of msgspec holds the GIL for a whole document, so large answers are encoded site by site. Five million Python steps in a thread would also have competed for the GIL for seconds.

## Result

Three nodes shared five cores of a busy machine, in one run. The first status took 1.9 s and the next 0.05 s. None of 22 requests to operator and site routes, nor `petrel status` or a backup, made a loop late by 0.25 s, the sampler's threshold. The analyses of that run were computed for two findings and reused for the others. [The entry on 20,000 sites](../twenty-thousand-sites.md) lists what remains.

## Cost

These reports share the pool of CPU threads, so on a node with one core a status can wait for a step of a publication. Problems list findings in column order, instead of by their first site.

## Test

`tests/admin/test_status_work.py` counts the Python lines that the event loop runs, and the calls that decode the statistics on it. `tests/server/test_workspace_batches.py` counts the keys per iteration. No test covers the threads of the scan's plan.
