"""Converting a model, once, to a standardized ONNX file in the cache directory."""

import hashlib
import logging
import subprocess
import sys
from pathlib import Path
from typing import BinaryIO

import msgspec
import onnx
from msgspec.structs import replace

from petrel.files.directories import create_directory
from petrel.files.locks import lock_file
from petrel.learner import ModelError
from petrel.learner.graphs import standardize_model
from petrel.learner.inference import MODEL_FILE_NAME, ImageModel
from petrel.learner.pixels import DECODING_VERSION
from petrel.learner.sources import Activation, ModelSource, find_model, read_onnx_model

CHECKSUM_FILE_NAME = "model.sha256"
COPY_BLOCK_BYTES = 2**20

logger = logging.getLogger(__name__)


def compute_backbone_digest(source: ModelSource) -> str:
    """Return the digest that checkpoints store. Its last two parts are those of release 0.5.0."""
    return _hash_parts(source.weights_sha256, source.preprocessing, None, 1)


def compute_model_digest(source: ModelSource, activation: Activation | None = None) -> str:
    """Return the digest of all that determines the output for an image's bytes."""
    parts = compute_backbone_digest(source), source.config_sha256, activation, DECODING_VERSION
    return _hash_parts(*parts)


def _hash_parts(*parts: object) -> str:
    return hashlib.sha256(msgspec.json.encode(parts)).hexdigest()


def load_model(
    source: ModelSource, cache_directory: Path, activation: Activation | None = None
) -> ImageModel:
    """Return a classifier, or a backbone if `activation` is None. Raises ModelError.

    The model's file is in a subdirectory of `cache_directory` that is named by its digest.
    """
    directory = cache_directory / compute_model_digest(source, activation)
    path, checksum_path = directory / MODEL_FILE_NAME, directory / CHECKSUM_FILE_NAME
    try:
        create_directory(directory)
        with lock_file(directory / "conversion.lock"):
            if not _is_intact(path, checksum_path):
                logger.info("Converting the model %s into %s.", source.name, directory)
                content = _convert_model(source, activation, directory / "export")
                current = replace(find_model(source.name), preprocessing=source.preprocessing)
                if compute_model_digest(current) != compute_model_digest(source):
                    raise ModelError("its files have changed; restore them, or restart the agent")
                path.write_bytes(content)
                checksum_path.write_bytes(hashlib.sha256(content).digest())
        return ImageModel(path)
    except (ModelError, OSError) as error:
        raise ModelError(f"cannot use the model {source.name}: {error}") from error


def copy_backbone(source: ModelSource, cache_directory: Path, output: BinaryIO) -> None:
    """Append the converted file, and first convert it again if it is damaged. Raises ModelError."""
    directory, offset = cache_directory / compute_model_digest(source), output.tell()
    if _copy_verified(directory, output):
        return
    logger.warning("%s is damaged or missing.", directory / MODEL_FILE_NAME)
    load_model(source, cache_directory)
    output.truncate(output.seek(offset))
    if not _copy_verified(directory, output):
        raise ModelError(f"{directory / MODEL_FILE_NAME} is damaged again after its conversion")


def _copy_verified(directory: Path, output: BinaryIO) -> bool:
    digest = hashlib.sha256()
    try:
        with (directory / MODEL_FILE_NAME).open("rb") as file:
            while block := file.read(COPY_BLOCK_BYTES):
                digest.update(block)
                output.write(block)
        return digest.digest() == (directory / CHECKSUM_FILE_NAME).read_bytes()
    except FileNotFoundError:
        return False


def _is_intact(path: Path, checksum_path: Path) -> bool:
    try:
        with path.open("rb") as file:
            return hashlib.file_digest(file, "sha256").digest() == checksum_path.read_bytes()
    except FileNotFoundError:
        return False


def _convert_model(source: ModelSource, activation: Activation | None, export_path: Path) -> bytes:
    if source.is_onnx:
        model = read_onnx_model(source.weights_path)
    else:
        model = _export_model(source, "logits" if activation else "last_hidden_state", export_path)
    standardize_model(model, source.preprocessing, activation)
    return bytes(model.SerializeToString())


def _export_model(source: ModelSource, output_name: str, path: Path) -> onnx.ModelProto:
    size = source.preprocessing.get_input_size()
    try:
        run_module(
            "torch_export", "its export to ONNX", source.weights_path, output_name, *size, path
        )
        return read_onnx_model(path)
    finally:
        path.unlink(missing_ok=True)


def run_module(name: str, description: str, *arguments: object) -> str:
    """Return its standard output. A process of its own returns the memory of PyTorch's import."""
    command = [sys.executable, "-P", "-m", f"petrel.learner.{name}", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace")
    if result.returncode:
        cause = result.stdout.strip() or result.stderr.strip().rpartition("\n")[2]
        raise ModelError(f"{description} exited with {result.returncode}: {cause}")
    return result.stdout
