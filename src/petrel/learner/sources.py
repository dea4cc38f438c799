"""Finding the files of `--model`, and reading how its input and output are defined."""

import hashlib
import json
import logging
import re
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
import numpy as np
import onnx
from numpy.typing import NDArray

from petrel.learner import ModelError
from petrel.learner.pixels import Size

HUB_NAME = re.compile(r"\w[\w.-]*/\w[\w.-]*")
CONFIG_NAME = "config.json"
PREPROCESSOR_NAME = "preprocessor_config.json"
PROCESSOR_NAME = "processor_config.json"
"""Transformers 5 saves only this for a model that also takes text."""
TORCH_WEIGHT_NAMES = ("model.safetensors", "pytorch_model.bin")
"""`from_pretrained` loads the first that exists."""
WEIGHT_NAMES = ("model.onnx", "model.safetensors", "onnx/model.onnx", "pytorch_model.bin")
"""In order of preference."""
DEFAULT_SIDE_LENGTH = 224

Activation = Literal["none", "sigmoid", "softmax"]
PositiveFloat = Annotated[float, msgspec.Meta(gt=0)]

logger = logging.getLogger(__name__)


class Preprocessing(msgspec.Struct, frozen=True):
    """The fields of `preprocessor_config.json` that apply. The defaults are those of ImageNet.

    Each checkpoint has their digest, so an added field would make all of them foreign.
    """

    image_mean: float | tuple[float, ...] = (0.485, 0.456, 0.406)
    image_std: PositiveFloat | tuple[PositiveFloat, ...] = (0.229, 0.224, 0.225)
    do_normalize: bool = True
    rescale_factor: float = 1 / 255
    do_rescale: bool = True
    size: int | dict[str, int | None] | None = None
    crop_size: int | dict[str, int | None] | None = None
    do_center_crop: bool | None = True

    def get_input_size(self) -> Size:
        size = (self.do_center_crop and self.crop_size) or self.size or DEFAULT_SIDE_LENGTH
        if isinstance(size, int):
            return size, size
        side_length = size.get("shortest_edge") or DEFAULT_SIDE_LENGTH
        return size.get("width") or side_length, size.get("height") or side_length

    def get_normalization(self) -> tuple[float, NDArray[np.float64], NDArray[np.float64]]:
        """Return the scale, mean and deviation that convert RGB in [0, 1] to the model's input."""
        mean, deviation = (self.image_mean, self.image_std) if self.do_normalize else (0.0, 1.0)
        scale = 255 * (self.rescale_factor if self.do_rescale else 1)
        return scale, np.resize(mean, 3), np.resize(deviation, 3)


class ModelConfig(msgspec.Struct, frozen=True, omit_defaults=True):
    """The fields of `config.json` that apply."""

    id2label: dict[int, str] = {}
    problem_type: str | None = None
    label_names: list[str | int] | None = None
    """A timm model has these instead of `id2label`."""

    def list_output_names(self) -> list[str]:
        names = self.label_names or [name for _, name in sorted(self.id2label.items())]
        return list(map(str, names))


class ModelSource(msgspec.Struct, frozen=True):
    name: str
    weights_path: Path
    weights_sha256: str
    preprocessing: Preprocessing
    config: ModelConfig
    config_sha256: str = ""
    """Of the `config.json` from which Transformers builds the model; empty for an ONNX file."""
    processor_fields: dict[str, Any] = {}
    """All that the model's files say about its preprocessing."""

    @property
    def is_onnx(self) -> bool:
        return self.weights_path.suffix not in (".safetensors", ".bin")

    def keep_trained_preprocessing(self, description: dict[str, Any] | None) -> "ModelSource":
        """Return the source for a checkpoint that has this `description` in its provenance.

        Release 0.5.0 used the defaults if it missed the model's own values. The checkpoint's heads
        fit only the embeddings that the defaults give.
        """
        defaults = Preprocessing()
        recorded = (description or {}).get("preprocessing")
        if self.preprocessing == defaults or recorded != json.loads(msgspec.json.encode(defaults)):
            return self
        logger.warning(
            "The checkpoints were trained with the default preprocessing, so it stays in use. To "
            "use that of %s, move the agent's directory aside.",
            self.name,
        )
        return msgspec.structs.replace(self, preprocessing=defaults)

    def get_default_activation(self) -> Activation:
        """A Transformers classifier returns logits, and its configuration says of which kind."""
        if self.is_onnx:
            return "none"
        is_multilabel = self.config.problem_type == "multi_label_classification"
        return (
            "sigmoid" if is_multilabel or len(self.config.list_output_names()) == 1 else "softmax"
        )


def find_model(name: str) -> ModelSource:
    """`name` is an ONNX file, a directory or a Hugging Face name. Raises ModelError."""
    path = Path(name).expanduser()
    if path.is_file():
        directory, weights_path = path.parent, path
    else:
        directory = path if path.is_dir() else _download_model(name)
        paths = [directory / each for each in WEIGHT_NAMES if (directory / each).is_file()]
        if not paths:
            raise ModelError(f"the model {name} has none of the files {', '.join(WEIGHT_NAMES)}")
        weights_path = paths[0]
    source = ModelSource(name, weights_path, "", Preprocessing(), ModelConfig())
    try:
        if source.is_onnx:
            model = read_onnx_model(weights_path)
            digest = hashlib.sha256(model.SerializeToString())
            metadata = {entry.key: entry.value for entry in model.metadata_props}
        else:
            with weights_path.open("rb") as file:
                digest, metadata = hashlib.file_digest(file, "sha256"), {}
        config = _read_fields(directory / CONFIG_NAME, metadata)
        fields = _read_processor_fields(directory, metadata, config)
        source = msgspec.structs.replace(
            source,
            weights_sha256=digest.hexdigest(),
            preprocessing=msgspec.convert(fields, Preprocessing),
            config=msgspec.convert(config, ModelConfig, str_keys=True),
            processor_fields=fields,
        )
    except OSError as error:
        raise ModelError(f"cannot read the model {name}: {error}") from error
    except (LookupError, TypeError, msgspec.ValidationError) as error:
        raise ModelError(f"the configuration in {directory} is invalid: {error!r}") from error
    if source.is_onnx:
        return source
    names = (each for each in TORCH_WEIGHT_NAMES if (directory / each).exists())
    if (config.get("transformers_weights") or next(names, None)) != weights_path.name:
        raise ModelError(
            f"cannot use the model {name}: Transformers would not load {weights_path.name} from "
            f"{directory}; pass a directory that `save_pretrained` wrote"
        )
    config_sha256 = hashlib.sha256(json.dumps(config, sort_keys=True).encode()).hexdigest()
    return msgspec.structs.replace(source, config_sha256=config_sha256)


def read_onnx_model(path: Path) -> onnx.ModelProto:
    """Return the model with any external weights included. Raises ModelError."""
    try:
        model = onnx.load(path, format="protobuf")
    except Exception as error:  # Those of protobuf, of onnx's checker and of the file system.
        raise ModelError(f"cannot read {path} as an ONNX model: {error}") from error
    if not model.graph.output:
        raise ModelError(f"cannot read {path} as an ONNX model: it has no output")
    return model


def _read_fields(path: Path, metadata: dict[str, str]) -> dict[str, Any]:
    """An exported model has these files in its metadata, so that it works without them."""
    content = metadata.get(path.name) or (path.read_bytes() if path.exists() else "{}")
    try:
        return msgspec.convert(json.loads(content), dict[str, Any])
    except (ValueError, msgspec.ValidationError) as error:
        raise ModelError(f"{path} is invalid: {error}") from error


def _read_processor_fields(
    directory: Path, metadata: dict[str, str], config: dict[str, Any]
) -> dict[str, Any]:
    fields = _read_fields(directory / PREPROCESSOR_NAME, metadata)
    fields = fields or _read_fields(directory / PROCESSOR_NAME, {}).get("image_processor") or {}
    if fields or not (timm_fields := config.get("pretrained_cfg")):
        return fields
    names = {"mean": "image_mean", "std": "image_std"}
    fields = {name: timm_fields[key] for key, name in names.items() if key in timm_fields}
    _, height, width = timm_fields.get("input_size") or (
        3,
        DEFAULT_SIDE_LENGTH,
        DEFAULT_SIDE_LENGTH,
    )
    if not height == width == DEFAULT_SIDE_LENGTH:
        fields["size"] = {"height": height, "width": width}
    return fields


def _download_model(name: str) -> Path:
    """A model that is in Hugging Face's local cache needs no network, and is not updated."""
    if not HUB_NAME.fullmatch(name) or name.endswith(".onnx"):
        raise ModelError(
            f"the model {name} does not exist; expected an ONNX file, a directory, or a Hugging "
            "Face name such as facebook/dinov2-small"
        )
    import huggingface_hub

    directory = None
    for weight_name in reversed(WEIGHT_NAMES):
        if isinstance(path := huggingface_hub.try_to_load_from_cache(name, weight_name), str):
            directory = Path(path).parents[weight_name.count("/")]
    try:
        if directory is None:
            file_names = huggingface_hub.list_repo_files(name)
            directory = Path(huggingface_hub.hf_hub_download(name, CONFIG_NAME)).parent
            for file_name in [each for each in WEIGHT_NAMES if each in file_names][:1]:
                huggingface_hub.hf_hub_download(name, file_name, revision=directory.name)
        _download_processor(name, directory)
    except Exception as error:  # Its HTTP library, and so its errors, vary between releases.
        remedy = f". To use only the files that are cached, pass {directory}" if directory else ""
        raise ModelError(
            f"the model {name} is no local path, and its download from Hugging Face failed: "
            f"{' '.join(str(error).split())}{remedy}"
        ) from error
    return directory


def _download_processor(name: str, directory: Path) -> None:
    """`from_pretrained` caches a model without these files. The cache also records an absence."""
    import huggingface_hub
    from huggingface_hub.errors import RemoteEntryNotFoundError

    for file_name in (CONFIG_NAME, PREPROCESSOR_NAME, PROCESSOR_NAME):
        if huggingface_hub.try_to_load_from_cache(name, file_name, revision=directory.name) is None:
            with suppress(RemoteEntryNotFoundError):
                huggingface_hub.hf_hub_download(name, file_name, revision=directory.name)
        if _read_processor_fields(directory, {}, _read_fields(directory / CONFIG_NAME, {})):
            return
