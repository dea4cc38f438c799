"""The disks of a minority stop completing syncs, while their nodes keep answering."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest
from msgspec.structs import replace

from petrel.client.errors import ProblemError, TransportError
from petrel.client.network.transport import Transport
from petrel.protocol.errors import ErrorCode
from petrel.server.methods.storage import WRITE_FRAGMENTS
from tests.admin.operator_support import wait_until
from tests.admin.small_network import SITE_INDICES, start_small_network
from tests.faults.test_lost_time import find_processes, send_upload, try_upload
from tests.faults.testbed.tracer import tamper_with_syncs, trace_processes

pytestmark = pytest.mark.slow

STALL_SECONDS = 10
"""Twice the time to a verdict."""


@pytest.fixture(scope="module")
def shared_network(tmp_path_factory):
    with start_small_network(tmp_path_factory.mktemp("hung-disks"), 5) as network:
        yield network


@pytest.fixture
def network(shared_network):
    shared_network.cluster.wait_until_ready()
    shared_network.operator.abandon_round(shared_network.operator.get_current_round().round)
    return shared_network


def list_process_ids(network, node_indices, includes_etcd=False):
    processes = find_processes(network, node_indices, "petrel-bytes")
    processes += find_processes(network, node_indices, "etcd") if includes_etcd else []
    return [*map(network.cluster.get_process_id, node_indices), *(p.pid for p in processes)]


def hang_disks(network, node_indices, includes_etcd):
    process_ids = list_process_ids(network, node_indices, includes_etcd)
    return tamper_with_syncs(process_ids, "delay_enter=900s")


def count_verdicts(network):
    paths = map(network.cluster.get_log_path, range(5))
    return [path.read_text().count('"disk hangs"') for path in paths]


def get_progress(network, site_index, node_index, number, upload_id):
    """Return the response's status, or its error code."""
    url = network.cluster.addresses[node_index].endpoint
    with Transport(replace(network.credentials[site_index], endpoints=[url])) as transport:
        path = f"/v1/rounds/{number}/uploads/{upload_id}"
        try:
            return transport.send_once(transport.endpoints[0], "GET", path).status
        except ProblemError as error:
            return error.code
        except TransportError:
            return None


def retry_upload(network, site_index, node_index, number, is_complete=True):
    def try_upload():
        with suppress(ProblemError, TransportError):
            return send_upload(network, site_index, node_index, number, is_complete)

    return wait_until(try_upload)


@pytest.mark.parametrize("includes_etcd", [False, True], ids=["data-disk", "shared-disk"])
def test_two_hung_disks_delay_no_write_until_its_timeout(network, includes_etcd):
    number = network.operator.get_current_round().round
    with ThreadPoolExecutor(8) as executor, hang_disks(network, (3, 4), includes_etcd):
        started_at = time.monotonic()
        uploads = [executor.submit(retry_upload, network, i, i % 3, number) for i in SITE_INDICES]
        assert all(upload.result().status in (200, 201) for upload in uploads)
        assert time.monotonic() < started_at + WRITE_FRAGMENTS.timeout_seconds
        assert network.close_round(number)


def test_upload_at_a_gateway_with_a_hung_disk_is_lost_for_every_node(network):
    number = network.operator.get_current_round().round
    upload_id = json.loads(retry_upload(network, 0, 4, number, False).body)["upload_id"]
    with hang_disks(network, [4], includes_etcd=False):
        wait_until(
            lambda: get_progress(network, 0, 0, number, upload_id) is ErrorCode.UPLOAD_NOT_FOUND,
            timeout=60,
        )
        refusal = wait_until(lambda: get_progress(network, 0, 4, number, upload_id))
        assert refusal is ErrorCode.UNAVAILABLE
        wait_until(lambda: "disk hangs" in str(network.operator.get_status().nodes[4].detail))
        assert {receipt.round for receipt in network.upload_round()} == {number}


@pytest.mark.parametrize("fault", ["all-disks", "quorum"])
def test_stall_of_the_majority_ends_no_upload(network, fault):
    number = network.operator.get_current_round().round
    upload_id = json.loads(retry_upload(network, 0, 4, number, False).body)["upload_id"]
    verdict_counts = count_verdicts(network)
    with ExitStack() as stack:
        if fault == "all-disks":
            stack.enter_context(hang_disks(network, range(5), includes_etcd=True))
        else:
            for process in find_processes(network, range(3), "etcd"):
                process.suspend()
                stack.callback(process.resume)
        time.sleep(STALL_SECONDS)
        assert count_verdicts(network) == verdict_counts
    wait_until(lambda: get_progress(network, 0, 4, number, upload_id) == 200)


def test_coordinator_whose_reads_hang_leaves_the_publication_to_another_node(network):
    network.publish_round()
    number = network.upload_round()[0].round
    calls = "pread64,preadv,preadv2"
    options = f"--trace={calls}", f"--inject={calls}:delay_enter=900s"
    with trace_processes(list_process_ids(network, [0]), *options):
        assert network.close_round(number)
        wait_until(lambda: "disk hangs" in str(network.operator.get_status().nodes[0].detail), 60)


def test_slow_disk_returns_once_the_other_nodes_need_it(tmp_path):
    with (
        start_small_network(tmp_path, 3) as network,
        tamper_with_syncs([network.cluster.get_process_id(2)], "delay_enter=6s"),
    ):
        wait_until(lambda: '"hung disk"' in network.cluster.get_log_path(0).read_text())
        network.cluster.kill_node(1)
        wait_until(lambda: try_upload(network, 0, 1), timeout=60)
