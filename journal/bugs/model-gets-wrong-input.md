# A model silently got the wrong input, weights or output

**Found by** models that tested the built-in learner, public bug reports and the libraries' formats.

**Cause.** The learner guessed whatever it did not understand, and never checked the result.

| Symptom | Now |
|---|---|
| Weights in Hugging Face's cache without `preprocessor_config.json` got ImageNet's normalization | The cached revision's file is downloaded once. The cache also records its absence |
| timm's `pretrained_cfg` and Transformers 5's `processor_config.json` were ignored | Both are read. A model that states no preprocessing gets a warning that names the defaults |
| MobileViT and EfficientNet gave positives 0.00 and 0.12 instead of 0.92 | Their extra fields are refused. A Transformers model's own processor is run on two colors, and must agree |
| `--model base/finetuned.safetensors` ran `base/model.safetensors` | A file that Transformers would not load is refused |
| A feature map with its channels last was pooled over them: an AUROC of 0.67 instead of 0.95 | Refused. The spatial axes are found from one run, since the declared shape may be symbolic |
| A squeezed output left one feature: 0.53 instead of 0.99 | The output for one image must have one row |
| A uint8 input got normalized values: 0.73 instead of 0.99 | Refused, unless the configuration asks for 0 to 255 |
| ViTMAE masked 75% of the patches at random | Two runs on one image must agree, and an export must agree with PyTorch's forward pass |
| An export with a fixed batch size of 1 declared a free one | It declares 1 |

**Stored data.** The cache's key and the checkpoints' digest were one value, so any change of the
decoding would have refused every checkpoint. The digest keeps its value of 0.5.0. The key now adds
the decoding version and `config.json`, so each site embeds its images once more. Checkpoints that
0.5.0 trained with the default preprocessing keep it, with a warning, because their heads fit no
other. The processor is therefore compared only for a new agent directory or a finished classifier.

**Rejected.** Implementing these layouts and fields would add formats. A new field of
`Preprocessing` would also change the checkpoints' digest.

**Cost.** The comparison starts a process that imports Transformers, which took 4.5 s in one run.
An agent whose backbone is now refused needs another export, and a new directory.

With ResNet-18 and 50,000 cached images on three cores of a busy machine, three alternating runs of
`benchmarks/learner_speed.py round` compared 0.5.0 with all fixes of the learner. A new agent's first
receipt took 10.1 to 16.0 s before, and 16.8 to 18.5 s after. A round took 2.9 to 5.0 s before, and
2.4 to 4.0 s after.

**Tests.** `tests/learner/test_model_checks.py` and `tests/learner/test_released_directory.py`.
