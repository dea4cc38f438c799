"""An agent whose `predict` outlasts a partial round."""

import numpy as np
import pytest

from tests.admin.operator_support import wait_until
from tests.admin.test_partial_rounds import IMAGE_COUNT, SIGNAL, VOTER_COUNT, start_network
from tests.agent.test_agents import AgentSite, cleanup, wait_for_uploads  # noqa: F401

pytestmark = pytest.mark.slow

BLOCKING_LEARNER = """
import time
def predict_after_permit(self, proxy_set):
    self._enter_method("predict")
    while not Path("permit").exists():
        time.sleep(0.05)
    Path("permit").unlink()
    image_ids = (proxy_set.whole_set if {is_whole} and proxy_set.whole_set else proxy_set).image_ids
    rows = [int(image_id.removeprefix("image-")) for image_id in image_ids]
    return 1 / (1 + np.exp(-np.load("signal.npy")[rows]))
RecordingLearner.predict = predict_after_permit
"""


def outlast_round(tmp_path, exit_stack, is_whole):
    """Return the network and an agent whose first `predict` has ended after its round."""
    network = start_network(tmp_path, exit_stack, 1)
    network.publish_round()
    assert not network.get_part().is_whole
    agent = AgentSite(tmp_path / "agent", network.sites[VOTER_COUNT], exit_stack)
    with (agent.directory / "recording_learner.py").open("a") as file:
        file.write(BLOCKING_LEARNER.format(is_whole=is_whole))
    np.save(agent.directory / "signal.npy", SIGNAL[:IMAGE_COUNT])
    agent.start_agent("--rounds=1")
    wait_until(lambda: (agent.directory / "calls.jsonl").exists() and agent.list_predictions())
    network.publish_round()
    (agent.directory / "permit").touch()
    return network, agent


def test_scores_on_the_whole_set_count_in_the_next_round(tmp_path, cleanup):  # noqa: F811
    network, agent = outlast_round(tmp_path, cleanup, is_whole=True)

    assert wait_for_uploads(network, [agent]) == 3
    assert len(agent.list_predictions()) == 1


def test_agent_that_misses_two_parts_warns_and_distills(tmp_path, cleanup):  # noqa: F811
    network, agent = outlast_round(tmp_path, cleanup, is_whole=False)

    wait_until(lambda: len(agent.list_predictions()) == 2)
    assert "no vote counts" in str(agent.read_json("health.json")["warnings"])
    network.publish_round()
    (agent.directory / "permit").touch()

    wait_until(lambda: len(agent.list_predictions()) == 3)
    assert [call["versions"] for call in agent.list_predictions()] == [[], [], [3]]
    assert agent.read_json("health.json")["last_round_at"] is None

    (agent.directory / "permit").touch()
    wait_for_uploads(network, [agent])
    wait_until(lambda: "no vote counts" not in str(agent.read_json("health.json")["warnings"]))
