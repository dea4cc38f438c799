# An independent check of the promises of 0.5.0

A model that wrote none of the code recorded clients under faults with the default combining rule, used the new
features, followed the manual as a new user, and read the changed tests. Everything ran on one busy machine.

## Method

[experiments/promise_check](experiments/promise_check) uses the fault suite's namespaces and disks, but has its own
clients and checks. Five nodes are in three regions (2, 2 and 1). Three tasks of 12,000 images and 4 findings have
40, 36 and 12 sites, some of them in common. The first two have the default rule, with screening, the collusion
filter and the scan; the third has the settings of `--sites 12`.

In each task, up to 15% of the sites are bad: one inverts its scores, one sends noise, and the others shift 1,000
images together. Honest sites abstain on a range of images, so that some cells fall below the minimum. Most sites use
the SDK. Every tenth uses plain HTTP, and sends each body to all nodes at once, a rival body, and an earlier body
again. One site runs `petrel agent --predict-only`. A reader polls each node for each task.
