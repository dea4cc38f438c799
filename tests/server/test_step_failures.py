from contextlib import suppress
from types import SimpleNamespace

from petrel.protocol.errors import ApiError, ConflictError, UnavailableError
from petrel.server import step_failures


def test_only_a_lasting_failure_demotes_the_coordinator_and_not_for_ever(monkeypatch):
    clock = SimpleNamespace(now=0, monotonic=lambda: clock.now)
    monkeypatch.setattr(step_failures, "time", clock)
    failures = step_failures.StepFailures()

    def run_steps(step_count, error):
        for _ in range(step_count):
            with suppress(ApiError), failures.track_step("publish"):
                clock.now += 1
                if error:
                    raise error
        return failures.describe_failure()

    assert run_steps(10, ConflictError("paused")) is None
    assert run_steps(4, UnavailableError("no memory")) is None
    assert run_steps(1, UnavailableError("no memory")) == "It failed to publish: no memory."
    assert run_steps(1, None) is None
    assert run_steps(5, UnavailableError("no memory"))
    clock.now += step_failures.DEMOTION_SECONDS
    assert failures.describe_failure() is None
