"""What `teacher acknowledge-fork` prints and stores, and the steps that precede it."""

import json

import pytest
from msgspec.structs import replace

from petrel.client.errors import ProblemError
from petrel.client.operator import OperatorClient
from petrel.protocol.credentials import generate_token
from petrel.protocol.operator.cluster_key import find_cluster_key
from petrel.protocol.recovery.forks import ForkAcknowledgement
from petrel.protocol.signatures import sign_document
from petrel.provisioning.recoveries import read_recoveries
from tests.admin.disk_copies import copy_disks, roll_back_disks, roll_back_without_evidence
from tests.admin.operator_support import run_json_command
from tests.admin.recovery_support import run_operator_command
from tests.admin.small_network import start_small_network
from tests.admin.task_network import TaskNetwork
from tests.admin.test_high_water_marks import list_key_pairs, rotate_keys
from tests.admin.test_lost_privacy import NOISE, get_cumulative_rho, lower_noise_for_one_round

pytestmark = pytest.mark.slow
ACKNOWLEDGE = ("teacher", "acknowledge-fork")


@pytest.fixture
def network(tmp_path):
    """The copies of the disks have version 1."""
    with start_small_network(tmp_path, 1, {"round.period_seconds": 3600, NOISE: 4}) as network:
        network.publish_round()
        copy_disks(network.cluster)
        yield network


def test_first_fork_is_reported_and_recorded_as_it_is_acknowledged(network, tmp_path):
    admin_path, directory = network.cluster.admin_credentials_path, network.cluster.directory
    lower_noise_for_one_round(network)
    lost_rho = get_cumulative_rho(network)
    roll_back_without_evidence(network)
    network.publish_round()
    network.operator.declare_fork()
    addition = ["operator", "add", "monitor", "--read-only", "--output-directory", tmp_path]
    run_operator_command(network, *addition)

    observed = run_json_command(tmp_path / "monitor.toml", *ACKNOWLEDGE, "--dry-run")
    report = run_json_command(admin_path, *ACKNOWLEDGE, "--dry-run")
    acknowledged = run_json_command(admin_path, *ACKNOWLEDGE)

    for name in ("diverged_after", "rho"):
        assert report["lost_history"][name] == acknowledged[name]
    assert observed["lost_history"]["diverged_after"] == acknowledged["diverged_after"]
    [marks] = read_recoveries(directory)
    assert lost_rho < marks.cumulative_rho == pytest.approx(get_cumulative_rho(network))


def test_changes_can_be_repeated_after_a_rollback_past_a_newer_list_of_endpoints(network):
    # An acknowledgement raises the list's version, as a change of the nodes does.
    run_operator_command(network, *ACKNOWLEDGE, "--declare")
    run_operator_command(network, "site", "list")
    roll_back_disks(network.cluster)
    # The nodes have now recorded the fork, as those of a cut-off branch would.
    with OperatorClient(network.operator.credentials, retry_seconds=0) as operator:
        for _ in range(2):
            with pytest.raises(ProblemError, match="stale_node"):
                operator.revoke_sites(["site-0"])

    run_operator_command(network, *ACKNOWLEDGE, "--dry-run")

    run_operator_command(network, "round", "pause")
    run_operator_command(network, "site", "revoke", "site-0")
    run_operator_command(network, "round", "show")
    run_operator_command(network, "round", "abandon", 2)
    run_operator_command(network, *ACKNOWLEDGE)
    assert "revoked" in run_operator_command(network, "site", "list")


def test_operator_recovers_a_token_that_is_newer_than_the_copy_on_a_stale_node(network):
    recovery = ["operator", "recover", network.cluster.directory]
    run_operator_command(network, *ACKNOWLEDGE, "--declare")
    run_operator_command(network, *recovery)
    roll_back_disks(network.cluster)
    refusal = run_operator_command(network, *recovery, exit_code=1)
    assert "invalid_token" in run_operator_command(network, *ACKNOWLEDGE, "--dry-run", exit_code=1)

    run_operator_command(network, *recovery)

    run_operator_command(network, "site", "revoke", "site-0")
    assert "Acknowledged" in run_operator_command(network, *ACKNOWLEDGE, "--declare")
    assert "acknowledge-fork --dry-run" in refusal


@pytest.mark.parametrize(
    ("is_operator_recovery", "has_evidence"),
    [(False, True), (True, True), (False, False), (True, False)],
)
def test_key_proof_of_the_lost_history_is_stale(
    network, monkeypatch, is_operator_recovery, has_evidence
):
    network.publish_round()
    [lost] = network.operator.list_teachers(1)
    roll_back_disks(network.cluster)
    credentials, requests = network.operator.credentials, []
    if is_operator_recovery:
        credentials = replace(credentials, token=generate_token())
    key = find_cluster_key(network.cluster.admin_credentials_path)
    with OperatorClient(credentials, cluster_key=key) as client:
        send_request = client.transport.send_request

        def record_request(method, path, **options):
            if method == "POST":
                requests.append((path, options))
            return send_request(method, path, **options)

        monkeypatch.setattr(client.transport, "send_request", record_request)
        client.recover_operator() if is_operator_recovery else client.set_settings({NOISE: 1})
    roll_back_disks(network.cluster)
    if has_evidence:
        with pytest.raises(ProblemError, match="history_forked"):
            network.operator.transport.send_request("POST", "/v1/teachers/seen", json=lost)

    (path, options), refusal = requests[-1], ""
    try:
        network.operator.transport.send_request("POST", path, **options)
    except ProblemError as error:
        refusal = str(error)
    assert "stale_challenge" in refusal


def test_declared_fork_covers_the_lost_history_after_a_second_restart(network):
    lower_noise_for_one_round(network)
    lost_rho = get_cumulative_rho(network)
    roll_back_without_evidence(network)
    for _ in range(4):
        network.publish_round()
    copy_disks(network.cluster)  # This restarts every node.

    run_operator_command(network, *ACKNOWLEDGE, "--declare")

    assert get_cumulative_rho(network) > lost_rho


def test_repeated_command_records_an_acknowledgement_that_was_interrupted(network):
    network.operator.declare_fork()
    lost = network.operator.acknowledge_fork(ForkAcknowledgement(0))

    for _ in range(2):
        run_operator_command(network, *ACKNOWLEDGE)

    recoveries = read_recoveries(network.cluster.directory)
    assert [(marks.round, marks.cumulative_rho) for marks in recoveries] == [
        (lost.last_round, get_cumulative_rho(network))
    ]


@pytest.mark.parametrize("command", ["acknowledge-fork", "dismiss-fork"])
def test_manifest_of_a_retired_key_is_an_unconfirmed_privacy_loss(network, command):
    lower_noise_for_one_round(network)
    [lost] = network.operator.list_teachers(1)
    lost_epsilon = network.operator.get_privacy_report().tiers[0].cumulative_epsilon
    roll_back_without_evidence(network)
    rotate_keys(network)
    network.operator.abandon_round(2)

    with pytest.raises(ProblemError, match="no current key"):
        network.operator.transport.send_request("POST", "/v1/teachers/seen", json=lost)

    report = run_json_command(network.cluster.admin_credentials_path, "privacy", "report")
    assert report["tiers"][0]["cumulative_epsilon"] > lost_epsilon
    assert network.publish_round() > lost.version
    privacy = network.operator.list_teachers(1)[0].privacy
    assert privacy.cumulative_rho + privacy.unconfirmed_rho > lost.privacy.cumulative_rho
    run_operator_command(network, "teacher", command)
    network.publish_round()
    privacy = network.operator.list_teachers(1)[0].privacy
    assert privacy.unconfirmed_rho == 0
    assert (privacy.cumulative_rho > lost.privacy.cumulative_rho) == (command != "dismiss-fork")
    [receipt] = network.upload_round([0])
    assert (receipt.round > 1000) == bool(receipt.history_id) == (command != "dismiss-fork")


def test_extreme_fields_of_a_forged_manifest_do_not_stop_publication(network):
    rotate_keys(network)
    network.operator.abandon_round(2)
    [latest] = network.operator.list_teachers(1)
    changes = [
        {"privacy": replace(latest.privacy, mechanism="other", rho=1e308, cumulative_rho=1e308)},
        {"privacy": replace(latest.privacy, parameters={"surcharge_rho": -1e308}, rho=-1e308)},
        {"privacy_settings": {NOISE: "text"}},
        {"published_at": latest.published_at.replace(year=1)},
        {"published_at": latest.published_at.replace(tzinfo=None)},
    ]
    for version, change in enumerate(reversed(changes), 9):
        forged = replace(latest, version=version, **change)
        forged = sign_document(forged, list_key_pairs(network)[0].private_key)
        with pytest.raises(ProblemError) as refusal:
            network.operator.transport.send_request("POST", "/v1/teachers/seen", json=forged)
        assert refusal.value.status < 500
        assert network.operator.get_privacy_report().unconfirmed_rho >= 0

    network.publish_round()

    with network.create_client() as client:
        assert client.get_latest_teacher().manifest.privacy.lost_history_rho == 0


@pytest.mark.parametrize("has_receipt", [False, True])
def test_forged_manifest_advances_no_join_or_departure(network, has_receipt):
    operator = network.operator
    rotate_keys(network)
    operator.abandon_round(2)
    operator.schedule_sites(["site-7"], last_round=4)
    operator.add_sites(["late"], first_round=5)
    network.upload_round(range(has_receipt))
    forged = replace(operator.list_teachers(1)[0], version=9)
    forged = sign_document(forged, list_key_pairs(network)[0].private_key)
    with pytest.raises(ProblemError, match="no current key"):
        operator.transport.send_request("POST", "/v1/teachers/seen", json=forged)

    def advance_round():
        operator.abandon_round(operator.get_current_round().round)
        states = {site.name: site.state for site in operator.list_sites()}
        return states["site-7"], states["late"]

    assert advance_round() == ("active", "scheduled")
    assert network.upload_round([7])[0].round == 4
    assert advance_round() == ("departed", "active")


def test_dismissal_whose_reply_is_lost_discards_only_one_fork(network, monkeypatch):
    operator, send_request = network.operator, network.operator.transport.send_request
    rotate_keys(network)
    operator.abandon_round(2)
    forged = replace(operator.list_teachers(1)[0], version=9)
    forged = sign_document(forged, list_key_pairs(network)[0].private_key)
    operator.declare_fork()
    with pytest.raises(ProblemError, match="no current key"):
        send_request("POST", "/v1/teachers/seen", json=forged)

    def send_twice(*arguments, **options):
        send_request(*arguments, **options)
        return send_request(*arguments, **options)

    monkeypatch.setattr(operator.transport, "send_request", send_twice)
    operator.dismiss_fork()

    status = operator.get_status()
    assert status.fork is None and status.unconfirmed_fork is not None


def test_acknowledged_evidence_of_a_retired_key_stops_the_other_tasks(network):
    with TaskNetwork(network, "chest") as chest:
        rotate_keys(network)
        network.operator.abandon_round(2)
        lost = replace(network.operator.list_teachers(1)[0], version=9)
        lost = sign_document(lost, list_key_pairs(network)[0].private_key)
        with pytest.raises(ProblemError, match="no current key"):
            network.operator.transport.send_request("POST", "/v1/teachers/seen", json=lost)
        assert chest.operator.get_status().fork is None

        assert "chest still waits" in run_operator_command(network, *ACKNOWLEDGE, "--declare")

        run_operator_command(network, *ACKNOWLEDGE, "--task", "chest")
        assert not any(task.needs_recovery for task in network.operator.list_tasks())


def test_stopped_task_keeps_its_own_evidence_of_a_retired_key(network):
    with TaskNetwork(network, "chest") as chest:
        chest.publish_round()
        rotate_keys(network)
        for task in (network, chest):
            task.operator.abandon_round(2)
            lost = replace(task.operator.list_teachers(1)[0], version=9)
            lost = sign_document(lost, list_key_pairs(network)[0].private_key)
            with pytest.raises(ProblemError, match="no current key"):
                task.operator.transport.send_request("POST", "/v1/teachers/seen", json=lost)

        run_operator_command(network, *ACKNOWLEDGE)

        assert chest.operator.get_status().fork.seen_version == 9
        run_operator_command(network, *ACKNOWLEDGE, "--task", "chest")
        answer = chest.operator.transport.send_request("POST", "/v1/teachers/seen", json=lost)
        assert json.loads(answer.body)["is_lost"]
        assert not any(task.needs_recovery for task in network.operator.list_tasks())
