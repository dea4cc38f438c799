"""Reference labels after an undone update, and proxy sets after a restore has lost their files."""

import numpy as np
import pytest

from tests.admin.recovery_support import create_backup, restore_backup, run_operator_command
from tests.admin.small_network import SHAPE, start_small_network
from tests.admin.test_proxy_set_update import OLD_FINDINGS, OLD_IDS, write_table


@pytest.fixture
def network(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        yield network


def update_proxy_set(network, image_ids, *options, exit_code=0):
    path = write_table(network.directory, image_ids, OLD_FINDINGS)
    return run_operator_command(network, "proxy-set", "update", path, *options, exit_code=exit_code)


def set_labels(network, image_count, labelled_count):
    labels = np.full((image_count, SHAPE[1]), np.nan)
    labels[:labelled_count] = np.arange(labelled_count)[:, None] % 2
    network.operator.set_reference_labels(labels, network.operator.get_proxy_set().id)


@pytest.mark.parametrize("has_rotation", [False, True])
def test_undo_returns_the_reference_labels(network, has_rotation):
    def count_labelled_images():
        return network.operator.count_reference_labels().image_count

    set_labels(network, SHAPE[0], 200)
    if has_rotation:
        network.operator.abandon_round(1)
    for withdrawn_count in (100, 150, 200):
        update_proxy_set(network, OLD_IDS[withdrawn_count:])
        assert count_labelled_images() == 200 - withdrawn_count
    if has_rotation:
        run_operator_command(network, "cluster", "rotate-keys", network.cluster.directory)

    update_proxy_set(network, OLD_IDS)
    assert count_labelled_images() == 200

    update_proxy_set(network, OLD_IDS[100:])
    set_labels(network, SHAPE[0] - 100, 60)
    update_proxy_set(network, OLD_IDS[110:])
    update_proxy_set(network, OLD_IDS)
    assert count_labelled_images() == 60


@pytest.mark.parametrize("is_used_by_round", [False, True])
def test_undo_revives_no_labels_that_were_replaced_after_the_update(network, is_used_by_round):
    set_labels(network, SHAPE[0], 200)
    if is_used_by_round:
        network.operator.abandon_round(1)
    update_proxy_set(network, OLD_IDS[100:])
    set_labels(network, SHAPE[0] - 100, 100)  # Exactly the labels that the update has left.
    update_proxy_set(network, OLD_IDS)
    assert network.operator.count_reference_labels().image_count == 100

    update_proxy_set(network, OLD_IDS[200:])
    run_operator_command(network, "reference-labels", "clear")
    update_proxy_set(network, OLD_IDS)
    assert network.operator.count_reference_labels().image_count == 0


@pytest.mark.slow
def test_lost_files_of_proxy_sets_are_supplied_or_rebuilt(network):
    second_ids = ["image-0001000", *OLD_IDS[1:]]
    third_ids = ["image-0002000", *second_ids[:-1]]
    for image_ids in (second_ids, third_ids):
        update_proxy_set(network, image_ids)
        network.operator.abandon_round(network.operator.get_current_round().round)
    network.publish_round()
    create_backup(network, "*/image-ids-*", "*/image-keys-101-*")
    assert len(restore_backup(network)["lost_files"]) == 3

    update_proxy_set(network, third_ids)
    assert list(network.operator.download_proxy_set().image_ids) == third_ids

    assert "that set's table" in update_proxy_set(network, third_ids[:-1], exit_code=1)
    assert "withdrawn earlier" in update_proxy_set(network, second_ids, "--dry-run", exit_code=1)
    assert "with 0 added and 0 in another row" in update_proxy_set(network, third_ids[:-1])
    assert len(list(create_backup(network).glob("files/image-ids-*"))) == 4
