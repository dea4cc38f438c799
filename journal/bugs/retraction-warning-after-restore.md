# After a restore, a site got no warning of a retraction

A model that tested the clients found it.

## How it showed

A site downloaded versions 1 to 3. The operator restored a backup with versions 1 and 2, and retracted version 2. No command at the site mentioned the retraction, or the loss of version 3.

## Cause

The client tested only the highest version that the site had received, and relied on a retraction covering all later versions. After a restore, its range ends at the last version of the backup.

## Fix

The site's delivery record now holds the manifest, so the client warns of each retraction that this manifest did not list and that ends before it. Once any call learns of a lost version, it presents the delivered manifests of all sites in the state directory, and records which are lost. Each such site is warned with its next teacher, without a further request.

## Cost

`delivered.json` is a manifest instead of a number, and the state directory has one empty file for each lost version. A restore costs one request for each distinct delivered version.

## Test

`test_sites_are_warned_once_of_a_loss_and_of_a_retraction_before_it` in `tests/client/test_unusable_versions.py`.
