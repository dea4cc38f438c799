"""Running out of descriptors, memory or threads says nothing about the data, and is temporary."""

import asyncio
from collections.abc import Awaitable, Callable

import structlog

from petrel.protocol.errors import EXHAUSTION_ERRNOS

RETRY_DELAY_SECONDS = 1.0

logger = structlog.get_logger()


def is_resource_error(error: BaseException | None) -> bool:
    """Return whether `error`, or one of its causes, reports an exhausted resource."""
    match error:
        case None:
            return False
        case MemoryError():
            return True
        case OSError() if error.errno in EXHAUSTION_ERRNOS:
            return True
        case RuntimeError() if "can't start new thread" in str(error):
            return True
    return is_resource_error(error.__cause__)


async def retry_after_resource_errors(run: Callable[[], Awaitable[None]]) -> None:
    """Await `run()`, and start it again whenever it fails for lack of a resource."""
    while True:
        try:
            return await run()
        except Exception as error:
            if not is_resource_error(error):
                raise
            logger.warning("etcd supervision delayed", cause=repr(error))
        await asyncio.sleep(RETRY_DELAY_SECONDS)
