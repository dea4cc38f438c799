# The built-in learner

## Problem

In a trial with real scans, each site had to write a trainer, and scoring 1,000,000 images cost a CPU 26 to 103 core-hours (prototype measurements), while rounds are hourly. The example kept all embeddings in memory, 8.8 GB at that size, and computed them again at each start. It also turned 99% of a 16-bit PNG white, trained on -1 as a label (positives scored 0.13 instead of 0.43), abstained on `edema` for `Edema`, and lost all its work to one truncated file. [learner-recipe.md](learner-recipe.md) has the training itself.

All times below are from four cores of a 32-core AMD EPYC machine whose load average was 20 to 100.

## One form for every model

Each model becomes one ONNX graph with RGB in [0, 1] as its input, and its normalization and pooling inside. So embedding, `--predict-only` and `petrel predict` share one path, and a deployment cannot get the normalization wrong.

- **PyTorch only converts,** in a child process, so the agent never holds its memory. Its deprecated exporter took 1.8 to 2.5 s for the three backbones, and the supported one 6 to 16 s. The conversion runs once, so it uses the supported one.
- **The pooler is not used.** A ViT classifier's checkpoint has no weights for it, and Transformers fills them randomly. The graph pools `last_hidden_state` instead, and any other missing weight is an error.
- **The export appends the head to the backbone's bytes,** since concatenated protobuf messages merge. No round parses the backbone. Each checkpoint still has its own copy, 45 to 95 MB.
- **ONNX Runtime sends telemetry by default, also on Linux** (its `Privacy.md`, release 1.32). Only a variable that is set before its import prevents every event, so the package sets it.
- **timm's checkpoints are not supported by the extra.** They need torchvision, whose PyPI wheel does not import beside a CPU build of PyTorch.

## All cores

| ms per image, one thread | Batch of 1 | Batch of 8 |
|---|---|---|
| ResNet-18 | 37.7 | 37.3 |
| ResNet-50 | 105.6 | 104.5 |
| DINOv2-small | 177.6 | 159.9 |

Batches gain at most 10%, so each core runs single images through one shared session. That needs one copy of the weights, accepts models with a fixed batch of 1, and makes an embedding independent of its neighbours.

[Performance](../docs/performance.md#the-built-in-learner) has the resulting rates. On 512-pixel JPEG files, three runs reached 64% to 101% of the bare rate with ResNet-18, 75% to 93% with ResNet-50, and 94% to 111% with DINOv2-small. By CPU time, which other jobs disturb less, the lowest was 81%.

A 1,024-pixel PNG takes 12.5 ms to decode with Pillow, 11.7 ms with libpng and 13.1 ms with libspng, so another library gains nothing. Resizing it takes 4.8 ms, or 2.7 ms after an integer reduction, which the learner uses. With such files, ResNet-18 cannot exceed 38 / (38 + 15) = 72% of its own rate.

## DICOM

On the files in pydicom 3.0.2's package, Pillow lacks lossless JPEG and JPEG-LS, and GDCM lacks 12-bit JPEG. pylibjpeg decodes every file that any of them does, so the extra has it, although its JPEG plugin is under the GPL. Each thread decodes DICOM in a child process of its own, so that a codec's crash or hang costs one image. Files with several frames are refused, because a vote on the first frame could be confidently wrong.

A 16-bit PNG is scaled by the bits that its maximum needs. Dividing by 65,535 would make the common 12-bit exports almost black, and stretching would make an image differ from its 8-bit copy.

## The cache

SQLite gives atomic commits, an index and sharing between processes, at 4.7 kB for a 4.1 kB embedding. Flat files were not built. The key is the image's SHA-256, in a directory that the digest of the weights and the preprocessing names. A file without a signed digest is recognized by its inode, size and both times, so a restart does not read it.

Reading 1,000,000 embeddings takes most of a minute, so the agent does it once per start and keeps 256 float16 components per image. With ResNet-50, 20 findings and 10,000 private images, `benchmarks/learner_speed.py round` measured 61 s from the start to the first receipt, then 11.2, 9.9 and 9.0 s from each teacher to the next receipt, and a peak of 1.54 GiB.
