"""Every data directory is restored from a copy, after sites have seen later versions."""

import json
import math
import shutil
from datetime import UTC, datetime
from types import SimpleNamespace

import numpy as np
import pytest

from petrel import Client, PetrelError
from petrel.client.errors import ProblemError
from petrel.client.operator import OperatorClient
from petrel.protocol.accounting import get_reserved_rho
from petrel.protocol.recovery.forks import ForkAcknowledgement, ForkAssumptions
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.disk_copies import copy_disks, roll_back_disks
from tests.client.network import (
    FINDING_COUNT,
    IMAGE_COUNT,
    SETTINGS,
    Network,
    SiteShell,
    create_predictions,
)

COMMON_VERSION, LAST_LOST_VERSION = 2, 5


@pytest.fixture
def rollback(tmp_path):
    """`shells[version]` is a site whose newest version is `version`. The voters forget theirs."""
    with LocalCluster(tmp_path / "cluster", 3, IMAGE_COUNT, FINDING_COUNT, SETTINGS) as cluster:
        network, shells, lost = Network(cluster, tmp_path), {}, {}
        for version in range(1, LAST_LOST_VERSION + 1):
            (directory := tmp_path / f"saw-{version}").mkdir()
            shells[version] = SiteShell(directory, network.add_site())
        for version, shell in shells.items():
            lost[version] = network.publish_round()
            assert create_client(shell).get_latest_teacher().version == version
            if version == COMMON_VERSION:
                copy_disks(cluster)
        roll_back_disks(cluster)
        shutil.rmtree(tmp_path / "voters")
        yield SimpleNamespace(cluster=cluster, network=network, shells=shells, lost=lost)


def create_client(shell):
    directory = shell.directory
    return Client.from_credentials(directory / "site.toml", state_directory=directory / "state")


def run_operator_command(rollback, *arguments):
    credentials_path = rollback.cluster.admin_credentials_path
    return rollback.shells[1].run_petrel(*arguments, "--credentials", credentials_path)


def read_clock_number():
    """Return the last number that a recovery skips now, without the product's code."""
    return int((datetime.now(UTC) - datetime(2025, 1, 1, tzinfo=UTC)).total_seconds())


def assert_round_stays_unpublished(rollback, round_number):
    with pytest.raises(TimeoutError):
        create_client(rollback.shells[1]).wait_for_teacher(round_number, timeout=5)


def test_lost_version_stops_publication_until_it_is_acknowledged(rollback, monkeypatch):
    network, shells, operator = rollback.network, rollback.shells, rollback.cluster.operator
    shell, initial_number = shells[LAST_LOST_VERSION], read_clock_number()
    result = shell.run_petrel("download", "--output=t.npy", "--wait-for-round=2", "--timeout=10")
    assert result.returncode == 1 and "version 5, which the cluster has lost" in result.stderr
    assert not (shell.directory / "t.npy").exists()
    assert create_client(shells[COMMON_VERSION]).get_latest_teacher().version == COMMON_VERSION

    held_round = network.close_round()
    assert_round_stays_unpublished(rollback, held_round)
    status = run_operator_command(rollback, "status")
    assert status.returncode == 1 and "publication has stopped" in status.stderr
    assert b"petrel_teacher_fork 1" in operator.transport.send_request("GET", "/metrics").body
    preview = run_operator_command(rollback, "teacher", "acknowledge-fork", "--dry-run")
    assert "Versions 3 to" in preview.stdout and "tokens" in preview.stdout
    assert operator.get_status().fork is not None

    with pytest.raises(ProblemError, match="needs the cluster key"):
        OperatorClient(rollback.cluster.admin_credentials).acknowledge_fork(ForkAcknowledgement(5))
    acknowledge = ("teacher", "acknowledge-fork", f"--last-lost-version={LAST_LOST_VERSION}")
    min_skipped = read_clock_number()
    assert run_operator_command(rollback, *acknowledge).returncode == 0
    max_skipped = read_clock_number()
    resumed = create_client(shell).wait_for_teacher(held_round, timeout=120)
    first = resumed.version
    assert min_skipped <= first - 1 <= max_skipped
    assert resumed.manifest.parent_version == COMMON_VERSION
    lost_privacy, privacy = rollback.lost[5].manifest.privacy, resumed.manifest.privacy
    expected_rho = lost_privacy.cumulative_rho + get_reserved_rho(lost_privacy) + privacy.rho
    assert privacy.cumulative_rho == pytest.approx(expected_rho)

    teachers = [network.publish_round() for _ in range(4)]
    assert [teacher.version for teacher in teachers] == list(range(first + 1, first + 5))
    assert initial_number < teachers[0].round <= max_skipped + 1
    expected_rho = privacy.cumulative_rho + 4 * privacy.rho
    assert teachers[-1].manifest.privacy.cumulative_rho == pytest.approx(expected_rho)
    for shell in shells.values():
        assert np.array_equal(create_client(shell).get_latest_teacher().codes, teachers[-1].codes)
    assert operator.get_status().fork is None
    monkeypatch.setattr("petrel.client.operator.teachers.MAX_LISTED_VERSIONS", 4)
    listed = [manifest.version for manifest in operator.list_teachers(6)]
    assert listed == [2, *range(first, first + 5)]
    with pytest.raises(ProblemError, match="version 4 is not published"):
        operator.transport.send_request("GET", "/v1/teachers/4")
    actions = [entry.action for entry in operator.iterate_audit_entries()]
    assert [a for a in actions if "fork" in a] == ["fork.report", "fork.acknowledge"]
    pruned = run_operator_command(rollback, "teacher", "prune", "--keep=6", "--json")
    assert json.loads(pruned.stdout) == {"first_kept_version": 2}


def test_other_manifest_under_a_seen_number_is_a_fork(rollback):
    network, shells, initial_number = rollback.network, rollback.shells, read_clock_number()
    assert [network.publish_round().version for _ in range(2)] == [3, 4]
    for version in (3, 4):
        with pytest.raises(PetrelError, match=f"version {version}, which the cluster has lost"):
            create_client(shells[version]).get_latest_teacher()

    acknowledge = ("teacher", "acknowledge-fork")
    refused = run_operator_command(rollback, *acknowledge, "--last-lost-version=3")
    assert refused.returncode == 1 and "a site holds version 4" in refused.stderr
    open_round = network.get_round_number()
    min_skipped = read_clock_number()
    assert run_operator_command(rollback, *acknowledge, "--last-lost-version=7").returncode == 0
    max_skipped = read_clock_number()
    with pytest.raises(PetrelError, match="has not published a later one yet"):
        create_client(shells[5]).get_latest_teacher()
    expected = network.publish_round()
    assert min_skipped <= expected.version - 1 <= max_skipped
    # The detection opened the round after the clock's number. If the clock has not passed that
    # round at the acknowledgement, 1,000 further numbers are skipped.
    has_clock_passed = expected.version - 1 > open_round
    assert initial_number < open_round <= min_skipped + 1
    assert expected.round == (expected.version if has_clock_passed else open_round + 1001)
    assert create_client(shells[5]).get_latest_teacher().version == expected.version
    # Versions 1 to 7 of the lost history, and three of this one.
    first_privacy, privacy = rollback.lost[1].manifest.privacy, expected.manifest.privacy
    expected_rho = first_privacy.cumulative_rho + get_reserved_rho(first_privacy) + 9 * privacy.rho
    assert privacy.cumulative_rho == pytest.approx(expected_rho)


def test_empty_round_gives_up_its_number_as_soon_as_the_fork_is_known(rollback):
    receipt = create_client(rollback.shells[4]).upload_predictions(create_predictions(99))
    assert receipt.round > rollback.lost[5].round + 1
    assert rollback.cluster.operator.get_round(3).state == "abandoned"


def test_upload_presents_the_lost_version_and_still_counts(rollback):
    network, operator = rollback.network, rollback.cluster.operator
    client = create_client(rollback.shells[4])
    # Without a receipt, the open round would give up its number.
    assert create_client(rollback.shells[1]).upload_predictions(create_predictions(98)).round == 3
    receipt = client.upload_predictions(create_predictions(99))
    assert operator.get_status().fork.manifest.version == 4

    # The estimate covers version 5, which no site has presented. The operator's figure does not.
    estimate = operator.assess_fork(ForkAssumptions()).lost_history
    assert estimate.common_rho + estimate.rho >= rollback.lost[5].manifest.privacy.cumulative_rho
    # At a period of 0, it charges the open round, and one version per 0.1 s until the detection.
    seen = rollback.lost[4].manifest
    elapsed_seconds = (operator.get_status().fork.detected_at - seen.published_at).total_seconds()
    unseen_rho = (1 + math.ceil(elapsed_seconds / 0.1)) * seen.privacy.rho
    expected_rho = seen.privacy.cumulative_rho + unseen_rho
    assert estimate.common_rho + estimate.rho == pytest.approx(expected_rho)
    acknowledgement = ForkAcknowledgement(4, last_lost_version=4)
    lost = operator.acknowledge_fork(acknowledgement)
    assert operator.acknowledge_fork(acknowledgement) == lost
    assert network.close_round() == receipt.round == 3
    assert client.wait_for_teacher(receipt.round, timeout=120).version == lost.last_version + 1
    assert client.get_receipt(receipt.round).teacher_version == lost.last_version + 1
    assert network.get_round_number() == lost.last_round + 1
    with pytest.raises(ProblemError, match="no receipt") as error:
        client.transport.send_request("GET", "/v1/rounds/4/receipt")
    assert error.value.headers["Petrel-Round-State"] == "closed"

    # A later lost version is among the skipped numbers, and raises the privacy loss.
    rho = operator.get_privacy_report().cumulative_rho
    assert create_client(rollback.shells[5]).get_latest_teacher().version == lost.last_version + 1
    assert operator.get_privacy_report().cumulative_rho > rho
