"""Running one task per shard in parallel, with a common count of finished images."""

import multiprocessing
import os
import signal
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import (
    FIRST_EXCEPTION,
    BrokenExecutor,
    CancelledError,
    Executor,
    ProcessPoolExecutor,
    ThreadPoolExecutor,
    wait,
)
from typing import Any, TypeVar

from petrel.client.images.files import ImageError
from petrel.client.network.download import ProgressCallback

Task = TypeVar("Task")
Result = TypeVar("Result")

POLL_SECONDS = 0.1
MAX_THREADED_IMAGE_COUNT = 10_000
"""On small files, threads wait for the interpreter lock. Above this, processes are used."""

_worker = threading.local()
"""`counts` is shared. It has each task's finished images, and ends with the cancellation flag."""


def run_tasks(
    function: Callable[[Task], Result],
    tasks: Sequence[Task],
    worker_count: int,
    image_count: int,
    on_progress: ProgressCallback,
    on_result: Callable[[Result], object] = lambda _: None,
) -> list[Result]:
    """A failure or an interrupt cancels the other tasks at their next `record_progress`."""
    context = multiprocessing.get_context("spawn")
    counts = context.RawArray("q", len(tasks) + 1)
    executor: Executor
    if image_count > MAX_THREADED_IMAGE_COUNT:
        executor = ProcessPoolExecutor(worker_count, context, _start_process, (counts,))
    else:
        executor = ThreadPoolExecutor(worker_count, "images", setattr, (_worker, "counts", counts))
    try:
        futures = [executor.submit(_run_task, function, i, task) for i, task in enumerate(tasks)]
        pending = set(futures)
        while pending:
            done, pending = wait(pending, POLL_SECONDS, FIRST_EXCEPTION)
            for future in done:
                on_result(future.result())
            if (finished_count := sum(counts)) < image_count or not pending:
                on_progress(finished_count, image_count)
        return [future.result() for future in futures]
    except BrokenExecutor as error:
        raise ImageError("a worker process was killed; repeat the command to continue") from error
    finally:
        counts[-1] = 1
        executor.shutdown(cancel_futures=True)


def record_progress(image_count: int = 1) -> None:
    if _worker.counts[-1]:
        raise CancelledError
    _worker.counts[_worker.task_index] += image_count


def pause_task(delay_seconds: float) -> None:
    deadline = time.monotonic() + delay_seconds
    while time.monotonic() < deadline:
        record_progress(0)
        time.sleep(POLL_SECONDS)


def _run_task(function: Callable[[Task], Result], task_index: int, task: Task) -> Result:
    _worker.task_index = task_index
    record_progress(0)
    return function(task)


def _start_process(counts: Any) -> None:
    """The worker must end with its parent, which holds the directory's lock."""

    def exit_with_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
        os._exit(1)

    _worker.counts = counts
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=exit_with_parent, daemon=True).start()
