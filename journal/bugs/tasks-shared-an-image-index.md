# Two tasks in one directory verified and scored each other's images

**Found by** two models, which tested the tasks and the built-in learner.

**Symptom.** A site ran `proxy-set fetch proxy` for two tasks whose files have the same names. The first
task's `fetch` and `check` then reported 600 of 600 foreign files as verified, and its agent uploaded their
scores. The teacher's AUROC was 0.50 on its own images.

**Cause.** The client took the later of the cluster's signed statement and the directory's, so that a restore
cannot return a site to earlier images. A statement does not name its task.

**Fix.** The directory stores one statement per task, and a task reads only its own. `fetch` replaces a
file only if its task has fetched that file, and no other open task has signed other content for it. A task without any statement refuses a fetched
directory, whose files it would otherwise read unverified.

A statement of release 0.5.0 has no task, so it is not read. The first command that finds the directory's
index signed for its task stores the statement again, so no image is downloaded twice.

**Options.** Signing the task's name would be stronger, but the 0.5.0 SDK refuses unknown fields. One owner
per directory would refuse two tasks on the same images, which worked. Refusing by the stored index did that
too once one task grew, and let any task overwrite a directory of 0.5.0; a second model found both.
Requiring the new record then refused a corrected image in a directory of 0.5.0, so the state directory's
record of the task's last fetch counts too. A shared directory keeps each task's index.
Refusing whenever another task had a record blocked a correction that both had signed, as a third model found,
so `fetch` now reads the other tasks' newest indexes before it replaces a file.

**A wrong step.** The first version kept the transport in the object that is pickled for the worker
processes. The test of an interrupted fetch caught that.

**Cost.** A directory of 0.5.0 whose statement a restore had already lost needs `set-images` again.

**Tests.** `test_task_never_uses_the_images_of_another_task` and `tests/upgrade/test_image_directories.py`.
