"""Refusing a model whose own image processor gives other values than the learner's preprocessing.

`python -m petrel.learner.processor_check DIRECTORY` prints the processor's values for PROBE_COLORS.
"""

import json
import logging
import sys

import numpy as np
from PIL import Image

from petrel.learner import ModelError
from petrel.learner.conversion import run_module
from petrel.learner.sources import PREPROCESSOR_NAME, ModelSource

TYPE_FIELDS = ("image_processor_type", "feature_extractor_type")
UNSUPPORTED_FIELDS = ("do_flip_channel_order", "do_flip_channels", "include_top", "rescale_offset")
PROBE_COLORS = [(200, 100, 30), (20, 60, 240)]
"""An image of one color has the same values after any resizing or cropping."""
MAX_DIFFERENCE = 0.01

logger = logging.getLogger(__name__)


def check_preprocessing(source: ModelSource) -> None:
    """Raises ModelError."""
    if not source.processor_fields:
        logger.warning(
            "The model %s has no %s. Assuming that it expects RGB in [0, 1], normalized with "
            "ImageNet's mean and deviation.",
            *(source.name, PREPROCESSOR_NAME),
        )
    if problem := _find_unsupported_fields(source) or _compare_processor(source):
        raise ModelError(
            f"cannot use the model {source.name}: {problem}. Only rescale_factor, image_mean and "
            f"image_std are applied; if they can express its input, write a {PREPROCESSOR_NAME} "
            "with just these and size"
        )


def _has_processor_type(source: ModelSource) -> bool:
    return any(map(source.processor_fields.get, TYPE_FIELDS))


def _find_unsupported_fields(source: ModelSource) -> str | None:
    fields = source.processor_fields
    if names := list(filter(fields.get, UNSUPPORTED_FIELDS)):
        return f"its image processor sets {', '.join(names)}"
    lacks_values = source.preprocessing.do_normalize and {"image_mean", "image_std"} - fields.keys()
    if lacks_values and _has_processor_type(source):
        return "its image processor does not state image_mean and image_std"
    return None


def _compare_processor(source: ModelSource) -> str | None:
    if source.is_onnx or not _has_processor_type(source):
        return None
    try:
        output = run_module("processor_check", "its processor", source.weights_path.parent)
    except ModelError as error:  # Some processors need torchvision, or code of their own.
        logger.warning("The preprocessing of %s is not verified: %s", source.name, error)
        return None
    expected = np.array(json.loads(output.splitlines()[-1]))
    scale, mean, deviation = source.preprocessing.get_normalization()
    actual = (scale * np.array(PROBE_COLORS) / 255 - mean) / deviation
    if expected.shape != actual.shape or np.allclose(actual, expected, atol=MAX_DIFFERENCE):
        return None  # A processor with one channel has its own conversion to gray.
    return (
        f"for the pixel {PROBE_COLORS[0]}, its image processor gives "
        f"{expected[0].round(2).tolist()} instead of {actual[0].round(2).tolist()}"
    )


def _print_processor_values(directory: str) -> None:
    import transformers

    processor = transformers.AutoImageProcessor.from_pretrained(directory, trust_remote_code=False)
    images = [Image.new("RGB", (256, 256), color) for color in PROBE_COLORS]
    values = processor(images, return_tensors="np")["pixel_values"]
    print(json.dumps(values[:, :, values.shape[2] // 2, values.shape[3] // 2].tolist()))


if __name__ == "__main__":
    _print_processor_values(sys.argv[1])
