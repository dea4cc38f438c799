"""JSON lines on standard error, for Petrel's own events and for those of libraries."""

import logging
import sys

import structlog
from aiohttp.http import HttpProcessingError
from aiohttp.web import RequestPayloadError
from structlog.typing import Processor


def configure_logging(node_index: int) -> None:
    # Tracebacks are plain text: a dump of local variables could hold predictions or keys.
    processors: list[Processor] = [
        lambda logger, method, event: {"node": node_index, **event},
        structlog.processors.add_log_level,
        structlog.processors.TimeStamper(fmt="iso"),
        structlog.processors.format_exc_info,
    ]
    renderer = structlog.processors.JSONRenderer()
    structlog.configure(
        [*processors, renderer], logger_factory=structlog.WriteLoggerFactory(sys.stderr)
    )
    handler = logging.StreamHandler()
    formatter = structlog.stdlib.ProcessorFormatter(renderer, foreign_pre_chain=processors)
    handler.setFormatter(formatter)
    handler.addFilter(_redact_malformed_request)
    logging.basicConfig(handlers=[handler], level=logging.WARNING)
    logging.captureWarnings(True)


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
