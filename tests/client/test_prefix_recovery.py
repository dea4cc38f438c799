"""An upload whose gateway stops continues on another node from the stored stripes."""

import hashlib
import os
import signal
import time

import pytest

from petrel import Client
from petrel.client.network import transport
from petrel.client.uploads import transfer as upload_transfer
from petrel.protocol.messages import UploadProgress
from petrel.simulation.local_cluster import LocalCluster
from petrel.storage.fragment_store import AttemptKey, FragmentStore
from tests.admin.operator_support import wait_until
from tests.client.network import FINDING_COUNT, SETTINGS, create_predictions
from tests.storage.fragments import list_attempts

IMAGE_COUNT = 3_000_000
CHUNK_BYTES = 2**19


class InterruptionError(Exception):
    pass


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("prefix-recovery") / "cluster"
    with LocalCluster(directory, 5, IMAGE_COUNT, FINDING_COUNT, SETTINGS) as cluster:
        cluster.add_sites(["absent"])
        yield cluster


@pytest.fixture(scope="module")
def predictions():
    return create_predictions(0, IMAGE_COUNT)


@pytest.fixture
def chunks(monkeypatch):
    """The transfer, the endpoint and the offset of each PATCH."""
    sent, send_chunk = [], upload_transfer.UploadTransfer._send_chunk

    def record_chunk(transfer, endpoint, chunk_size):
        sent.append((transfer, endpoint, transfer._offset))
        return send_chunk(transfer, endpoint, chunk_size)

    monkeypatch.setattr(upload_transfer.UploadTransfer, "_send_chunk", record_chunk)
    monkeypatch.setattr(upload_transfer, "INITIAL_CHUNK_BYTES", CHUNK_BYTES)
    monkeypatch.setattr(upload_transfer, "MAX_CHUNK_BYTES", CHUNK_BYTES)
    return sent


def get_node_index(cluster, endpoint):
    return [address.endpoint for address in cluster.addresses].index(endpoint.url)


def upload_most(client, predictions):
    def interrupt_upload(offset, length):
        if offset > 0.8 * length:
            raise InterruptionError

    with pytest.raises(InterruptionError):
        client.upload_predictions(predictions, on_progress=interrupt_upload)
    time.sleep(1)  # The last batches are still in transfer.


def test_another_body_recovers_no_prefix(cluster, predictions, chunks):
    upload_most(Client(cluster.add_sites(["changed"])[0]), predictions)
    transfer, endpoint, _ = chunks[-1]
    transfer.update_record(sha256=hashlib.sha256(b"another body").hexdigest())
    progress = transfer._create_upload(endpoint).decode(UploadProgress)
    transfer.update_record(upload_id=progress.upload_id)
    transfer._offset = 0
    assert transfer._send_chunk(endpoint, 2**16).decode(UploadProgress).offset == 2**16


def test_another_node_reports_a_silent_gateway(cluster, predictions, chunks, monkeypatch):
    monkeypatch.setattr(transport, "MIN_STALL_SECONDS", 1)
    monkeypatch.setattr(upload_transfer, "UPLOAD_PROBE_FACTOR", 60)
    process_ids, errors, record_failure = [], [], transport.Transport.record_failure

    def pause_gateway(offset, length):
        if offset > 0.8 * length and not process_ids:
            process_ids.append(cluster.get_process_id(get_node_index(cluster, chunks[-1][1])))
            os.kill(process_ids[0], signal.SIGSTOP)

    def record_error(self, endpoint, error):
        errors.append(str(error))
        record_failure(self, endpoint, error)

    monkeypatch.setattr(transport.Transport, "record_failure", record_error)
    client = Client(cluster.add_sites(["paused"])[0])
    try:
        receipt = client.upload_predictions(predictions, on_progress=pause_gateway)
    finally:
        os.kill(process_ids[0], signal.SIGCONT)
    assert receipt.sha256 == hashlib.sha256(chunks[-1][0]._body._content).hexdigest()
    assert "cannot find its upload" in errors[0]
    cluster.wait_until_ready()


@pytest.mark.parametrize("omitted_count", [0, 1])
def test_upload_continues_after_its_gateway_is_killed(cluster, predictions, chunks, omitted_count):
    client = Client(cluster.add_sites([f"interrupted-{omitted_count}"])[0])
    predictions = predictions.copy()
    predictions[:, :omitted_count] = float("nan")
    upload_most(client, predictions)
    transfer, endpoint, last_offset = chunks[-1]
    cluster.kill_node(node_index := get_node_index(cluster, endpoint))
    chunks.clear()
    receipt = client.upload_predictions(predictions)
    assert receipt.sha256 == hashlib.sha256(transfer._body._content).hexdigest()
    offsets = [offset for _, _, offset in chunks]
    assert min(filter(None, offsets)) > last_offset / 2
    cluster.start_node(node_index)
    cluster.wait_until_ready()


def test_logs_that_are_lost_during_an_upload_do_not_count(predictions, chunks, tmp_path):
    paths = []

    def truncate_logs(offset, length):
        if offset > 0.8 * length and not paths:
            directories = [cluster.get_data_directory(index) / "fragments" for index in range(3)]
            wait_until(lambda: all(map(has_attempt, directories)))
            paths.extend(path for each in directories for path in each.glob("1/*.log"))
            for path in paths:
                os.truncate(path, 0)

    def has_attempt(directory):
        return AttemptKey(1, chunks[-1][0].record.upload_id) in list_attempts(
            FragmentStore(directory)
        )

    with LocalCluster(tmp_path / "cluster", 3, IMAGE_COUNT, FINDING_COUNT, SETTINGS) as cluster:
        client = Client(cluster.add_sites(["truncated", "absent"])[0])
        client.upload_predictions(predictions, on_progress=truncate_logs)
    assert [offset for _, _, offset in chunks].count(0) > 1
