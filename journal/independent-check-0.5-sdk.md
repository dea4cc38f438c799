# An independent check of the SDK of 0.5.0

A model that wrote none of the code tested [named arrays](named-array-order.md), [`image_ids`](read-only-image-ids.md), [the upload salt](upload-salt-rotation.md) and URLs as paths, on clusters of one node. It also wrote the four fixes, and saw a test of each fail first.

## The 0.4.0 SDK counted a retry twice

That SDK encodes a retry again with the current `upload_salt`. After a rotation, or after the upgrade of a cluster whose keys had been rotated, it built another body and uploaded it to the next round.

| Option | Result |
|---|---|
| An upgrade step | The site does not control rotations, and the double count is silent |
| Change the salt at the site's next upload | That upload can have an unknown outcome too |
| Refuse that SDK after a rotation | A routine rotation would stop its sites |
| **Keep `upload_salt` constant, and add `rotating_salt`** | Chosen. It deletes a flag per site and two upgrade steps |

Only the last option was built. A site's salt now ends with its credentials once the site upgrades its SDK, and not before.

## A checkpoint with `image_ids` did not load

The 0.4.0 manual promises a plain list, and no subclass has a pickle that `torch.load` accepts. A tuple breaks `frame.loc[image_ids]` and the shuffling of `image_ids[:]`. A new list per access costs 18 ms for each `image_ids[index]`, and cannot notice that the caller has sorted it before an array upload.

So the shared plain list is back, and every use of an array compares all IDs. Once a program has read `image_ids`, an access of `labels` takes 0.10 to 0.12 ms with 100,000 images, and 0.69 to 0.95 ms with 1,000,000 (CPU time, three runs on a loaded machine). A loop over `teacher.labels[index]` then spends 12 to 16 minutes per 1,000,000 samples, so the manual says to read `labels` once.

One case is weaker than with the subclass: the SDK cannot stop a caller that already holds both the array and the list from reordering the list. That is true of any plain list, including a copy.

## Two more inputs of the fixed kinds

- After a restore that lost a proxy set, an operator's unnamed `set_reference_labels` was read in the order of the first set. It is now refused, like a site's array.
- `backup create user@nas:backups` and `nas:backups` wrote a local directory and reported success. They are now refused. A name with a time, such as `run-16:30:00`, stays local, and so does `nas:2027`.

## What held

- After an update that reversed rows and columns, ten forms of unnamed positional data were refused, also by a running `Client`. So were unnamed downloads, with a new state directory and from the cache. Named ones had every label in its cell.
- URLs were refused by downloads, exports, backups, `site add`, `Teacher.save` and the state directory.
- Sixteen reproductions of earlier client and agent bugs still pass, one after the removal of its `proxy-set accept` step.

## Left as it is

After a saved upload with an unknown outcome from an SDK before 0.4.0, the next call returns that receipt, warns and sends nothing. Without the old encoders, the alternative is a possible double count. It costs a site at most one round, once, and is a known issue.

## Not tried

Node faults, a real `torch.load` (the test checks that the pickle has no global), and the reproductions that depend on the removed acceptance or on PyTorch.
