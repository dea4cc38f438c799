"""Restores of a backup with damaged or missing files."""

import shutil

import numpy as np
import pytest

from petrel.client.errors import ProblemError
from tests.admin.disk_copies import lose_every_disk, start_restored_nodes
from tests.admin.operator_support import (
    create_predictions,
    run_command,
    run_json_command,
    upload_predictions,
    wait_for_histories,
    wait_until,
)
from tests.admin.small_network import SHAPE, start_small_network

LATEST_VERSION = 5
SETTINGS = {"storage.kept_state_count": 2}


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    """`teachers` is by version. Versions 1 to 3 and rounds 1 to 4 are archived."""
    with start_small_network(tmp_path_factory.mktemp("damaged"), 1, SETTINGS) as network:
        network.first_receipt = upload_first_predictions(network)
        network.publish_round(range(1, 8))
        for _ in range(LATEST_VERSION - 1):
            network.publish_round()
        wait_until(lambda: network.operator.get_round(LATEST_VERSION - 1).enrolled_count is None)
        wait_for_histories(network.cluster)
        with network.create_client() as client:
            network.teachers = {n: client.get_teacher(n) for n in range(1, LATEST_VERSION + 1)}
        network.backup = network.directory / "backup"
        run_command(network.cluster.admin_credentials_path, "backup", "create", network.backup)
        yield network


def upload_first_predictions(network):
    return upload_predictions(network.credentials[0], create_predictions(SHAPE, 0), "first")


def restore_without(network, tmp_path, *patterns):
    """Return what the command names as lost."""
    backup = shutil.copytree(network.backup, tmp_path / "backup")
    for pattern in patterns:
        first_path, *other_paths = backup.glob(pattern)
        first_path.write_bytes(b"damaged")
        for path in other_paths:
            path.unlink()
    lose_every_disk(network)
    for path in network.directory.glob("state-*"):
        shutil.rmtree(path)
    admin_path = network.cluster.admin_credentials_path
    result = run_json_command(admin_path, "backup", "restore", backup, network.cluster.directory)
    start_restored_nodes(network)
    return sorted(result["lost_files"].values())


def list_readable_versions(network):
    readable = []
    for number, teacher in network.teachers.items():
        with network.create_client(number) as client:
            try:
                assert np.array_equal(client.get_teacher(number).codes, teacher.codes)
                readable.append(number)
            except ProblemError as error:
                assert error.code.status in (404, 410)
    return readable


def assert_cluster_continues(network, tmp_path):
    admin_path = network.cluster.admin_credentials_path
    run_command(admin_path, "status", "--wait=60")
    run_command(admin_path, "backup", "create", tmp_path / "new")
    network.operator.confirm_recovery()
    for _ in range(2):
        version = network.publish_round()
        with network.create_client() as client:
            teacher = client.get_latest_teacher()
        expected = network.teachers[LATEST_VERSION].labels
        labels = teacher.confirm_order().labels
        assert teacher.version == version and np.nanmean(np.abs(labels - expected)) < 0.05
    assert wait_for_histories(network.cluster).version == version
    assert network.operator.get_status().fork is None


def test_old_version_and_receipts_are_named_and_the_rest_is_restored(network, tmp_path):
    losses = restore_without(network, tmp_path, "files/patch-[23]-*", "files/receipts-3-*")

    assert losses == [
        "the labels of version 2",
        "the patch of version 2",
        "the patch of version 3",
        "the receipts of round 3",
    ]
    assert list_readable_versions(network) == [1, 3, 4, 5]
    with network.create_client() as client:
        assert client.get_receipt(2).round == 2
        with pytest.raises(ProblemError, match="damaged in the backup"):
            client.get_receipt(3)
    assert_cluster_continues(network, tmp_path)


def test_files_with_a_copy_or_a_source_are_rebuilt(network, tmp_path):
    patterns = ["index.json", "files/index-*", "files/keys-*", "*/image-ids-*"]
    (network.cluster.directory / "image-ids.txt").write_bytes(
        next(network.backup.glob("files/image-ids-*")).read_bytes()
    )

    assert restore_without(network, tmp_path, *patterns) == []

    assert list_readable_versions(network) == [1, 2, 3, 4, 5]
    assert upload_first_predictions(network) == network.first_receipt
    assert_cluster_continues(network, tmp_path)


@pytest.mark.parametrize("pattern", ["files/codes-[14]-*", "files/codes-[45]-*"])
def test_whole_versions_are_rebuilt_from_patches(network, tmp_path, pattern):
    assert restore_without(network, tmp_path, pattern) == []

    assert list_readable_versions(network) == [1, 2, 3, 4, 5]
    assert_cluster_continues(network, tmp_path)


@pytest.mark.parametrize(
    ("patterns", "readable_versions"),
    [
        (["files/residuals-*", "files/patch-5-*", "files/provisional-*"], [1, 2, 3, 4, 5]),
        (["files/patch-2-*"], [1, 2, 3, 4, 5]),
        (["files/patch-*"], [1, 4, 5]),
        (["files/codes-4-*", "files/patch-[45]-*"], [1, 2, 3, 5]),
        (["files/statistics-*", "files/history-*"], [1, 2, 3, 4, 5]),
        (["files/codes-5-*", "files/patch-5-*"], [1, 2, 3, 4]),
        (["files/codes-*"], []),
        (["*/index-*"], [4, 5]),
    ],
)
def test_cluster_continues_whatever_kind_is_lost(network, tmp_path, patterns, readable_versions):
    assert restore_without(network, tmp_path, *patterns)

    assert list_readable_versions(network) == readable_versions
    with network.create_client() as client:
        client.transport.send_request(
            "POST", "/v1/teachers/seen", json=network.teachers[1].manifest
        )
    assert_cluster_continues(network, tmp_path)
