"""JSON lines on standard error, for Petrel's own events and for those of libraries."""

import logging
import os
import select
import sys
import time
from collections import Counter
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext, suppress
from typing import TextIO, cast

import structlog
from aiohttp.http import HttpProcessingError
from aiohttp.web import RequestPayloadError
from structlog.contextvars import bound_contextvars, merge_contextvars
from structlog.typing import Processor

from petrel.protocol.tasks import DEFAULT_TASK

MAX_LIBRARY_RECORDS_PER_MINUTE = 10
WRITE_TIMEOUT_MS = 500
"""After it, lines are dropped without a wait until the log's reader resumes."""


def bind_task_name(task: str) -> AbstractContextManager[None]:
    """Add the field `task` to the events of the block, and of the coroutines that it starts."""
    return nullcontext() if task == DEFAULT_TASK else bound_contextvars(task=task)


def configure_logging(node_index: int) -> None:
    # Tracebacks are plain text: a dump of local variables could hold predictions or keys.
    processors: list[Processor] = [
        lambda logger, method, event: {"node": node_index, **event},
        merge_contextvars,
        structlog.processors.add_log_level,
        structlog.processors.TimeStamper(fmt="iso"),
        structlog.processors.format_exc_info,
    ]
    renderer = structlog.processors.JSONRenderer()
    stream = cast(TextIO, _LossyStream())
    structlog.configure(
        [*processors, renderer], logger_factory=structlog.WriteLoggerFactory(stream)
    )
    handler = logging.StreamHandler(stream)
    formatter = structlog.stdlib.ProcessorFormatter(renderer, foreign_pre_chain=processors)
    handler.setFormatter(formatter)
    handler.addFilter(RepetitionFilter())
    handler.addFilter(_redact_malformed_request)
    logging.basicConfig(handlers=[handler], level=logging.WARNING)
    logging.captureWarnings(True)
    sys.unraisablehook = lambda details: logging.getLogger(__name__).warning(
        "exception ignored", exc_info=details.exc_value
    )


class _LossyStream:
    """Standard error, without a buffer. Text that cannot be written is dropped."""

    def __init__(self) -> None:
        self._is_stalled = False

    def write(self, text: str) -> None:
        remainder, poller = text.encode(), select.poll()
        poller.register(sys.stderr, select.POLLOUT)
        with suppress(OSError):
            while remainder:
                self._is_stalled = not poller.poll(0 if self._is_stalled else WRITE_TIMEOUT_MS)
                if self._is_stalled:
                    return
                # A writable pipe takes PIPE_BUF bytes without blocking.
                remainder = remainder[os.write(sys.stderr.fileno(), remainder[: select.PIPE_BUF]) :]

    def flush(self) -> None:
        pass


def divide_record_limit(process_count: int) -> None:
    """Give this process its part of a limit that `process_count` alike processes share."""
    for handler in logging.root.handlers:
        for log_filter in handler.filters:
            if isinstance(log_filter, RepetitionFilter):
                log_filter.max_record_count = max(
                    1, MAX_LIBRARY_RECORDS_PER_MINUTE // process_count
                )


class RepetitionFilter(logging.Filter):
    """Limits libraries' records by logger and exception type: any client can provoke some."""

    def __init__(self, get_time: Callable[[], float] = time.monotonic) -> None:
        super().__init__()
        self.max_record_count = MAX_LIBRARY_RECORDS_PER_MINUTE
        self._get_time = get_time
        self._minute = 0.0
        self._counts = Counter[object]()
        self._dropped_counts = Counter[object]()

    def filter(self, record: logging.LogRecord) -> bool:
        if (minute := self._get_time() // 60) != self._minute:
            self._minute = minute
            self._counts.clear()
        kind = (record.name, record.exc_info[0] if record.exc_info else None)
        self._counts[kind] += 1
        if self._counts[kind] > self.max_record_count:
            self._dropped_counts[kind] += 1
            return False
        if dropped_count := self._dropped_counts.pop(kind, 0):
            record.msg = f"{record.getMessage()} (after {dropped_count} similar, dropped records)"
            record.args = None
        return True


def _redact_malformed_request(record: logging.LogRecord) -> bool:
    """The HTTP parser's errors quote the request, which may hold a token or predictions."""
    if record.exc_info and isinstance(
        record.exc_info[1], HttpProcessingError | RequestPayloadError
    ):
        record.msg, record.args = (
            f"{record.getMessage()}: {type(record.exc_info[1]).__name__}",
            None,
        )
        record.exc_info = None
    return True
