"""The agent deletes only its own files, and recovers from what happens to them."""

import json
import os
import shutil
import signal
import stat
import subprocess
import sys
from contextlib import ExitStack

import pytest

from petrel.client.agent.directory import AgentDirectory
from tests.admin.disk_copies import copy_disks, roll_back_disks
from tests.admin.operator_support import run_command, wait_until
from tests.admin.small_network import start_small_network
from tests.agent.test_agents import AgentSite, train_for_one_round, wait_for_uploads
from tests.client.ordered_network import SETTINGS

FAIL_ONCE_ON_BEST = """
load_model, errors = RecordingLearner.load, [RuntimeError("out of memory")]
def load_with_error(self, directory):
    if directory.name == "best" and errors:
        raise errors.pop()
    load_model(self, directory)
RecordingLearner.load = load_with_error
"""
SCORES_FROM_FILE = """
RecordingLearner.evaluate = lambda self: json.loads(Path("scores").read_text())[len(self.versions)]
"""
STOP_DURING_TRAINING = """
RecordingLearner.distill = lambda self, teacher: os.kill(os.getpid(), signal.SIGSTOP)
"""
WAIT_WITHOUT_TIMEOUT = """
from petrel.client.teachers import wait as teacher_wait
from petrel.client.agent import loop
loop.MAX_WAIT_SECONDS, teacher_wait.POLL_SECONDS = 3600, 1
"""
RECORD_RETRY_DELAYS = """
import time, types
from petrel.client.agent import loop
def record_delay(seconds):
    with Path("delays").open("a") as file:
        print(seconds, file=file)
    time.sleep(0.05)
loop.time = types.SimpleNamespace(sleep=record_delay)
"""
SHUFFLE_DURING_TRAINING = """
distill_teacher, predict_scores = RecordingLearner.distill, RecordingLearner.predict
def distill_in_reverse(self, teacher):
    teacher.image_ids.reverse()
    distill_teacher(self, teacher)
def predict_in_order(self, proxy_set):
    assert proxy_set.image_ids == sorted(proxy_set.image_ids)
    return predict_scores(self, proxy_set)
RecordingLearner.distill, RecordingLearner.predict = distill_in_reverse, predict_in_order
"""
SHUFFLE_FIRST_IMAGE_IDS = """
predict_scores, lists = RecordingLearner.predict, []
def predict_and_keep_ids(self, proxy_set):
    lists.append(proxy_set.image_ids)
    return predict_scores(self, proxy_set)
RecordingLearner.predict = predict_and_keep_ids
RecordingLearner.distill = lambda self, teacher: lists[0].reverse()
"""
FORK_INSIDE_LOCK = """
import os, sys
from pathlib import Path
from petrel.client.agent.directory import AgentDirectory
with AgentDirectory(Path(sys.argv[1])).lock_agent():
    if os.fork() == 0:
        print("forked", flush=True)
    sys.stdin.read()
"""


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with start_small_network(tmp_path_factory.mktemp("directories"), 1, SETTINGS) as network:
        yield network


@pytest.fixture
def site(network, tmp_path):
    with ExitStack() as cleanup:
        yield AgentSite(tmp_path / "site", network.cluster.add_sites([tmp_path.name])[0], cleanup)


def write_file(path, text="another run's"):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    return path


@pytest.mark.parametrize(
    "name", ["checkpoints/0/model", "checkpoints/5000/model", "best/model", "report.json"]
)
def test_directory_with_unknown_files_and_no_state_is_refused(site, name):
    path = write_file(site.agent_directory / name)
    (site.directory / "kill-predict").touch()
    site.start_agent()
    site.process.wait(120)
    assert path.exists() and path.read_text() == "another run's"
    assert site.process.returncode == 1 and "no state.json" in site.read_log()


@pytest.mark.slow
def test_checkpoints_that_another_program_adds_are_kept(network, site):
    (site.directory / "state").mkdir()
    (site.directory / "state").chmod(0o750)
    first = train_for_one_round(network, site)
    names = ("2", "5000", "2026-11-03")
    paths = [write_file(site.agent_directory / "checkpoints" / name / "model") for name in names]

    second = train_for_one_round(network, site)

    assert all(path.exists() for path in paths)
    assert site.list_saved_models() == [[], [first], [first, second], [first, second]]
    for directory in (site.agent_directory, site.agent_directory.parent):
        assert stat.S_IMODE(directory.stat().st_mode) == 0o750


@pytest.mark.slow
def test_new_validation_data_is_noticed_if_the_latest_score_is_unchanged(network, site):
    with (site.directory / "recording_learner.py").open("a") as file:
        file.write(SCORES_FROM_FILE)
    write_file(site.directory / "scores", "[1.0, 0.75]")
    version = train_for_one_round(network, site)
    write_file(site.directory / "scores", "[0.5, 0.75]")
    (site.directory / "kill-predict").touch()
    site.start_agent()
    assert site.process.wait(120) == -signal.SIGKILL
    assert site.read_json("report.json")["initial_score"] == 0.5
    assert site.read_json("best/model.json") == [version]


@pytest.mark.slow
def test_agent_continues_without_damaged_checkpoints(network, site):
    versions = [train_for_one_round(network, site) for _ in range(3)]
    checkpoints = site.agent_directory / "checkpoints"
    write_file(checkpoints / "1" / "model.json", "[")
    for number in "23":
        shutil.rmtree(checkpoints / number)
    (site.directory / "kill-predict").touch()

    site.start_agent("--rounds=1")

    assert site.process.wait(120) == -signal.SIGKILL
    # Checkpoint 2 is the best, so it has a copy.
    assert site.list_predictions()[-1]["versions"] == versions[:2]
    assert json.loads((checkpoints / "2" / "model.json").read_text()) == versions[:2]
    assert "delete it" in site.read_json("health.json")["warnings"][0]


@pytest.mark.slow
def test_damaged_latest_checkpoint_is_loaded_from_best(network, site):
    version = train_for_one_round(network, site)
    write_file(site.agent_directory / "checkpoints" / "1" / "model.json", "[")
    (site.directory / "kill-predict").touch()
    site.start_agent("--rounds=1")
    assert site.process.wait(120) == -signal.SIGKILL
    assert site.list_predictions()[-1]["versions"] == [version]


def run_until_prediction(site):
    (site.directory / "kill-predict").touch()
    site.start_agent("--rounds=1")
    assert site.process.wait(120) == -signal.SIGKILL


@pytest.mark.slow
def test_damaged_best_is_copied_again_at_a_start(network, site):
    version = train_for_one_round(network, site)
    (site.agent_directory / "best" / "model.json").unlink()
    run_until_prediction(site)
    assert site.read_json("best/model.json") == [version]
    path = write_file(site.agent_directory / "best" / "export.onnx")
    run_until_prediction(site)
    assert path.exists()


@pytest.mark.slow
@pytest.mark.parametrize("directory", ["best", "checkpoints/2"])
def test_running_agent_keeps_best_intact_if_either_copy_is_damaged(network, site, directory):
    versions = [train_for_one_round(network, site) for _ in range(2)]
    site.start_agent()
    number = wait_for_uploads(network, [site])
    # The damaged model loads, and has a lower score.
    write_file(site.agent_directory / directory / "model.json", "[]")
    network.upload_round()
    network.close_round(number)
    wait_for_uploads(network, [site])
    assert site.read_json("best/model.json") == versions


@pytest.mark.slow
@pytest.mark.parametrize("damaged_model", ["[0]", "[]"])
def test_damaged_checkpoint_that_loads_never_replaces_best(network, site, damaged_model):
    versions = [train_for_one_round(network, site) for _ in range(2)]
    shutil.rmtree(site.agent_directory / "checkpoints" / "1")
    write_file(site.agent_directory / "checkpoints" / "2" / "model.json", damaged_model)
    run_until_prediction(site)
    assert site.list_saved_models() == [[], versions, versions]


@pytest.mark.slow
@pytest.mark.parametrize(
    "second_fault",
    [
        "learner_error",
        "new_validation_data",
        "empty_marker",
        "flipped_marker_bit",
    ],
)
def test_intact_best_survives_a_damaged_checkpoint_and_a_second_fault(network, site, second_fault):
    versions = [train_for_one_round(network, site) for _ in range(2)]
    write_file(site.agent_directory / "checkpoints" / "2" / "model.json", "[]")
    if second_fault == "learner_error":
        with (site.directory / "recording_learner.py").open("a") as file:
            file.write(FAIL_ONCE_ON_BEST)
    elif second_fault == "new_validation_data":
        write_file(site.directory / "offset", "-10")
    elif second_fault == "empty_marker":
        write_file(site.agent_directory / "best" / ".petrel-checkpoint", "")
    else:
        path = site.agent_directory / "best" / ".petrel-checkpoint"
        write_file(path, path.read_text().replace("2", "3", 1))
    run_until_prediction(site)
    assert site.read_json("best/model.json") == versions


@pytest.mark.slow
@pytest.mark.parametrize("is_report_outdated", [False, True])
def test_retracted_model_leaves_best_although_its_number_is_damaged(
    network, site, is_report_outdated
):
    version = train_for_one_round(network, site)
    if is_report_outdated:
        report = site.read_json("report.json") | {"best_checkpoint": 0}
        write_file(site.agent_directory / "report.json", json.dumps(report))
    write_file(site.agent_directory / "best" / ".petrel-checkpoint", "")
    network.operator.retract_teachers(version, "poisoned")
    run_until_prediction(site)
    assert site.list_saved_models() == [[], []]


@pytest.mark.slow
def test_damaged_earlier_checkpoint_does_not_stop_a_new_evaluation(network, site):
    versions = [train_for_one_round(network, site) for _ in range(2)]
    write_file(site.agent_directory / "checkpoints" / "1" / "model.json", "[")
    # The damaged checkpoint's outdated score is now the highest.
    write_file(site.directory / "offset", "-10")
    run_until_prediction(site)
    assert site.read_json("best/model.json") == versions
    assert site.read_json("report.json")["best_score"] == -10


@pytest.mark.slow
def test_damaged_target_of_a_rollback_leaves_best_and_can_be_deleted(network, site):
    versions = [train_for_one_round(network, site) for _ in range(2)]
    path = write_file(site.agent_directory / "checkpoints" / "1" / "model.json", "[")
    network.operator.retract_teachers(versions[1], "poisoned")
    site.start_agent()
    wait_until(lambda: "delete it" in (site.read_json("health.json").get("error") or ""))
    site.process.kill()
    site.process.wait()
    assert (site.agent_directory / "best" / "model.json").read_text() == "[]"

    shutil.rmtree(path.parent)
    run_until_prediction(site)
    assert site.list_predictions()[-1]["versions"] == []


@pytest.mark.slow
def test_rollback_at_the_end_of_a_finite_run_leaves_no_damage_in_best(network, site):
    versions = [train_for_one_round(network, site) for _ in range(2)]
    with (site.directory / "recording_learner.py").open("a") as file:
        file.write(STOP_DURING_TRAINING)
    site.start_agent("--rounds=1")
    number = wait_for_uploads(network, [site])
    network.upload_round()
    network.close_round(number)
    assert os.WIFSTOPPED(os.waitpid(site.process.pid, os.WUNTRACED)[1])
    write_file(site.agent_directory / "checkpoints" / "1" / "model.json", "[")
    network.operator.retract_teachers(versions[1], "poisoned")
    site.process.send_signal(signal.SIGCONT)
    assert site.process.wait(120) == 0
    assert (site.agent_directory / "best" / "model.json").read_text() == "[]"
    assert site.read_json("health.json")["warnings"]


@pytest.mark.slow
def test_retraction_that_the_agent_applied_also_ends_the_cached_teacher(network, site):
    version = train_for_one_round(network, site)
    arguments = ("download", "--cached", "--output=teacher.npy")
    assert site.shell.run_petrel(*arguments).returncode == 0
    network.operator.retract_teachers(version, "poisoned")
    run_until_prediction(site)
    assert site.shell.run_petrel(*arguments).returncode == 1


@pytest.mark.slow
def test_departed_site_fails_its_check_and_its_finite_run(network, site):
    number = network.operator.get_current_round().round
    network.operator.schedule_sites([site.name], last_round=number)
    network.operator.abandon_round(number)
    assert site.shell.run_petrel("check").returncode == 1
    site.start_agent("--rounds=1")
    assert site.process.wait(120) == 1 and "last round has passed" in site.read_log()


@pytest.mark.slow
def test_running_agent_keeps_every_version_that_a_rollback_keeps(tmp_path, request):
    request.addfinalizer((cleanup := ExitStack()).close)
    network = cleanup.enter_context(start_small_network(tmp_path, 1))
    site = AgentSite(tmp_path / "site", network.credentials[0], cleanup)

    def publish_round():
        wait_for_uploads(network, [site])
        version = network.publish_round(range(1, 8))
        wait_for_uploads(network, [site])
        return version

    site.start_agent("--retry-seconds=1")
    kept = [publish_round(), publish_round()]
    copy_disks(network.cluster)
    publish_round()
    roll_back_disks(network.cluster)
    wait_until(lambda: "acknowledge-fork" in (site.read_json("health.json")["error"] or ""))
    run_command(network.cluster.admin_credentials_path, "teacher", "acknowledge-fork")
    wait_until(lambda: len(site.read_json("report.json").get("checkpoints", [])) == 3)
    assert site.list_saved_models() == [[], kept[:1], kept, kept]


@pytest.mark.slow
@pytest.mark.parametrize("event", ["fork", "retraction"])
def test_changed_history_ends_the_wait_for_a_teacher(tmp_path, request, event):
    request.addfinalizer((cleanup := ExitStack()).close)
    network = cleanup.enter_context(start_small_network(tmp_path, 1))
    site = AgentSite(tmp_path / "site", network.credentials[0], cleanup)
    kept = [train_for_one_round(network, site)]
    copy_disks(network.cluster)
    version = train_for_one_round(network, site)
    with (site.directory / "recording_learner.py").open("a") as file:
        file.write(WAIT_WITHOUT_TIMEOUT)
    site.start_agent()
    wait_until(lambda: site.read_json("health.json")["activity"] == "waiting for the teacher")
    if event == "fork":
        site.process.send_signal(signal.SIGSTOP)
        roll_back_disks(network.cluster)
        arguments = ("teacher", "acknowledge-fork", "--declare")
        run_command(network.cluster.admin_credentials_path, *arguments)
        site.process.send_signal(signal.SIGCONT)
    else:
        network.operator.retract_teachers(version, "poisoned")
    wait_until(lambda: len(site.read_json("report.json").get("checkpoints", [])) == 2)
    assert site.list_saved_models() == [[], kept, kept]


@pytest.mark.slow
def test_agent_keeps_polling_for_the_acknowledgement_of_a_fork(tmp_path, request):
    request.addfinalizer((cleanup := ExitStack()).close)
    network = cleanup.enter_context(start_small_network(tmp_path, 1))
    site = AgentSite(tmp_path / "site", network.credentials[0], cleanup)
    copy_disks(network.cluster)
    train_for_one_round(network, site)
    roll_back_disks(network.cluster)
    with (site.directory / "recording_learner.py").open("a") as file:
        file.write(RECORD_RETRY_DELAYS)
    path = write_file(site.directory / "delays", "")
    site.start_agent()
    wait_until(lambda: len(path.read_text().split()) >= 8)
    assert "acknowledge-fork" in site.read_log()
    assert max(map(float, path.read_text().split())) <= 10


@pytest.mark.slow
def test_learner_that_reorders_the_teachers_ids_predicts_in_the_original_order(network, site):
    with (site.directory / "recording_learner.py").open("a") as file:
        file.write(SHUFFLE_DURING_TRAINING)
    site.start_agent()
    number = wait_for_uploads(network, [site])
    network.upload_round()
    network.close_round(number)
    wait_for_uploads(network, [site])
    assert len(site.list_predictions()[-1]["versions"]) == 1


@pytest.mark.slow
def test_array_is_refused_after_a_change_of_an_earlier_rounds_ids(network, site):
    with (site.directory / "recording_learner.py").open("a") as file:
        file.write(SHUFFLE_FIRST_IMAGE_IDS)
    site.start_agent()
    number = wait_for_uploads(network, [site])
    network.upload_round()
    network.close_round(number)
    wait_until(lambda: "in place" in (log := site.read_log()) or log.count("is saved") > 1)
    assert site.read_log().count("is saved") == 1


def test_forked_worker_of_a_killed_agent_does_not_hold_its_lock(tmp_path):
    command = [sys.executable, "-c", FORK_INSIDE_LOCK, os.fspath(tmp_path)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"forked\n"
        process.kill()
        process.wait()
        with AgentDirectory(tmp_path).lock_agent():
            assert str(os.getpid()) in (tmp_path / ".lock").read_text()
