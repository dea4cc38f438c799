"""Running a standardized ONNX model on image files, on all cores."""

import os
import sys
from collections import deque
from collections.abc import Generator, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from queue import SimpleQueue
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from petrel.client.images.files import ImageError, ImageFile
from petrel.learner import ModelError
from petrel.learner.graphs import EMBEDDINGS_NAME, INPUT_NAME, create_session
from petrel.learner.pixels import DecodingError, ImageDecoder, Pixels

MODEL_FILE_NAME = "model.onnx"
QUEUED_FILES_PER_THREAD = 16
MAX_RELATIVE_RUN_DIFFERENCE = 1e-3


class ModelOutput(NamedTuple):
    image_sha256: bytes
    values: NDArray[np.float32]


def count_cores() -> int:
    if sys.platform == "linux":
        return len(os.sched_getaffinity(0))
    return os.cpu_count() or 1


class ImageModel:
    """Each image is a batch of its own on one thread, so its output depends on no other image."""

    def __init__(self, path: Path) -> None:
        """Raises ModelError."""
        self.path = path
        try:
            self.session = create_session(path)
            _, _, height, width = self.session.get_inputs()[0].shape
            self.input_size = width, height
            self.is_backbone = self.session.get_outputs()[0].name == EMBEDDINGS_NAME
            noise = np.random.default_rng(0).integers(256, size=(height, width, 3), dtype=np.uint8)
            first, second = (self._run_session(noise) for _ in range(2))
        except Exception as error:  # ONNX Runtime's exceptions have no other common base.
            raise ModelError(f"ONNX Runtime cannot run {path}: {error}") from error
        if len(first) != 1:
            raise ModelError(
                f"its output for one image has {len(first)} rows; expected one. Export it without "
                "a squeeze of the batch axis"
            )
        tolerance = MAX_RELATIVE_RUN_DIFFERENCE * np.abs(first[np.isfinite(first)]).max(initial=0)
        if not np.allclose(first, second, rtol=0, atol=tolerance, equal_nan=True):
            raise ModelError(
                "two runs on one image give different outputs; export it without dropout or "
                "random masking"
            )
        self.output_size = first.shape[1]

    def compute_output(self, pixels: Pixels) -> NDArray[np.float32]:
        return np.asarray(self._run_session(pixels)[0])

    def _run_session(self, pixels: Pixels) -> NDArray[np.float32]:
        batch = pixels.transpose(2, 0, 1)[None].astype(np.float32, order="C") / 255
        return np.asarray(self.session.run(None, {INPUT_NAME: batch})[0])


def process_files(
    model: ImageModel, files: Iterable[ImageFile]
) -> Generator[ModelOutput | ImageError]:
    """Yield each file's result, in order. One thread per core reads, decodes and runs the model."""
    thread_count = count_cores()
    idle_decoders = SimpleQueue[ImageDecoder]()

    def process_file(file: ImageFile) -> ModelOutput | ImageError:
        decoder = idle_decoders.get()
        try:
            content, sha256 = file.read_verified()
            values = model.compute_output(decoder.decode_image(content))
            if model.is_backbone and not (np.abs(values) <= np.finfo(np.float16).max).all():
                return ImageError(f"the embedding of {file.path!r} is NaN or exceeds float16")
            return ModelOutput(sha256, values)
        except ImageError as error:
            return error
        except DecodingError as error:
            return ImageError(f"cannot decode the image {file.path}: {error}")
        finally:
            idle_decoders.put(decoder)

    with ExitStack() as stack:
        for _ in range(thread_count):
            idle_decoders.put(stack.enter_context(closing(ImageDecoder(model.input_size))))
        executor = ThreadPoolExecutor(thread_count)
        stack.callback(executor.shutdown, cancel_futures=True)
        futures = deque[Future[ModelOutput | ImageError]]()
        for file in files:
            futures.append(executor.submit(process_file, file))
            if len(futures) >= QUEUED_FILES_PER_THREAD * thread_count:
                yield futures.popleft().result()
        yield from (future.result() for future in futures)
