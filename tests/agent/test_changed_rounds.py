"""An agent whose round is replaced, or loses its receipts, between two of its requests."""

import os
import signal
from contextlib import ExitStack

import numpy as np
import pytest

from petrel import OutcomeUnknownError
from tests.admin.operator_support import wait_until
from tests.admin.small_network import SHAPE
from tests.agent.test_agents import AgentSite, train_for_one_round, wait_for_uploads
from tests.client.ordered_network import FINDINGS, IMAGE_IDS, drop_receipt, start_ordered_network

STOP_BEFORE_READING_THE_ROUND = """
from petrel import Client
predict_scores, get_round = RecordingLearner.predict, Client.get_current_round
def get_round_after_stop(self):
    Client.get_current_round = get_round
    os.kill(os.getpid(), signal.SIGSTOP)
    return get_round(self)
def predict_once(self, proxy_set):
    RecordingLearner.predict, Client.get_current_round = predict_scores, get_round_after_stop
    return predict_scores(self, proxy_set)
RecordingLearner.predict = predict_once
"""
FIXED_MODEL_WITH_ONE_KILL = """
from petrel import Client
upload_predictions = Client.upload_predictions
def upload_until_kill(self, *arguments, **options):
    on_receipt = lambda _: RecordingLearner()._enter_method("receipt")
    return upload_predictions(self, *arguments, **options, on_receipt=on_receipt)
def predict_fixed_scores(self, proxy_set):
    self._enter_method("predict")
    return np.random.default_rng(0).random(proxy_set.shape)
Client.upload_predictions, RecordingLearner.predict = upload_until_kill, predict_fixed_scores
"""

pytestmark = pytest.mark.slow


@pytest.fixture
def ordered(tmp_path):
    with start_ordered_network(tmp_path) as ordered:
        yield ordered


@pytest.fixture
def site(ordered, tmp_path):
    with ExitStack() as cleanup:
        yield AgentSite(tmp_path / "site", ordered.add_site(), cleanup)


def test_retracted_model_does_not_vote_in_the_round_after_the_retraction(ordered, site):
    version = train_for_one_round(ordered.network, site)
    with (site.directory / "recording_learner.py").open("a") as file:
        file.write(STOP_BEFORE_READING_THE_ROUND)
    site.start_agent()
    assert os.WIFSTOPPED(os.waitpid(site.process.pid, os.WUNTRACED)[1])
    ordered.operator.retract_teachers(version, "poisoned")
    ordered.abandon_round()
    site.process.send_signal(signal.SIGCONT)

    wait_for_uploads(ordered.network, [site])
    assert site.list_predictions()[-1]["versions"] == []


def test_receipt_of_an_earlier_round_does_not_discard_the_predictions(ordered, site):
    with (site.directory / "recording_learner.py").open("a") as file:
        file.write(FIXED_MODEL_WITH_ONE_KILL)
    (site.directory / "kill-receipt").touch()
    site.start_agent("--predict-only")
    assert site.process.wait(120) == -signal.SIGKILL
    ordered.network.publish_round()

    site.start_agent("--predict-only")
    assert wait_for_uploads(ordered.network, [site]) == 2
    assert len(site.list_predictions()) == 2


def test_upload_of_another_job_does_not_change_the_agents_proxy_set(ordered, site):
    train_for_one_round(ordered.network, site)
    set_id = ordered.update_proxy_set((["added", *IMAGE_IDS], FINDINGS))
    ordered.abandon_round()
    np.save(
        site.directory / "scores.npy", np.random.default_rng(0).random((SHAPE[0] + 1, SHAPE[1]))
    )
    assert site.shell.run_petrel("upload", "scores.npy", "--proxy-set-id", set_id).returncode == 0
    ordered.abandon_round()

    site.start_agent()
    wait_for_uploads(ordered.network, [site])
    assert tuple(site.list_predictions()[-1]["shape"]) == SHAPE


def lose_first_receipts(ordered):
    for _ in range(3):
        ordered.network.publish_round()

    def find_archived_receipts():
        backup = ordered.create_backup()
        return next(((backup, path) for path in backup.rglob("receipts-1-*")), None)

    backup, path = wait_until(find_archived_receipts)
    path.write_bytes(b"")
    ordered.restore_backup(backup)


def test_unknown_outcome_without_receipts_ends_with_an_upload_to_a_named_round(ordered):
    site = ordered.add_site()
    with ordered.create_client(site, retry_seconds=0) as client:
        scores = ordered.create_scores(client.get_proxy_set(), 0)
        with ordered.intercept_requests(drop_receipt), pytest.raises(OutcomeUnknownError):
            client.upload_predictions(scores)
    lose_first_receipts(ordered)

    with ordered.create_client(site) as client:
        with pytest.raises(OutcomeUnknownError, match="lost"):
            client.upload_predictions(scores)
        number = ordered.get_round_number()
        client.proxy_set_id = client.get_proxy_set().id
        assert client.upload_predictions(scores, round_number=number).round == number


def test_lost_receipts_stop_neither_the_agent_nor_the_report(ordered, site):
    network = ordered.network
    site.start_agent()
    assert wait_for_uploads(network, [site]) == 1
    site.process.kill()
    site.process.wait()
    lose_first_receipts(ordered)

    site.start_agent()
    wait_for_uploads(network, [site])
    report = ordered.call_client(network.credentials[0], 0, "get_report")
    assert [receipt.round for receipt in report.receipts] == [2, 3]
