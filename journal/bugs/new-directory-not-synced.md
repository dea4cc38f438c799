# A power cut could lose a new cluster directory or new credentials

**Found by** a model that read the code for missing directory syncs.

**Symptom.** Under `strace`, `cluster init` and `site add` synced their files and their directory, but
not the parent of a directory that they had created.

**Cause.** Both called `mkdir` instead of `create_directory`.

**Fix.** They use that function. The traces of `backup create`, `backup restore` and a node's first start
showed no other remaining entry without a sync of its parent. An upload's path was not traced.

**Cost.** One sync for each new directory. Missing parents of an output directory are now private too.

**Test.** `admin/test_directory_syncs.py`, which checks the order of the system calls. It needs no power
cut, so ext4's journal hides nothing from it.
