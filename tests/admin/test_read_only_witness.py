"""A witness that refuses writes or the listing still reveals a rollback."""

import json

import pytest

from petrel.storage.buckets import Bucket
from tests.admin.disk_copies import copy_disks, roll_back_disks
from tests.admin.operator_support import wait_until
from tests.admin.task_network import TaskNetwork
from tests.admin.test_object_storage import server, store  # noqa: F401
from tests.admin.test_witness_faults import network, wait_for_manifest  # noqa: F401
from tests.object_store import BUCKET, NO_LIST_ACCESS_KEY, READER_ACCESS_KEY

pytestmark = pytest.mark.slow


def test_failed_write_of_a_task_record_skips_no_comparison(store, network, monkeypatch):  # noqa: F811
    name = f"{network.operator.get_status().cluster_id}/chest"
    bucket = Bucket(f"s3://{BUCKET}/witness")
    with TaskNetwork(network, "chest") as chest:
        copy_disks(network.cluster)
        chest.publish_round()
        wait_for_manifest(store, network, "chest")
        assert json.loads(bucket.read_object(f"{name}.json")[0])["version"] == 1
        store.client.delete_object(Bucket=BUCKET, Key=f"witness/{name}.task.json")  # As in 0.5.0.
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", READER_ACCESS_KEY)

        roll_back_disks(network.cluster)

        assert wait_until(lambda: chest.operator.get_status().fork, 60).seen_version == 1


def test_refused_listing_skips_no_write(store, network, monkeypatch):  # noqa: F811
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", NO_LIST_ACCESS_KEY)
    copy_disks(network.cluster)
    network.publish_round()
    wait_for_manifest(store, network, "default")
    wait_until(lambda: "AccessDenied" in str(network.operator.get_status().problems))

    roll_back_disks(network.cluster)

    assert wait_until(lambda: network.operator.get_status().fork, 60).seen_version == 1


def test_refused_write_skips_no_listing(store, network, monkeypatch):  # noqa: F811
    cluster_id = network.operator.get_status().cluster_id
    network.publish_round()
    bucket = Bucket(f"s3://{BUCKET}/witness")
    bucket.replace_object(f"{cluster_id}/chest.task.json", b'{"last_lost_round": 0}', None)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", READER_ACCESS_KEY)

    copy_disks(network.cluster)  # It restarts the node, which then tries to store version 1.

    assert wait_until(lambda: network.operator.get_status().fork, 60).lost_task == "chest"
