"""Waiting for the slices of an unpublished version."""

import asyncio
from unittest.mock import Mock

import pytest

from petrel.server.publishing.teacher_assembly import TeacherAssembly


@pytest.mark.parametrize("iteration_count", range(4))
async def test_cancellation_that_coincides_with_a_slice_ends_the_wait(monkeypatch, iteration_count):
    monkeypatch.setattr(TeacherAssembly, "_start_writing", Mock())
    assembly = TeacherAssembly(None, Mock(geometry=Mock(shard_count=2)), None, None, None)
    waiting = asyncio.create_task(assembly.wait_for_slices())
    for _ in range(3):
        await asyncio.sleep(0)

    assembly.add_slice(0, Mock())
    for _ in range(iteration_count):
        await asyncio.sleep(0)
    waiting.cancel()

    with pytest.raises(asyncio.CancelledError):
        await waiting
