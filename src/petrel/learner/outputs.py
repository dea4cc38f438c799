"""Loading the outputs of many images in blocks, with a log of the progress and the errors."""

import logging
import time
from collections.abc import Callable, Iterable
from datetime import timedelta
from functools import partial
from itertools import islice
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from petrel.client.images.files import ImageError, ImageFile
from petrel.learner.cache import Keys, OutputCache
from petrel.learner.recipe import BLOCK_ROW_COUNT, Matrix, iterate_blocks

LOG_INTERVAL_SECONDS = 30
MAX_LOGGED_ERROR_COUNT = 100

logger = logging.getLogger(__name__)


class LoadedOutputs(NamedTuple):
    values: NDArray[np.float16]
    """[file, value]; zero for an unreadable file."""
    is_readable: NDArray[np.bool_]
    error_messages: list[str]
    """Those of the first MAX_LOGGED_ERROR_COUNT unreadable files."""
    image_keys: Keys

    def require_readable_file(self, kind: str) -> None:
        if self.error_messages and not self.is_readable.any():
            raise ImageError(f"no {kind} image is readable: {self.error_messages[0]}")

    def log_errors(self, action: str) -> None:
        for message in self.error_messages:
            logger.warning("%s one image: %s", action, message)
        if omitted_count := (~self.is_readable).sum() - len(self.error_messages):
            logger.warning("%s %d more unreadable images.", action, omitted_count)


def load_all_outputs(
    cache: OutputCache,
    files: Iterable[ImageFile],
    file_count: int,
    convert_block: Callable[[Matrix], Matrix] = np.asarray,
) -> LoadedOutputs:
    """Only one block is in memory before `convert_block` reduces it."""
    width = convert_block(np.zeros((0, cache.model.output_size), np.float16)).shape[1]
    outputs, is_readable = np.zeros((file_count, width), np.float16), np.ones(file_count, np.bool_)
    remaining_files, progress = iter(files), _ProgressLog(cache, file_count)
    messages: list[str] = []
    image_keys = np.zeros(file_count, np.uint64)
    for rows in iterate_blocks(file_count):
        block_files = list(islice(remaining_files, BLOCK_ROW_COUNT))
        on_progress = partial(progress.log_count, rows.start)
        block, errors = cache.load_outputs(block_files, on_progress, image_keys[rows])
        outputs[rows] = convert_block(block)
        is_readable[rows][list(errors)] = False
        messages += map(str, islice(errors.values(), MAX_LOGGED_ERROR_COUNT - len(messages)))
    outputs[~is_readable] = 0
    return LoadedOutputs(outputs, is_readable, messages, image_keys)


def check_files(cache: OutputCache, files: Iterable[ImageFile], file_count: int) -> LoadedOutputs:
    """Like `load_all_outputs`, but keep no values."""
    return load_all_outputs(cache, files, file_count, lambda block: block[:, :0])


class _ProgressLog:
    def __init__(self, cache: OutputCache, total_count: int) -> None:
        self._cache, self._total_count = cache, total_count
        self._logged_at, self._computed_count = time.monotonic(), cache.computed_count

    def log_count(self, offset: int, count: int) -> None:
        seconds = time.monotonic() - self._logged_at
        new_count = self._cache.computed_count - self._computed_count
        if seconds >= LOG_INTERVAL_SECONDS and new_count:
            self._logged_at, self._computed_count = time.monotonic(), self._cache.computed_count
            rate = new_count / seconds
            remaining = timedelta(seconds=round((self._total_count - offset - count) / rate))
            logger.info(
                "The model has processed %s of %s images, %.1f per second; at most %s remain.",
                *(f"{offset + count:,}", f"{self._total_count:,}", rate, remaining),
            )
