# Of two overlapping `site approve --withdraw` commands, one was undone

**Found by** a model that tested the access control.

**How it showed.** Both exited with 0, and the site kept one of the two findings. `--add` had the same
gap.

**Cause.** The command sent a whole roster, which it had computed from an earlier list of the sites.

**Fix.** The request names the roster that it replaces in `previous_findings`. After a conflict, the
command reads the rosters again.

**Cost.** One optional field, which nodes of 0.3.0 refuse, so `--add` and `--withdraw` need upgraded
nodes.

**Test.** `test_overlapping_roster_edits_both_apply` in `tests/admin/test_overlapping_commands.py`.
