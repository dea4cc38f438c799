"""Running a blocking call in a thread that the caller may abandon."""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

T = TypeVar("T")


def run_in_background(function: Callable[[], T]) -> Future[T]:
    """Run `function` in a daemon thread: unlike an executor's, it never delays process exit."""
    future: Future[T] = Future()

    def run() -> None:
        try:
            future.set_result(function())
        except BaseException as error:  # Future.result raises it in the caller's thread.
            future.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return future
