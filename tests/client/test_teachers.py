"""The SDK returns verified teachers, never an older one, with the fewest bytes."""

import io
import pickle
import re
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from unittest.mock import Mock

import numpy as np
import pandas as pd
import pytest

from petrel import Client, RoundAbandonedError, TeacherTimeoutError
from petrel.client.errors import ProblemError, UnknownImageError
from petrel.client.network import transport
from petrel.client.teachers import wait as wait_module
from petrel.protocol.errors import VerificationError
from petrel.protocol.messages import MOVABLE_HEADER
from tests.client.interceptor import Interceptor
from tests.client.network import create_predictions


def list_downloads(interceptor):
    paths = [path.removeprefix("/v1/teachers/") for path in interceptor.list_paths()]
    return [path for path in paths if path.endswith("codes") or "/patch" in path]


def test_teacher_matches_the_served_labels(network, credentials, tmp_path):
    with Client(credentials) as client:
        receipt = client.upload_predictions(create_predictions(1000))
        network.close_round()
        teacher = client.wait_for_teacher(receipt.round, timeout=120)
        assert client.get_receipt(receipt.round).teacher_version == teacher.version
        path = f"/v1/teachers/{teacher.version}/labels.npy"
        served = client.transport.send_request("GET", path).body
    assert teacher.round == receipt.round
    assert np.array_equal(teacher.labels, np.load(io.BytesIO(served)), equal_nan=True)

    image_ids = [teacher.image_ids[index] for index in (5, 0, 5)]
    labels, is_published = pickle.loads(pickle.dumps(teacher)).get_batch(image_ids)
    assert np.array_equal(labels, teacher.labels[[5, 0, 5]], equal_nan=True)
    assert is_published.all(axis=1).tolist() == [True, False, True]
    with pytest.raises(UnknownImageError, match=r"image_ids\[1\]"):
        teacher.get_batch([image_ids[0], 5])

    for name in ("teacher.npy", "teacher.csv", "teacher.parquet"):
        teacher.save(tmp_path / name)
    assert (tmp_path / "teacher.npy").read_bytes() == served
    for frame in (
        pd.read_csv(tmp_path / "teacher.csv"),
        pd.read_parquet(tmp_path / "teacher.parquet"),
    ):
        assert frame["image_id"].tolist() == teacher.image_ids
        values = frame[teacher.findings].to_numpy(np.float16)
        assert np.array_equal(values, teacher.labels, equal_nan=True)


def test_restarted_job_downloads_one_patch_however_old_its_cache(network, credentials, interceptor):
    first = network.publish_round().version
    for round_count in (0, 0, 1, 2, 3):
        for _ in range(round_count):
            expected = network.publish_round()
        teacher = Client(interceptor.route(credentials)).get_latest_teacher()
    assert np.array_equal(teacher.codes, expected.codes)
    patches = [f"{first + new}/patch?base={first + old}" for old, new in [(0, 1), (1, 3), (3, 6)]]
    assert list_downloads(interceptor) == [f"{first}/patch?base=0", *patches]


def wait_during_publication(network, client, interceptor, sent_size=None, **options):
    """Publish a round once the site's long poll asks for the patch; return both teachers."""
    is_polling = threading.Event()

    def relay_long_poll(exchange):
        if "include_patch" not in exchange.path:
            return exchange.relay()
        is_polling.set()
        response = exchange.forward()
        size = sent_size and int(response.headers["Petrel-Manifest-Length"]) + sent_size
        return exchange.reply(response.status, response.data, response.headers, size)

    interceptor.hook = relay_long_poll
    with ThreadPoolExecutor() as executor:
        wait = executor.submit(client.wait_for_teacher, network.get_round_number(), 60, **options)
        assert is_polling.wait(60)
        expected = network.publish_round()
        return wait.result(), expected


@pytest.mark.parametrize("missed_count", [0, 2])
def test_waiting_site_catches_up_and_gets_the_patch_in_its_long_poll(
    network, credentials, interceptor, missed_count
):
    first = network.publish_round().version
    Client(credentials).get_latest_teacher()
    for _ in range(missed_count):
        network.publish_round()
    progress = []
    teacher, expected = wait_during_publication(
        network,
        Client(interceptor.route(credentials)),
        interceptor,
        on_progress=lambda count, total: progress.append(count == total),
    )
    assert np.array_equal(teacher.codes, expected.codes)
    assert list_downloads(interceptor) == [f"{first + 2}/patch?base={first}"][:missed_count]
    assert progress.count(True) == 1 and progress[-1]


def test_patch_that_is_cut_in_the_long_poll_resumes(network, credentials, interceptor):
    first = network.publish_round().version
    client = Client(interceptor.route(credentials))
    client.get_latest_teacher()
    teacher, expected = wait_during_publication(network, client, interceptor, sent_size=10)
    assert np.array_equal(teacher.codes, expected.codes)
    assert list_downloads(interceptor) == [
        f"{first}/patch?base=0",
        f"{first + 1}/patch?base={first}",
    ]
    _, headers = [headers for _, path, headers in interceptor.requests if "/patch?" in path]
    assert headers["Range"] == "bytes=10-"


@pytest.mark.parametrize("is_in_long_poll", [False, True])
def test_moved_download_continues_on_another_node_without_a_failure(
    network, credentials, interceptor, monkeypatch, is_in_long_poll
):
    expected = network.publish_round()
    other = Interceptor(network.cluster, 1)
    client = Client(interceptor.route(credentials, other.url))
    monkeypatch.setattr(client.transport, "record_failure", record_failure := Mock())
    monkeypatch.setattr(wait_module, "PREFERRED_NODE_GRACE_SECONDS", 60)
    monkeypatch.setattr(wait_module, "HEDGE_SECONDS", 60)
    with closing(other):
        if is_in_long_poll:
            client.get_latest_teacher()
            teacher, expected = wait_during_publication(network, client, interceptor, sent_size=10)
        else:
            interceptor.hook = lambda exchange: exchange.relay(
                10 if "/patch" in exchange.path else None
            )
            teacher = client.get_latest_teacher()
    assert np.array_equal(teacher.codes, expected.codes)
    assert all(MOVABLE_HEADER in h for _, path, h in interceptor.requests if "patch" in path)
    (headers,) = [headers for _, path, headers in other.requests if "/patch" in path]
    assert (headers["Range"], MOVABLE_HEADER in headers) == ("bytes=10-", False)
    record_failure.assert_not_called()


def test_download_from_the_only_endpoint_is_not_movable(network, credentials, interceptor):
    network.publish_round()
    client = Client(interceptor.route(credentials))
    client.get_latest_teacher()
    wait_during_publication(network, client, interceptor)
    assert not any(MOVABLE_HEADER in headers for _, _, headers in interceptor.requests)


def test_corrupt_patch_is_replaced_by_the_codes(network, credentials, interceptor):
    network.publish_round()
    client = Client(interceptor.route(credentials))
    client.get_latest_teacher()
    expected = network.publish_round()
    interceptor.hook = lambda exchange: (
        exchange.reply(200, bytes(100)) if "patch" in exchange.path else exchange.relay()
    )
    assert np.array_equal(client.get_latest_teacher().codes, expected.codes)


@pytest.mark.parametrize("damage", [lambda content: content[:-1], lambda content: content[::-1]])
@pytest.mark.parametrize("has_new_version", [False, True])
def test_damaged_cache_is_replaced(network, credentials, tmp_path, damage, has_new_version):
    expected = network.publish_round()
    Client(credentials).get_latest_teacher()
    for path in [*tmp_path.rglob("*.codes"), *tmp_path.rglob("proxy-sets/*")]:
        path.write_bytes(damage(path.read_bytes()))
    if has_new_version:
        expected = network.publish_round()
    teacher = Client(credentials).get_latest_teacher()
    assert np.array_equal(teacher.codes, expected.codes)
    assert teacher.image_ids == expected.image_ids


def test_download_resumes_after_each_cut(network, credentials, interceptor):
    expected = network.publish_round()
    interceptor.hook = lambda exchange: exchange.relay(1000 if "base=0" in exchange.path else None)
    teacher = Client(interceptor.route(credentials)).get_latest_teacher()
    assert np.array_equal(teacher.codes, expected.codes)
    ranges = [headers.get("Range") for _, path, headers in interceptor.requests if "base=0" in path]
    assert ranges[:3] == [None, "bytes=1000-", "bytes=2000-"]


def test_patch_starts_again_if_a_proxy_ignores_the_range(network, credentials, interceptor):
    expected = network.publish_round()

    def cut_first_patch(exchange):
        is_cut = "base=0" in exchange.path and "Range" not in exchange.headers
        del exchange.headers["Range"]
        exchange.relay(1000 if is_cut else None)

    interceptor.hook = cut_first_patch
    teacher = Client(interceptor.route(credentials)).get_latest_teacher()
    assert np.array_equal(teacher.codes, expected.codes)
    downloads = [path for path in interceptor.list_paths() if re.search("codes|patch", path)]
    assert downloads == 2 * [f"/v1/teachers/{expected.version}/patch?base=0"]


@pytest.mark.parametrize("path_part", ["codes|patch", "latest", "image-ids"])
def test_altered_response_is_refused(network, credentials, interceptor, path_part):
    network.publish_round()

    def alter_response(exchange):
        response = exchange.forward()
        body = response.data
        if re.search(path_part, exchange.path):
            body = body.replace(b'"round":', b'"round":1') if path_part == "latest" else body[::-1]
        exchange.reply(response.status, body, response.headers)

    interceptor.hook = alter_response
    with pytest.raises(VerificationError):
        Client(interceptor.route(credentials)).get_latest_teacher()


def test_corrupt_download_is_repeated_on_another_node(network, credentials, interceptor):
    expected = network.publish_round()
    interceptor.hook = lambda exchange: (
        exchange.reply(200, bytes(6000))
        if re.search("codes|patch", exchange.path)
        else exchange.relay()
    )
    teacher = Client(interceptor.route(credentials, credentials.endpoints[1])).get_latest_teacher()
    assert np.array_equal(teacher.codes, expected.codes)


def test_replayed_manifest_never_yields_an_older_version(network, credentials, interceptor):
    old, new = network.publish_round(), network.publish_round()
    assert Client(credentials).get_latest_teacher().version == new.version

    def replay_old_manifest(exchange):
        path = f"/v1/teachers/{old.version}" if "latest" in exchange.path else None
        response = exchange.forward(path=path)
        exchange.reply(response.status, response.data, response.headers)

    interceptor.hook = replay_old_manifest
    client = Client(interceptor.route(credentials))
    assert client.get_latest_teacher().version == new.version
    assert client.wait_for_teacher(old.round, timeout=60).version == new.version


def test_wait_continues_past_a_silent_and_a_dead_node(network, credentials, interceptor):
    """The preferred node accepts the long poll and never answers it; another one is dead."""
    is_polling, release = threading.Event(), threading.Event()

    def stall_long_poll(exchange):
        if "after=" not in exchange.path and not is_polling.is_set():
            return exchange.relay()
        is_polling.set()
        return release.wait()

    interceptor.hook = stall_long_poll
    with socket.socket() as closed_port, ThreadPoolExecutor(1) as pool:
        closed_port.bind(("127.0.0.1", 0))
        dead_url = f"https://127.0.0.1:{closed_port.getsockname()[1]}"
        client = Client(interceptor.route(credentials, dead_url, credentials.endpoints[1]))
        waiting = pool.submit(client.wait_for_teacher, network.get_round_number(), 120)
        try:
            assert is_polling.wait(120)
            expected = network.publish_round()
            assert waiting.result().version == expected.version
        finally:
            release.set()
    assert list_downloads(interceptor) == []


def test_wait_times_out_with_the_cause(network, credentials, interceptor):
    with pytest.raises(TeacherTimeoutError, match=r"within 0\.2 s(; round \d+ closes by [^;]*)?$"):
        Client(credentials).wait_for_teacher(network.get_round_number(), timeout=0.2)
    interceptor.hook = lambda exchange: exchange.reply(502, b"<html>")
    with pytest.raises(TeacherTimeoutError, match="HTTP 502"):
        Client(interceptor.route(credentials)).wait_for_teacher(1, timeout=0.2)


def test_wait_ends_when_the_round_is_abandoned(network, credentials):
    round_number = network.get_round_number()
    network.cluster.operator.abandon_round(round_number)
    with pytest.raises(RoundAbandonedError, match=f"round {round_number}"):
        Client(credentials).wait_for_teacher(round_number, timeout=120)


def test_operator_token_reads_teachers(network):
    expected = network.publish_round()
    credentials = network.cluster.admin_credentials
    assert Client(credentials).wait_for_teacher(expected.round, 60).version == expected.version


def test_stalled_download_continues_on_another_node(network, credentials, interceptor, monkeypatch):
    monkeypatch.setattr(transport, "MIN_STALL_SECONDS", 0.5)
    expected = network.publish_round()
    release = threading.Event()

    def stall_codes(exchange):
        exchange.relay(1000 if "base=0" in exchange.path else None)
        if "base=0" in exchange.path:
            release.wait()

    interceptor.hook = stall_codes
    client = Client(interceptor.route(credentials, credentials.endpoints[1]))
    sizes = []
    try:
        teacher = client.get_latest_teacher(on_progress=lambda size, _: sizes.append(size))
    finally:
        release.set()
    assert np.array_equal(teacher.codes, expected.codes)
    assert sizes == sorted(set(sizes))


def test_job_sends_no_request_twice_and_waits_without_receipt_lookups(
    network, credentials, interceptor, monkeypatch
):
    monkeypatch.setattr("petrel.client.teachers.history.RECENT_RECEIPT_SECONDS", 3600)
    network.publish_round()
    with Client(interceptor.route(credentials)) as client:
        client.get_latest_teacher()
        interceptor.requests.clear()
        receipt = client.upload_predictions(create_predictions(1000), should_validate=False)
        with pytest.raises(TeacherTimeoutError, match="closes by"):
            client.wait_for_teacher(receipt.round, timeout=1)
    paths = [path.partition("?")[0] for _, path, _ in interceptor.requests]
    assert [path for path in paths if "/uploads" not in path and "/latest" not in path] == [
        "/v1/site",
        "/v1/rounds/current",
    ]


def test_token_that_is_revoked_during_a_poll_gets_no_manifest(network, credentials):
    version = network.publish_round().version
    with Client(credentials) as client, ThreadPoolExecutor() as executor:
        client.get_current_round()
        path = f"/v1/teachers/latest?after={version}&wait=60"
        poll = executor.submit(client.transport.send_request, "GET", path)
        network.cluster.operator.revoke_sites([credentials.name])
        network.publish_round()
        with pytest.raises(ProblemError, match="invalid_token"):
            poll.result()
