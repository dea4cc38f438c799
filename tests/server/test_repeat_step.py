"""What a background loop logs when its step keeps failing."""

import asyncio

import pytest
from structlog.testing import capture_logs

from petrel.protocol.errors import IncompatibleError, UnavailableError
from petrel.server import concurrency


@pytest.mark.parametrize(
    ("error", "expected_levels"),
    [(UnavailableError("no quorum"), ["warning"]), (IncompatibleError("rule 9"), ["error"] * 3)],
)
async def test_only_an_incompatible_step_is_logged_repeatedly(monkeypatch, error, expected_levels):
    monkeypatch.setattr(concurrency, "INCOMPATIBILITY_LOG_INTERVAL_SECONDS", 0)
    errors = iter([error, error, error, KeyError("a defect ends the loop")])

    async def raise_next_error():
        raise next(errors)

    with capture_logs() as events, pytest.raises(KeyError):
        await concurrency.repeat_step(raise_next_error, lambda: asyncio.sleep(0))
    assert [event["log_level"] for event in events] == expected_levels
    assert {event["reason"] for event in events} == {error.detail}
