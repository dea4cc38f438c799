# The backup unit could not start on a mounted disk

**Found by.** A model that tested the deployment, with systemd 252 in a virtual machine.

**How it showed.** With a file system mounted at `/var/lib/petrel-backup`, every start failed with
`238/STATE_DIRECTORY`.

**Cause.** With `DynamicUser=yes`, systemd renames the state directory into `/var/lib/private`, and
a mount point cannot be renamed.

**Fix.** The unit has the static user `petrel-backup`, and states the protections that `DynamicUser`
implied. The finder started such a unit on a mount. The final file has not run under systemd, which
the development machine lacks, so the finder's script exits with 2 there. The manual's restore steps
also gained the `chown` whose absence the finder noticed.

**Cost.** The installation needs `useradd`. An existing backup is in
`/var/lib/private/petrel-backup`, and must be moved.

**Test.** `tests/admin/test_units.py` checks only the text of the units.
