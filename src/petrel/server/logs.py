"""JSON lines on standard error, for Petrel's own events and for those of libraries."""

import logging
import sys

import structlog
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
    logging.basicConfig(handlers=[handler], level=logging.WARNING)
    logging.captureWarnings(True)
