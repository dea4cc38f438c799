"""A power cut can leave `health.json`, which is not synced, without its content."""

import pytest

from petrel.client.agent.directory import AgentDirectory, AgentState
from petrel.client.errors import StateError


@pytest.mark.parametrize("content", [b"", bytes(200)], ids=["empty", "zeros"])
def test_lost_content_does_not_block_the_first_start(tmp_path, content):
    (tmp_path / "health.json").write_bytes(content)
    assert AgentDirectory(tmp_path).read_state() == AgentState()
    (tmp_path / "checkpoints" / "0").mkdir(parents=True)
    with pytest.raises(StateError, match=r"has checkpoints.0, but no state"):
        AgentDirectory(tmp_path).read_state()
