"""The mark for the test of an open bug."""

from contextlib import contextmanager

import pytest


def expect_failure(reason):
    """Only a failed assertion is expected; a pass or another exception fails the test."""
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@contextmanager
def require_setup():
    """Keep a failed assertion in the block, as of `wait_until`, from counting as expected."""
    try:
        yield
    except AssertionError as error:
        raise RuntimeError(f"the setup of an expected failure failed: {error}") from error
