"""Scoring local images with an exported model, for `petrel predict`."""

import csv
import io
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import BinaryIO

import msgspec
import numpy as np

from petrel.client.agent.provenance import find_provenance_path, verify_provenance
from petrel.client.images.files import ImageError, ImageFile
from petrel.learner import ModelError
from petrel.learner.inference import MODEL_FILE_NAME, ImageModel, process_files
from petrel.learner.sources import CONFIG_NAME, ModelConfig
from petrel.protocol.names import has_formula


def load_exported_model(path: Path) -> tuple[ImageModel, list[str]]:
    """Return the model of a checkpoint, or of its ONNX file, and its findings."""
    if find_provenance_path(path):
        verify_provenance(path, None)  # Damaged weights would still load.
    path = path / MODEL_FILE_NAME if path.is_dir() else path
    problem = f"{path} is no result of `petrel agent --model`; expected the agent's best/"
    try:
        model = ImageModel(path)
    except ModelError as error:
        raise ModelError(f"{problem}. {error}") from error
    if CONFIG_NAME not in (metadata := model.session.get_modelmeta().custom_metadata_map):
        raise ModelError(problem)
    return model, msgspec.json.decode(metadata[CONFIG_NAME], type=ModelConfig).list_output_names()


def write_score_table(
    model: ImageModel, findings: list[str], files: list[ImageFile], output: BinaryIO
) -> Iterator[ImageError | None]:
    """Write one CSV row per file, and then yield its error. An abstention is an empty cell."""
    text = io.TextIOWrapper(output, "utf-8", "backslashreplace", newline="")
    writer = csv.writer(text, lineterminator="\n")
    writer.writerow(["path", *findings])
    with closing(process_files(model, files)) as results:
        for file, result in zip(files, results, strict=True):
            scores = [np.nan] * len(findings) if isinstance(result, ImageError) else result.values
            # With the prefix, a spreadsheet does not read the same path as a formula.
            path = f"./{file.image_id}" if has_formula(file.image_id) else file.image_id
            writer.writerow([path, *("" if np.isnan(each) else f"{each:.6g}" for each in scores)])
            yield result if isinstance(result, ImageError) else None
    text.detach()
