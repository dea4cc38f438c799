"""The mark for the test of an open bug."""

import pytest


def expect_failure(reason):
    """Only a failed assertion is expected; a pass or another exception fails the test."""
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
