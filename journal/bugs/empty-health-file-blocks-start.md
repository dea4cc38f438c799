# An empty `health.json` blocked an agent's first start

**Found by** a model that read the agent's code.

**Symptom.** The file is not synced, so a power cut can leave it empty or filled with zeros. Before
the first checkpoint, the agent then refused its directory as another program's. The test writes
such a file; no power was cut.

**Fix.** Such a file has nothing to lose, so the agent replaces it. It is no evidence that
`checkpoints/0` is the agent's. Syncing the file instead would cost a flush at every step.

**Test.** `test_lost_content_does_not_block_the_first_start`.
