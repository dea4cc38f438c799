"""Digests, expectations, ranges, framing and errors follow their RFCs, at any node."""

import io
import itertools
import time

import numpy as np
import pytest

from petrel.simulation.local_cluster import LocalCluster
from tests.server.raw_http import RawConnection, format_digest

SHAPE = (60_000, 5)
"""Half of a body is more than the node reads at once."""
SITE_NUMBERS = itertools.count()
PUT = "PUT /v1/rounds/1/upload"
IMAGE_IDS = "/v1/proxy-set/image-ids"
WRONG_DIGEST = format_digest(b"other")


def serialize(array):
    buffer = io.BytesIO()
    np.save(buffer, array)
    return buffer.getvalue()


BODY = serialize(np.random.default_rng(0).random(SHAPE, np.float32))
HALF = len(BODY) // 2


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """The idle site keeps round 1 open."""
    path = tmp_path_factory.mktemp("http") / "cluster"
    with LocalCluster(path, 3, *SHAPE, {"round.window_seconds": 3600}) as cluster:
        cluster.add_sites(["idle"])
        yield cluster


class Site:
    def __init__(self, cluster):
        [self.credentials] = cluster.add_sites([f"site-{next(SITE_NUMBERS)}"])
        proxy_set_id = cluster.operator.get_proxy_set().id
        self.headers = {"Idempotency-Key": "key", "Petrel-Proxy-Set": proxy_set_id}

    def send_request(self, request_line, headers=None, body=b"", node_index=0):
        with RawConnection(self.credentials, node_index) as connection:
            status, _, document = connection.send_request(
                request_line, {**self.headers, **(headers or {})}, body
            )
        return status, document

    def create_upload(self, headers=None):
        headers = {"Upload-Length": len(BODY), **(headers or {})}
        status, progress = self.send_request("POST /v1/rounds/1/uploads", headers)
        assert status == 201, progress
        return f"/v1/rounds/1/uploads/{progress['upload_id']}"

    def patch_range(self, path, start, stop, digest=None, node_index=0):
        headers = {"Upload-Offset": start, "Content-Digest": digest}
        status, document = self.send_request(f"PATCH {path}", headers, BODY[start:stop], node_index)
        return document.get("code", status)

    def has_receipt(self):
        return self.send_request("GET /v1/rounds/1/receipt")[0] == 200


@pytest.fixture
def site(cluster):
    return Site(cluster)


@pytest.mark.parametrize("node_index", [0, 1])
def test_each_request_of_a_resumable_upload_has_its_own_content_digest(site, node_index):
    path = site.create_upload(
        {"Content-Digest": format_digest(b""), "Repr-Digest": format_digest(BODY)}
    )
    assert site.patch_range(path, 0, HALF, format_digest(BODY[:HALF]), node_index) == 202
    assert site.patch_range(path, HALF, HALF, format_digest(b""), node_index) == 202
    assert site.patch_range(path, HALF, None, format_digest(BODY[HALF:]), node_index) == 201


@pytest.mark.parametrize("node_index", [0, 1])
@pytest.mark.parametrize("stop", [HALF, None])
def test_bytes_of_a_patch_with_a_wrong_digest_are_never_saved(site, stop, node_index):
    path = site.create_upload()
    assert site.patch_range(path, 0, stop, WRONG_DIGEST, node_index) == "digest_mismatch"
    offset = site.send_request(f"GET {path}")[1]["offset"]
    assert offset > 0
    assert site.patch_range(path, offset, None) == "upload_not_found"
    assert not site.has_receipt()
    assert site.patch_range(site.create_upload(), 0, None, format_digest(BODY)) == 201


def test_bytes_of_a_cut_patch_with_a_digest_are_never_saved(site):
    path = site.create_upload()
    headers = {"Upload-Offset": 0, "Content-Digest": WRONG_DIGEST}
    with RawConnection(site.credentials) as connection:
        request = connection.encode_request(f"PATCH {path}", headers, BODY)
        connection.socket.sendall(request[:-HALF])
        while site.send_request(f"GET {path}")[1]["offset"] < len(BODY) - HALF:
            time.sleep(0.02)
    assert site.patch_range(path, len(BODY) - HALF, None) == "upload_not_found"


@pytest.mark.parametrize("name", ["Repr-Digest", "Content-Digest"])
def test_digest_of_the_whole_upload_on_the_post_is_checked(site, name):
    assert site.patch_range(site.create_upload({name: WRONG_DIGEST}), 0, None) == "digest_mismatch"
    assert not site.has_receipt()
    assert site.patch_range(site.create_upload({name: format_digest(BODY)}), 0, None) == 201


@pytest.mark.parametrize(
    ("content_digest", "repr_digest"),
    [
        (None, WRONG_DIGEST),
        (format_digest(BODY), WRONG_DIGEST),
        (WRONG_DIGEST, format_digest(BODY)),
    ],
)
def test_both_digests_of_a_put_are_checked(site, content_digest, repr_digest):
    headers = {"Content-Digest": content_digest, "Repr-Digest": repr_digest}
    assert site.send_request(PUT, headers, BODY)[1].get("code") == "digest_mismatch"
    assert not site.has_receipt()


@pytest.mark.parametrize("descriptor", ["()", "('<f4',)", "[()]", "{}", "'<f4', [1]: 2"])
def test_malformed_npy_header_is_an_invalid_format(site, descriptor):
    header = f"{{'descr': {descriptor}, 'fortran_order': False, 'shape': {SHAPE}}}\n".encode()
    body = b"\x93NUMPY\1\0" + len(header).to_bytes(2, "little") + header
    status, problem = site.send_request(PUT, body=body)
    assert status == 422
    assert problem["code"] in ("invalid_format", "invalid_dtype")


@pytest.mark.parametrize(
    ("headers", "expected_status"),
    [({"Authorization": "Bearer wrong"}, 401), ({"Petrel-Proxy-Set": "0"}, 409), ({}, 100)],
)
def test_continue_is_sent_only_after_the_checks(site, headers, expected_status):
    headers = {**site.headers, "Expect": "100-continue", "Content-Length": len(BODY), **headers}
    with RawConnection(site.credentials) as connection:
        status, response_headers, _ = connection.send_request(PUT, headers)
        assert status == expected_status
        if status == 100:
            connection.socket.sendall(BODY)
            assert connection.read_response()[0] == 201
            assert connection.send_request("GET /v1/site")[0] == 200
        else:
            assert response_headers["Connection"] == "close"


@pytest.mark.parametrize(
    ("method", "byte_range", "expected_status"),
    [("HEAD", "0-9", 200), ("GET", "-0", 416), ("GET", "-5", 206), ("GET", "0-0", 206)],
)
def test_range_applies_only_to_get_and_must_select_a_byte(
    site, method, byte_range, expected_status
):
    headers = {"Range": f"bytes={byte_range}"}
    assert site.send_request(f"{method} {IMAGE_IDS}", headers)[0] == expected_status


def test_pipelined_requests_and_unread_bodies_keep_their_boundaries(site):
    with RawConnection(site.credentials) as connection:
        embedded_request = connection.encode_request("GET /healthz")
        requests = [
            (PUT, {"Authorization": None}, embedded_request * 300),
            (PUT, site.headers, BODY),
            ("GET /missing", {}, embedded_request),
            ("GET /v1/rounds/1/receipt", {}, b""),
        ]
        connection.socket.sendall(b"".join(connection.encode_request(*r) for r in requests))
        assert [connection.read_response()[0] for _ in requests] == [401, 201, 404, 200]


def test_malformed_request_gets_a_problem_document(site):
    with RawConnection(site.credentials) as connection:
        status, headers, problem = connection.send_request("GET /healthz", {"no name": ""})
    assert (status, headers.get_content_type()) == (400, "application/problem+json")
    assert problem["code"] == "invalid_request"
