# A PyTorch checkpoint with `teacher.findings` or `image_ids` did not load

A model that tested the clients found it.

## How it showed

A learner saved one of these lists beside its weights. `torch.load` refused the file, so the agent stopped at its next start. YAML's safe writer refused the lists too.

## Cause

[Both became a subclass of `list`](bug-shuffled-image-ids.md) that refuses changes. The pickle of any subclass names a global, which `torch.load` refuses by default.

## Fix

`findings` is now a new plain list at each access, since it has at most 256 names.

`image_ids` is not fixed. Only a plain list has a pickle without a global, and a plain list cannot refuse a change. Sharing one would again let a shuffle silently pair labels with other images. Copying one at each access would make a loop over `image_ids[index]` quadratic, with up to 10,000,000 images. A refusal to load loses nothing: `torch.serialization.add_safe_globals([list])` reads such a file.

## Cost

A program that saves the image IDs must save `list(teacher.image_ids)`.

## Test

`test_names_are_pickled_without_a_global_that_torch_would_refuse` in `tests/client/test_labelled_rows.py`. Its case `image_ids` is expected to fail.
