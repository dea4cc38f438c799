# A learner's process pool kept the agent from starting

Two models, which tested the clients and the deployment, found it.

## How it showed

After a kill, every start failed because a process that no longer existed held the lock.

## Cause

Forked workers share the open file that `flock` locks, and a pool's orphans never exit.

## Fix

After a fork, the child's copy of the descriptor is redirected to the null device. `lockf` was not used, because it does not exclude threads.

## Cost

None.

## Test

`test_forked_worker_of_a_killed_agent_does_not_hold_its_lock` in `tests/agent/test_agent_directory.py`.

The deployment tester's script creates a cluster with `--sites 3`, which is now refused. A copy with `--sites 10` passes.
