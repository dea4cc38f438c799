# After a rollback, agents dropped versions that the cluster had kept

A model that checked the promises saw this once. It did not reproduce.

`test_running_agent_keeps_every_version_that_a_rollback_keeps` in `tests/agent/test_agent_directory.py` rolls back the disks under a running agent. The agent keeps exactly the checkpoints of the kept versions, also in release 0.3.0.

By reading, a node calls a version lost only if it has no manifest with that signature, and the agent drops only checkpoints whose last version is lost. Two intended behaviours would look like the report. The agent keeps at most `--max-checkpoints`, so the last clean checkpoint can precede kept versions. And a retraction that the rollback undid has already deleted its checkpoints. The run was not recorded, so neither is confirmed. Nothing was changed.
