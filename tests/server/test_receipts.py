"""Retries of saved uploads, and receipts at rest, on a real node."""

import hashlib
import io
import json

import numpy as np
import pytest

from petrel.client.errors import ProblemError
from petrel.client.network.transport import Transport
from petrel.protocol.errors import ErrorCode
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import wait_until
from tests.expected_failures import expect_failure
from tests.stored_files import read_stored_files

SHAPE = (50, 2)
ROUND_COUNT = 70
SETTINGS = {
    "round.period_seconds": 0,
    "round.min_uploads": 1,
    "aggregation.min_contributors": 2,
    "aggregation.noise_sigma_logits": 0.48,
    "limits.attempts_per_minute": 1000,
}


def create_body(seed):
    buffer = io.BytesIO()
    np.save(buffer, np.random.default_rng(seed).random(SHAPE, np.float32))
    return buffer.getvalue()


class Uploader:
    """One site that sends plain requests."""

    def __init__(self, cluster, credentials):
        self.cluster, self.transport = cluster, Transport(credentials, retry_seconds=60)
        self.proxy_set_id = cluster.operator.get_proxy_set().id

    def send_request(self, method, path, **options):
        return self.transport.call_with_retries(
            lambda endpoint: self.transport.send_once(endpoint, method, path, **options)
        )

    def send_upload(self, key, body):
        """Upload to the open round; return the status and the receipt's bytes."""
        number = self.cluster.operator.get_current_round().round
        headers = {"Idempotency-Key": key, "Petrel-Proxy-Set": self.proxy_set_id}
        response = self.send_request(
            "PUT", f"/v1/rounds/{number}/upload", headers=headers, body=body
        )
        return response.status, response.body

    def abandon_round_of(self, receipt):
        self.cluster.operator.abandon_round(json.loads(receipt)["round"])


@pytest.fixture(scope="module")
def uploaders(tmp_path_factory):
    """Two of three enrolled sites, so that no round closes by itself."""
    directory = tmp_path_factory.mktemp("receipts") / "cluster"
    with LocalCluster(directory, 1, *SHAPE, settings=SETTINGS) as cluster:
        yield [Uploader(cluster, site) for site in cluster.add_sites(["a", "b", "c"])[:2]]


@pytest.fixture(scope="module")
def receipts(uploaders):
    """The first site's receipt in each of many abandoned rounds, by idempotency key."""
    receipts = {}
    for index in range(ROUND_COUNT):
        status, receipts[f"key-{index}"] = uploaders[0].send_upload(
            f"key-{index}", create_body(index)
        )
        assert status == 201
        uploaders[0].abandon_round_of(receipts[f"key-{index}"])
        while uploaders[0].cluster.operator.get_current_round().state != "open":
            pass
    return receipts


def test_key_of_any_earlier_upload_returns_its_receipt(uploaders, receipts):
    for index, (key, receipt) in enumerate(receipts.items()):
        status, repeated = uploaders[0].send_upload(key, create_body(index))
        found = uploaders[0].send_request("GET", f"/v1/receipt?idempotency_key={key}").body
        assert status == 200
        assert json.loads(repeated)["signature"] == json.loads(receipt)["signature"]
        assert json.loads(found)["signature"] == json.loads(receipt)["signature"]


def test_retry_says_that_its_round_was_abandoned(uploaders, receipts):
    index = ROUND_COUNT - 1
    _, repeated = uploaders[0].send_upload(f"key-{index}", create_body(index))
    original = json.loads(receipts[f"key-{index}"])
    assert json.loads(repeated) == original | {"round_state": "abandoned"}


def test_archived_key_with_another_body_is_refused(uploaders, receipts):
    with pytest.raises(ProblemError) as caught:
        uploaders[0].send_upload("key-0", create_body(1))
    assert caught.value.code is ErrorCode.IDEMPOTENCY_KEY_REUSED


@expect_failure("a receipt has the SHA-256 of the body, and a plain array has no salt")
def test_receipt_does_not_reveal_the_last_unknown_score(uploaders, receipts):
    scores = np.random.default_rng(0).random(SHAPE, np.float32)

    def encode_scores(percentage):
        buffer, scores[0, 0] = io.BytesIO(), percentage / 100
        np.save(buffer, scores)
        return buffer.getvalue()

    _, receipt = uploaders[0].send_upload("unknown-score", encode_scores(37))
    uploaders[0].abandon_round_of(receipt)
    wait_until(lambda: uploaders[0].cluster.operator.get_current_round().state == "open")

    digests = [hashlib.sha256(encode_scores(guess)).hexdigest() for guess in range(100)]
    assert json.loads(receipt)["sha256"] not in digests


def test_key_belongs_to_one_site(uploaders, receipts):
    status, receipt = uploaders[1].send_upload("key-0", create_body(0))
    assert (status, json.loads(receipt)["site"]) == (201, "b")
    assert uploaders[1].send_upload("key-0", create_body(0)) == (200, receipt)


def test_data_directory_confirms_no_guessed_upload(uploaders, receipts):
    directory = uploaders[0].cluster.get_data_directory(0)
    stored = b"".join(read_stored_files(directory).values())
    assert b'"site_index"' in stored
    for key, receipt in list(receipts.items())[::23]:
        members = json.loads(receipt)
        key_digest = hashlib.sha256(key.encode()).hexdigest()[:24]
        for hexadecimal in (members["sha256"], members["signature"], key_digest):
            assert hexadecimal.encode() not in stored
            assert bytes.fromhex(hexadecimal) not in stored
        assert f'"{key}"'.encode() not in stored


def test_retries_of_an_archived_key_abort_no_current_upload(uploaders, receipts):
    uploader, body = uploaders[0], create_body(0)
    operator = uploader.cluster.operator
    path = f"/v1/rounds/{operator.get_current_round().round}/uploads"
    headers = {"Petrel-Proxy-Set": operator.get_proxy_set().id, "Upload-Length": str(len(body))}
    started = uploader.send_request("POST", path, headers=headers | {"Idempotency-Key": "current"})
    for _ in range(4):
        assert uploader.send_upload("key-0", body)[0] == 200
    path += f"/{json.loads(started.body)['upload_id']}"
    assert (
        uploader.send_request("PATCH", path, headers={"Upload-Offset": "0"}, body=body).status
        == 201
    )
