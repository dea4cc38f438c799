"""The latest version that a client without the SDK sees never falls."""

import json
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from unittest.mock import Mock

import pytest

from petrel import Client
from petrel.client.errors import HistoryForkError, ProblemError, TeacherTimeoutError
from petrel.client.network.transport import Transport
from petrel.client.operator import OperatorClient
from petrel.client.teachers.history import HistoryChecker
from petrel.client.teachers.reader import fetch_latest_manifest
from petrel.metadata import records
from petrel.metadata.records.tasks import Task
from petrel.metadata.recovery.lost_changes import may_lack_versions
from petrel.protocol.tasks import get_task_route
from tests.admin.disk_copies import copy_disks, roll_back_disks
from tests.admin.operator_support import create_predictions, wait_until
from tests.admin.recovery_support import create_backup, restore_backup, run_operator_command
from tests.admin.small_network import SHAPE, SITE_INDICES, start_small_network
from tests.admin.task_network import TaskNetwork
from tests.expected_failures import expect_failure
from tests.server.raw_http import RawConnection

pytestmark = pytest.mark.slow


@pytest.fixture
def network(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        network.publish_round()
        yield network


def read_latest_version(network, site_index=0, task="default"):
    """Return None for the status 503."""
    with RawConnection(network.credentials[site_index]) as connection:
        status, *_, body = connection.send_request(
            f"GET {get_task_route(task, '/v1/teachers/latest')}", {}
        )
    assert status in (200, 503)
    return body.get("version")


def test_restore_has_no_latest_version_until_the_next_publication(network):
    create_backup(network)
    assert network.publish_round() == read_latest_version(network) == 2
    restore_backup(network)

    def poll_version(index):
        """Equal requests of several sites share one answer. Those with an odd index use the SDK."""
        if index % 2 == 0:
            return read_latest_version(network, index)
        with Transport(network.credentials[index], retry_seconds=0) as transport:
            response = transport.send_request("GET", "/v1/teachers/latest")
            return json.loads(response.body)["version"]

    with ThreadPoolExecutor(len(SITE_INDICES)) as pool:
        assert list(pool.map(poll_version, [*SITE_INDICES] * 5)) == [None, 1] * 20
    assert network.publish_round() == read_latest_version(network) > 2


@pytest.mark.parametrize("user_agent", ["petrel proxy/1.0", "proxy/1.0"])
def test_sdk_learns_of_a_restore_with_a_rewritten_user_agent(network, user_agent):
    create_backup(network)
    network.publish_round()
    restore_backup(network)

    with Transport(network.credentials[0], retry_seconds=0) as transport:
        headers = {"User-Agent": user_agent}
        response = transport.send_request("GET", "/v1/teachers/latest", headers=headers)
    assert json.loads(response.body)["version"] == 1


def create_new_client(network, site_index):
    state_directory = network.directory / f"empty-{site_index}"
    return Client(network.credentials[site_index], state_directory=state_directory)


def test_sdk_with_an_empty_state_directory_gets_no_older_version(network):
    create_backup(network)
    network.publish_round()
    restore_backup(network)

    with create_new_client(network, 0) as client:
        client.upload_predictions(create_predictions(SHAPE, 0), proxy_set_id=network.first_set_id)
        assert client.get_teacher(1).version == 1
        history = HistoryChecker(client.transport, client.state)
        history.record_latest(fetch_latest_manifest(client.transport))  # As the agent does.
        for _ in range(2):
            with pytest.raises(HistoryForkError, match="may have lost its latest version"):
                client.get_latest_teacher()
        with pytest.raises(TeacherTimeoutError):
            client.wait_for_teacher(1, timeout=1)
        version = network.publish_round(SITE_INDICES[1:])
        assert client.get_latest_teacher().version == version


def test_rollback_has_no_latest_version_until_the_next_publication(network):
    copy_disks(network.cluster)
    network.publish_round()
    lost = network.operator.list_teachers(1)[0]
    roll_back_disks(network.cluster)
    with pytest.raises(ProblemError, match="history_forked"):
        network.operator.transport.send_request("POST", "/v1/teachers/seen", json=lost)

    assert read_latest_version(network) is None
    run_operator_command(network, "teacher", "acknowledge-fork")
    assert read_latest_version(network) is None
    assert network.publish_round() == read_latest_version(network) > 2


def test_closed_task_has_its_latest_version_once_a_restore_is_confirmed(network):
    with TaskNetwork(network, "chest") as chest:
        chest.publish_round()
    run_operator_command(network, "task", "close", "chest")
    create_backup(network)
    restore_backup(network)
    assert read_latest_version(network, task="chest") is None

    run_operator_command(network, "round", "resume", "--confirm-repeated", "--task=chest")

    assert read_latest_version(network, task="chest") == 1


def test_status_of_a_closed_task_has_no_open_round(network):
    with TaskNetwork(network, "chest"):
        run_operator_command(network, "task", "close", "chest")
    output = run_operator_command(network, "status", "--task=chest")
    assert "Round 2: abandoned" in output and "Deadline" not in output and "Missing" not in output


def test_task_that_closed_after_the_backup_reports_no_older_version(network):
    with TaskNetwork(network, "chest") as chest:
        chest.publish_round()
        create_backup(network)
        chest.publish_round()
    run_operator_command(network, "task", "close", "chest")
    restore_backup(network)

    run_operator_command(network, "round", "resume", "--confirm-repeated", "--task=chest")

    assert read_latest_version(network, task="chest") != 1


@pytest.mark.parametrize("recovery", ["restore", "rollback"])
def test_only_a_closed_task_that_lost_a_version_has_no_latest_version(network, recovery):
    with TaskNetwork(network, "chest") as chest, TaskNetwork(network, "skin") as skin:
        chest.publish_round()
        skin.publish_round()
        create_backup(network) if recovery == "restore" else copy_disks(network.cluster)
        chest.publish_round()
    tasks = "chest", "skin"
    for task in tasks:
        run_operator_command(network, "task", "close", task)

    restore_backup(network) if recovery == "restore" else roll_back_disks(network.cluster)
    if recovery == "rollback":
        run_operator_command(network, "teacher", "acknowledge-fork", "--declare")
    for task in tasks:
        confirmation = ("round", "resume", "--confirm-repeated")
        command = confirmation if recovery == "restore" else ("teacher", "acknowledge-fork")
        run_operator_command(network, *command, "--task", task)

    assert [read_latest_version(network, task=task) for task in tasks] == [None, 1]


@pytest.mark.parametrize(
    ("recovery", "is_closed_in_copy"), [("restore", False), ("restore", True), ("rollback", True)]
)
def test_closed_task_that_lost_a_retraction_has_no_latest_version_until_it_is_repeated(
    network, recovery, is_closed_in_copy
):
    closure = ("task", "close", "chest")
    retraction = ("teacher", "retract", "1", "--reason=poisoned", "--task=chest")
    with TaskNetwork(network, "chest") as chest:
        chest.publish_round()
    if is_closed_in_copy:
        run_operator_command(network, *closure)
    create_backup(network) if recovery == "restore" else copy_disks(network.cluster)
    run_operator_command(network, *closure)
    run_operator_command(network, *retraction)

    if recovery == "restore":
        restore_backup(network)
    else:
        roll_back_disks(network.cluster)
        run_operator_command(network, "teacher", "acknowledge-fork", "--declare")
        run_operator_command(network, "teacher", "acknowledge-fork", "--task=chest")
    confirmation = ("round", "resume", "--confirm-repeated", "--override=lost-retraction")
    run_operator_command(network, *confirmation, "--task=chest")

    assert read_latest_version(network, task="chest") is None
    run_operator_command(network, *retraction)
    assert read_latest_version(network, task="chest") > 2


@pytest.fixture
def closed_network(network):
    """The backup has both versions of the closed task `chest`."""
    with TaskNetwork(network, "chest") as chest:
        chest.publish_round()
        chest.publish_round()
    run_operator_command(network, "task", "close", "chest")
    create_backup(network)
    return network


def read_latest_version_after_restore(network):
    # The node's reference manifest of the task would report a retraction, if it survived.
    network.cluster.kill_node(0)
    for path in network.cluster.get_node_directory(0).rglob("*reference-manifest*"):
        path.unlink()
    restore_backup(network)
    run_operator_command(network, "round", "resume", "--confirm-repeated", "--task=chest")
    return read_latest_version(network, task="chest")


def test_token_alone_cannot_retract_a_version_of_a_closed_task(closed_network):
    """No restore could know of that retraction."""
    with (
        OperatorClient(closed_network.operator.credentials, task="chest") as operator,
        pytest.raises(ProblemError, match="cluster_key_required"),
    ):
        operator.retract_teachers(2, "poisoned")
    # A request that is refused for its version must not change the cluster directory either.
    with closed_network.operator.connect_to_task("chest") as operator, pytest.raises(ProblemError):
        operator.retract_teachers(9, "typo")

    assert read_latest_version(closed_network, task="chest") == 2
    assert read_latest_version_after_restore(closed_network) == 2


def test_closed_task_that_lost_an_interrupted_retraction_has_no_latest_version(closed_network):
    with closed_network.operator.connect_to_task("chest") as operator:
        send_request = operator.transport.send_request

        def send_and_interrupt(method, path, **options):
            response = send_request(method, path, **options)
            if path.endswith("/retract"):
                raise KeyboardInterrupt
            return response

        operator.transport.send_request = send_and_interrupt
        with pytest.raises(KeyboardInterrupt):
            operator.retract_teachers(2, "poisoned")

    assert read_latest_version(closed_network, task="chest") == 3
    assert read_latest_version_after_restore(closed_network) is None


def test_closed_task_that_lost_the_round_after_a_retraction_has_no_latest_version(network):
    with TaskNetwork(network, "chest") as chest:
        chest.publish_round()
        round_number = chest.upload_round()[0].round
        # The fork lets the round close, and keeps it from being published before the pause.
        chest.operator.declare_fork()
        chest.operator.close_round(round_number)
        chest.operator.pause_rounds()
        for task in ("default", "chest"):
            run_operator_command(network, "teacher", "dismiss-fork", "--task", task)
        run_operator_command(network, "task", "close", "chest")
        chest.operator.retract_teachers(1, "poisoned")
        create_backup(network)
        chest.operator.resume_rounds()
        wait_until(lambda: read_latest_version(network, task="chest") == 3)

    assert read_latest_version_after_restore(network) is None


@pytest.mark.parametrize(
    "fields",
    [
        pytest.param({"last_version": 2}, id="current"),
        pytest.param({}, id="0.5.0", marks=expect_failure("its closure has no last_version")),
    ],
)
def test_closed_task_whose_version_2_is_lost_may_lack_versions(fields):
    task, lost = Task(Mock(), datetime.now(UTC), **fields), Mock(first_version=2, last_version=9)
    snapshot = Mock(
        get=lambda table, name="": {records.TASKS: task, records.LATEST_VERSION: 1}.get(table),
        get_all=lambda table: {"2": lost} if table == records.LOST_HISTORIES else {},
        derive_value=lambda table, compute, *arguments: compute(snapshot, *arguments),
    )
    assert may_lack_versions(snapshot)
