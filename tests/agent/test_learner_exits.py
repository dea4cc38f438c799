"""A learner that is also a training script cannot end the agent, or read its options."""

from contextlib import ExitStack

import pytest

from tests.admin.operator_support import wait_until
from tests.admin.small_network import start_small_network
from tests.agent.test_agents import LEARNER, AgentSite, wait_for_uploads
from tests.client.ordered_network import SETTINGS

PARSE_ARGUMENTS = """
import argparse
parser = argparse.ArgumentParser()
parser.add_argument("--learning-rate", required={is_required})
parser.parse_args()
"""
RETURN_LAZY_ARRAY = """
class LazyArray:
    def __array__(self, dtype=None, copy=None):
        raise {error_name}(0)
RecordingLearner.predict = lambda *_: LazyArray()
"""


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with start_small_network(tmp_path_factory.mktemp("exits"), 1, SETTINGS) as network:
        yield network


@pytest.fixture
def site(network, tmp_path):
    with ExitStack() as cleanup:
        yield AgentSite(tmp_path / "site", network.cluster.add_sites([tmp_path.name])[0], cleanup)


def extend_learner(site, source):
    with (site.directory / "recording_learner.py").open("a") as file:
        file.write(source)


@pytest.mark.parametrize("method", ["__init__", "evaluate", "save", "load", "predict"])
def test_system_exit_is_a_failure_that_names_the_learner(site, method):
    extend_learner(site, f"import sys\nRecordingLearner.{method} = lambda *_: sys.exit(0)")
    site.start_agent("--rounds=1")
    wait_until(lambda: site.process.poll() is not None or "failed: SystemExit" in site.read_log())
    assert f"{LEARNER}{'()' if method == '__init__' else '.' + method}" in site.read_log()
    assert site.process.poll() != 0


@pytest.mark.parametrize("error_name", ["SystemExit", "KeyError"])
def test_error_in_a_lazy_array_is_a_failure_of_predict(site, error_name):
    extend_learner(site, RETURN_LAZY_ARRAY.format(error_name=error_name))
    site.start_agent("--rounds=1")
    expected = f"{LEARNER}.predict failed: {error_name}"
    wait_until(lambda: site.process.poll() is not None or expected in site.read_log())
    assert expected in site.read_log() and site.process.poll() != 0


@pytest.mark.slow
def test_system_exit_during_training_fails_a_finite_run(network, site):
    extend_learner(site, "import sys\nRecordingLearner.distill = lambda *_: sys.exit(0)")
    site.start_agent("--rounds=1")
    wait_for_uploads(network, [site])
    network.publish_round()
    assert site.process.wait(120) == 1
    health = site.read_json("health.json")
    assert not health["is_healthy"] and f"{LEARNER}.distill failed: SystemExit" in health["error"]


def test_parse_args_of_a_learner_gets_its_defaults(site):
    extend_learner(site, PARSE_ARGUMENTS.format(is_required=False))
    site.start_agent("--rounds=1")
    wait_until(lambda: site.process.poll() is not None or "is saved" in site.read_log())
    assert "is saved" in site.read_log()


def test_required_argument_of_a_learner_is_its_own_failure(site):
    extend_learner(site, PARSE_ARGUMENTS.format(is_required=True))
    site.start_agent("--rounds=1")
    assert site.process.wait(120) == 1
    assert f"importing {LEARNER} failed: SystemExit: 2" in site.read_log()
