"""Several tasks on a running cluster. They have equal proxy sets, round numbers and uploads."""

import json
import re

import numpy as np
import pytest

from petrel.client.errors import NotSavedError, ProblemError
from petrel.client.operator import OperatorClient
from petrel.protocol.operator.cluster_key import PROOF_HEADER, create_proof, find_cluster_key
from petrel.protocol.operator.tasks import FirstProxySet, NewTask
from petrel.protocol.tasks import get_task_route
from tests.admin.disk_copies import copy_disks, roll_back_disks
from tests.admin.operator_support import (
    create_predictions,
    run_json_command,
    scrape_metrics,
    upload_predictions,
    wait_until,
)
from tests.admin.recovery_support import create_backup, restore_backup, run_operator_command
from tests.admin.small_network import SHAPE, start_small_network
from tests.admin.task_network import TaskNetwork
from tests.server.api_routes import list_routes
from tests.server.raw_http import RawConnection

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def networks(tmp_path_factory):
    with (
        start_small_network(tmp_path_factory.mktemp("tasks"), 3) as default,
        TaskNetwork(default, "chest") as chest,
    ):
        yield default, chest


def download_teacher(network, site_index=0):
    with network.create_client(site_index) as client:
        return client.get_latest_teacher(proxy_set_id=network.first_set_id)


def list_fragment_directories(cluster):
    return {path.name for path in cluster.directory.glob("node-*/data/fragments/*")}


def test_publication_and_deletion_leave_the_other_task_unchanged(networks):
    default, chest = networks
    cluster = default.cluster
    receipts = [network.upload_round() for network in networks]
    assert [{(r.task, r.round) for r in each} for each in receipts] == [
        {("default", 1)},
        {("chest", 1)},
    ]
    assert default.close_round(1) == 1
    wait_until(lambda: list_fragment_directories(cluster) == {"chest.1"})
    assert not chest.operator.list_teachers()

    # A restart discards the cached votes, so the teacher needs the fragments.
    for node_index in range(3):
        cluster.kill_node(node_index)
    for node_index in range(3):
        cluster.start_node(node_index)
    cluster.wait_until_ready()
    assert chest.close_round(1) == 1
    first, second = map(download_teacher, networks)
    assert (first.manifest.task, second.manifest.task) == ("default", "chest")
    assert np.abs(first.labels - second.labels).mean() < 0.03
    assert not np.array_equal(first.labels, second.labels)  # Each task has its own noise.
    wait_until(lambda: not list_fragment_directories(cluster))
    log = "".join(cluster.get_log_path(index).read_text() for index in range(3))
    events = [json.loads(line) for line in log.splitlines() if '"teacher published"' in line]
    assert {event.get("task") for event in events} == {None, "chest"}


def test_idempotency_key_has_one_receipt_in_each_task(networks):
    for index, network in enumerate(networks):
        task, predictions = network.operator.task, create_predictions(SHAPE, index)
        receipt = upload_predictions(network.credentials[0], predictions, "equal", task=task)
        assert receipt.task == task
        assert network.operator.get_round(receipt.round).upload_count == 1


def test_every_route_refuses_the_sites_of_other_tasks(networks):
    """The routes come from the OpenAPI document, so this also covers those added later."""
    default, chest = networks
    routes = [r for r in list_routes(default.credentials[0]) if r.tag != "public"]
    for task, outsider in [("chest", default.credentials[-1]), ("default", chest.credentials[-1])]:
        allowed_paths = set()
        for route in routes:
            path = get_task_route(task, route.format_path({}))
            with RawConnection(outsider) as connection:
                status, _, problem = connection.send_request(f"{route.method} {path}")
            if status != 403:
                allowed_paths.add(path)
            elif route.tag == "site":
                assert problem["detail"] == f"this site is not enrolled in the task {task}"
        assert allowed_paths == {"/v1/endpoints/seen"}


def test_no_route_accepts_a_key_proof_for_another_task(networks):
    operator = networks[0].operator
    key = find_cluster_key(networks[0].cluster.admin_credentials_path)
    routes = [r for r in list_routes(operator.credentials) if r.tag == "operator"]
    routes = [r for r in routes if PROOF_HEADER in r.list_parameters("header")]
    checked_count = 0
    for route in routes:
        path = route.format_path({})
        if route.method == "POST" and (task_path := get_task_route("chest", path)) != path:
            body = b"{}" if route.has_body else b""
            headers = {PROOF_HEADER: create_proof(key, "none", path, body)}
            with RawConnection(operator.credentials) as connection:
                problem = connection.send_request(f"POST {task_path}", headers, body)[2]
            assert problem["code"] in ("cluster_key_required", "invalid_request"), path
            checked_count += "is not a signature of this request" in problem["detail"]
    assert checked_count >= 5


def test_token_cannot_add_enrol_in_or_close_a_task(networks):
    default, _ = networks
    proxy_set = FirstProxySet("id", 100, ["finding"])
    with OperatorClient(default.operator.credentials, task="chest") as client:
        for change in [
            lambda: client.add_task(NewTask("other", proxy_set)),
            lambda: client.enrol_existing_sites(["absent"]),
            lambda: client.close_task("chest"),
        ]:
            with pytest.raises(ProblemError, match="needs the cluster key"):
                change()


def test_enrolment_refuses_other_findings_for_an_enrolled_site(networks):
    default, chest = networks
    command = ["task", "enrol", "chest", "site-0"]
    finding = chest.operator.get_proxy_set().findings[0]

    output = run_operator_command(default, *command, "--finding", finding, exit_code=1)

    assert "site approve --task chest" in output
    run_operator_command(default, *command)


def test_openapi_document_has_the_paths_of_a_task(networks):
    with RawConnection(networks[0].credentials[0]) as connection:
        paths = connection.send_request("GET /openapi.json?task=chest")[2]["paths"]
        assert {"/v1/tasks/chest/rounds/current", "/v1/endpoints", "/readyz"} <= paths.keys()
        assert connection.send_request("GET /openapi.json?task=a/b")[0] == 400


def test_pause_shows_only_in_its_task_and_its_remedy_names_the_task(networks):
    default, _ = networks
    run_operator_command(default, "round", "pause", "--task=chest")
    metrics = scrape_metrics(default.cluster, 0)
    assert (metrics["petrel_paused",], metrics["petrel_paused", "chest"]) == (0, 1)
    status = run_operator_command(default, "status")
    assert re.search(r"chest +paused", status)
    assert "round resume" not in status
    command = "--task chest round resume"
    assert f"petrel {command}" in run_operator_command(default, "status", "--task=chest")
    assert default.publish_round(range(1, 8)) == 2
    run_operator_command(default, *command.split())
    assert not any(task.is_paused for task in default.operator.list_tasks())


def test_revocation_applies_to_every_task(networks):
    default, chest = networks
    [site] = default.cluster.add_sites(["revoked"])
    chest.operator.enrol_existing_sites(["revoked"])
    chest.operator.revoke_sites(["revoked"])
    for network in networks:
        states = {each.name: each.state for each in network.operator.list_sites()}
        assert states["revoked"] == "revoked"
        with RawConnection(site) as connection:
            path = get_task_route(network.operator.task, "/v1/rounds/current")
            assert connection.send_request(f"GET {path}")[0] == 401


def test_tasks_survive_a_key_rotation_and_a_restore(tmp_path):
    with start_small_network(tmp_path, 1) as default, TaskNetwork(default, "chest") as chest:
        directory = default.cluster.directory
        assert chest.publish_round() == 1
        create_backup(default)
        run_operator_command(default, "cluster", "rotate-keys", directory)
        assert all(task.has_newest_keys for task in default.operator.list_tasks())
        teacher = download_teacher(chest)
        report = run_json_command(default.cluster.admin_credentials_path, "privacy", "report")
        assert report["shared"]["tasks"] == ["chest"]
        assert report["shared"]["cumulative_rho"] == teacher.manifest.privacy.cumulative_rho > 0

        result = restore_backup(default)
        assert list(result["task_lost_histories"]) == ["chest"]
        assert [task.needs_recovery for task in default.operator.list_tasks()] == [False, True]
        assert "petrel status --task chest" in run_operator_command(default, "status")
        chest.operator.close()
        chest.operator = default.operator.connect_to_task("chest")  # The cluster key is new.
        chest.operator.confirm_recovery()
        with chest.create_client(1) as client:
            restored = client.get_teacher(1, proxy_set_id=chest.first_set_id)
        assert np.array_equal(restored.labels, teacher.labels)
        assert download_teacher(chest).manifest == teacher.manifest
        version = chest.publish_round()
        assert download_teacher(chest).version == version > 2

        # These credentials predate the task, and still exclude the retired key from it.
        default.credentials[0] = default.operator.rotate_site_token("site-0")
        assert {key.task for key in default.credentials[0].successor_keys} == {"default", "chest"}
        with TaskNetwork(default, "skin") as skin:
            assert not skin.credentials[0].list_first_keys("skin")
            assert skin.publish_round() == download_teacher(skin).version == 1
            run_operator_command(default, "task", "close", "skin", "--yes")
            with pytest.raises(NotSavedError, match="the task skin is closed"):
                skin.upload_round([1])
            assert download_teacher(skin, 1).version == 1
        assert default.publish_round() == download_teacher(default).version


def test_rollback_found_in_one_task_stops_all_until_each_is_acknowledged(tmp_path):
    with start_small_network(tmp_path, 1) as default, TaskNetwork(default, "chest") as chest:
        copy_disks(default.cluster)
        assert (default.publish_round(), chest.publish_round()) == (1, 1)
        [lost] = chest.operator.list_teachers(1)
        roll_back_disks(default.cluster)
        with pytest.raises(ProblemError, match="the document's task is 'chest'"):
            default.operator.transport.send_request("POST", "/v1/teachers/seen", json=lost)
        with pytest.raises(ProblemError, match="history_forked"):
            chest.operator.transport.send_request("POST", "/v1/teachers/seen", json=lost)
        assert all(task.needs_recovery for task in default.operator.list_tasks())

        output = run_operator_command(default, "teacher", "acknowledge-fork", "--task=chest")
        assert "The task default still waits" in output
        run_operator_command(default, "teacher", "acknowledge-fork")
        for network in (chest, default):
            network.operator.confirm_recovery()
            assert network.publish_round() > 1
        assert not any(task.needs_recovery for task in default.operator.list_tasks())
