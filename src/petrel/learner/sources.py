"""Finding the files of `--model`, and reading how its input and output are defined."""

import hashlib
import json
import re
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
import onnx

from petrel.learner import ModelError
from petrel.learner.pixels import Size

HUB_NAME = re.compile(r"\w[\w.-]*/\w[\w.-]*")
CONFIG_NAME = "config.json"
PREPROCESSOR_NAME = "preprocessor_config.json"
WEIGHT_NAMES = ("model.onnx", "model.safetensors", "onnx/model.onnx", "pytorch_model.bin")
"""In order of preference."""
DEFAULT_SIDE_LENGTH = 224

Activation = Literal["none", "sigmoid", "softmax"]
PositiveFloat = Annotated[float, msgspec.Meta(gt=0)]


class Preprocessing(msgspec.Struct, frozen=True):
    """The fields of `preprocessor_config.json` that apply. The defaults are those of ImageNet."""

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

    @property
    def is_onnx(self) -> bool:
        return self.weights_path.suffix not in (".safetensors", ".bin")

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
        return msgspec.structs.replace(
            source,
            weights_sha256=digest.hexdigest(),
            preprocessing=_read_config(directory / PREPROCESSOR_NAME, metadata, Preprocessing),
            config=_read_config(directory / CONFIG_NAME, metadata, ModelConfig),
        )
    except OSError as error:
        raise ModelError(f"cannot read the model {name}: {error}") from error


def read_onnx_model(path: Path) -> onnx.ModelProto:
    """Return the model with any external weights included. Raises ModelError."""
    try:
        model = onnx.load(path, format="protobuf")
    except Exception as error:  # Those of protobuf, of onnx's checker and of the file system.
        raise ModelError(f"cannot read {path} as an ONNX model: {error}") from error
    if not model.graph.output:
        raise ModelError(f"cannot read {path} as an ONNX model: it has no output")
    return model


def _read_config(path: Path, metadata: dict[str, str], config_type: type) -> Any:
    """An exported model has these files in its metadata, so that it works without them."""
    content = metadata.get(path.name) or (path.read_bytes() if path.exists() else "{}")
    try:
        return msgspec.convert(json.loads(content), config_type, str_keys=True)
    except (ValueError, msgspec.ValidationError) as error:
        raise ModelError(f"{path} is invalid: {error}") from error


def _download_model(name: str) -> Path:
    """A model that is in Hugging Face's local cache needs no network, and is not updated."""
    if not HUB_NAME.fullmatch(name) or name.endswith(".onnx"):
        raise ModelError(
            f"the model {name} does not exist; expected an ONNX file, a directory, or a Hugging "
            "Face name such as facebook/dinov2-small"
        )
    import huggingface_hub

    for weight_name in WEIGHT_NAMES:
        if isinstance(path := huggingface_hub.try_to_load_from_cache(name, weight_name), str):
            return Path(path).parents[weight_name.count("/")]
    try:
        file_names = huggingface_hub.list_repo_files(name)
        weight_names = [each for each in WEIGHT_NAMES if each in file_names]
        # The weights come last, so that the cache has them only if it has the other files.
        directory = Path(huggingface_hub.hf_hub_download(name, CONFIG_NAME)).parent
        for file_name in [*{PREPROCESSOR_NAME} & {*file_names}, *weight_names[:1]]:
            huggingface_hub.hf_hub_download(name, file_name)
    except Exception as error:  # Its HTTP library, and so its errors, vary between releases.
        raise ModelError(
            f"the model {name} is no local path, and its download from Hugging Face failed: "
            + " ".join(str(error).split())
        ) from error
    return directory
