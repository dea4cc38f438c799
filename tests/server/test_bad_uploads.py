"""Bad input gets a problem document that names the cause; nothing is saved; a retry works."""

import hashlib
import http.client
import io
import itertools
import json
import pickle
import ssl
from urllib.parse import urlsplit

import numpy as np
import pytest

from petrel.protocol.upload_body import (
    CODES_MAGIC,
    CODES_MEDIA_TYPE,
    VOTES_MEDIA_TYPE,
    build_votes_body,
    get_max_body_size,
)
from petrel.simulation.local_cluster import LocalCluster
from tests.server.raw_http import format_digest

SHAPE = (30_000, 5)
"""Two shards, so that a bad last value arrives after the first shard is stored."""
VALUES = np.random.default_rng(0).random(SHAPE, np.float32)
SITE_NUMBERS = itertools.count()


def serialize(array, save=np.save):
    buffer = io.BytesIO()
    save(buffer, array)
    return buffer.getvalue()


def replace_last_value(value, dtype=np.float16):
    values = VALUES.astype(dtype)
    values[-1, -1] = value
    return serialize(values)


BODY = serialize(VALUES.astype(np.float16))
CODES = {"Content-Type": CODES_MEDIA_TYPE}
CODES_BODY = CODES_MAGIC + b"\1" * SHAPE[1] + bytes(VALUES.size)
VOTES = {"Content-Type": VOTES_MEDIA_TYPE}
VOTES_BODY = build_votes_body(VALUES.astype(np.float16).T)
INVALID_RANGES_BODY = VOTES_BODY[:13] + b"\xff" * 10 + VOTES_BODY[23:]
VERSION_1_BODY = VOTES_BODY[:13] + bytes(10) + VOTES_BODY[23:]

BAD_BODIES = {
    "too few rows": (serialize(VALUES[1:]), 422, "invalid_shape", "(29999, 5)"),
    "transposed": (serialize(VALUES.T.copy()), 422, "invalid_shape", "(5, 30000)"),
    "one dimension": (serialize(VALUES.ravel()), 422, "invalid_shape", "(150000,)"),
    "Fortran order": (serialize(np.asfortranarray(VALUES)), 422, "invalid_format", "Fortran"),
    "integers": (serialize(VALUES.astype(np.uint8)), 422, "invalid_dtype", "uint8"),
    "object array": (serialize(np.array([None])), 422, "invalid_dtype", "pickle"),
    "pickle": (pickle.dumps(VALUES[:100]), 422, "invalid_format", "pickle"),
    "npz": (serialize(VALUES[:100], np.savez), 422, "invalid_format", ".npz"),
    "CSV": (b"image_id,a\nx,0.5\n", 422, "invalid_format", "CSV"),
    "truncated": (BODY[:-1], 400, "truncated_body", "truncated"),
    "header only": (BODY[:128], 400, "truncated_body", "truncated"),
    "trailing byte": (BODY + b"\0", 413, "body_too_large", "longer"),
    "infinity": (
        replace_last_value(np.inf),
        422,
        "invalid_value",
        "row 29999, column 4 is infinite",
    ),
    "negative": (replace_last_value(-0.25), 422, "invalid_value", "outside [0, 1]"),
    "just above 1": (
        replace_last_value(1.0001, np.float32),
        422,
        "invalid_value",
        "outside [0, 1]",
    ),
}
BAD_REQUESTS = {
    "float64": ({}, serialize(VALUES[:100].astype(float)), 422, "invalid_dtype", "float64"),
    "full-size float64": ({}, serialize(VALUES.astype(float)), 413, "body_too_large", "float32"),
    "empty body": ({}, b"", 422, "invalid_format", ".npy"),
    "bad token": ({"Authorization": "Bearer wrong"}, BODY, 401, "invalid_token", "token"),
    "no token": ({"Authorization": None}, BODY, 401, "invalid_token", "Bearer"),
    "other proxy set": (
        {"Petrel-Proxy-Set": "0" * 64},
        BODY,
        409,
        "proxy_set_mismatch",
        "Petrel-Proxy-Set",
    ),
    "no proxy set": ({"Petrel-Proxy-Set": None}, BODY, 400, "invalid_request", "Petrel-Proxy-Set"),
    "no key": ({"Idempotency-Key": None}, BODY, 400, "invalid_request", "Idempotency-Key"),
    "long key": ({"Idempotency-Key": "k" * 129}, BODY, 400, "invalid_request", "128"),
    "non-UTF-8 key": (
        {"Idempotency-Key": b"\xff"},
        BODY,
        400,
        "invalid_request",
        "Idempotency-Key",
    ),
    "wrong digest": (
        {"Content-Digest": format_digest(b"")},
        BODY,
        400,
        "digest_mismatch",
        "Content-Digest",
    ),
    "malformed digest": (
        {"Content-Digest": "sha-256=?"},
        BODY,
        400,
        "invalid_request",
        "Content-Digest",
    ),
    "npy as codes": (CODES, BODY, 422, "invalid_format", "PETRELC1"),
    "truncated codes": (CODES, CODES_BODY[:-1], 400, "truncated_body", "truncated"),
    "codes as votes": (VOTES, CODES_BODY, 422, "invalid_format", "PETRELV1"),
    "truncated votes": (VOTES, VOTES_BODY[:-1], 400, "truncated_body", "truncated"),
    "invalid range": (VOTES, INVALID_RANGES_BODY, 422, "invalid_value", "start <= stop"),
    "vote version 1": (VOTES, VERSION_1_BODY, 422, "invalid_format", "Upgrade the Petrel SDK"),
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """The idle site keeps round 1 open."""
    settings = {"round.window_seconds": 3600}
    with LocalCluster(tmp_path_factory.mktemp("bad") / "cluster", 1, *SHAPE, settings) as cluster:
        cluster.add_sites(["idle"])
        yield cluster


class RawSite:
    def __init__(self, cluster):
        [self.credentials] = cluster.add_sites([f"site-{next(SITE_NUMBERS)}"])
        self.headers = {
            "Authorization": f"Bearer {self.credentials.token}",
            "Idempotency-Key": "key",
            "Petrel-Proxy-Set": cluster.operator.get_proxy_set().id,
        }

    def send_request(self, method, path, body=None, headers=None):
        """Send the whole body before reading the response, as simple clients do."""
        context = ssl.create_default_context(cadata=self.credentials.ca_certificate)
        address = urlsplit(self.credentials.endpoints[0]).netloc
        connection = http.client.HTTPSConnection(address, context=context, timeout=120)
        headers = {**self.headers, **(headers or {})}
        try:
            connection.request(method, path, body, {k: v for k, v in headers.items() if v})
            response = connection.getresponse()
            return response, json.loads(response.read())
        finally:
            connection.close()

    def put_body(self, body, headers=None, round_number=1):
        return self.send_request("PUT", f"/v1/rounds/{round_number}/upload", body, headers)

    def put_chunked_body(self, body):
        return self.put_body(body[start : start + 50_000] for start in range(0, len(body), 50_000))

    def patch_body(self, body):
        length = {"Upload-Length": str(len(body))}
        _, progress = self.send_request("POST", "/v1/rounds/1/uploads", headers=length)
        path = f"/v1/rounds/1/uploads/{progress['upload_id']}"
        return self.send_request("PATCH", path, body, {"Upload-Offset": "0"})

    def check_refusal(self, answer, status, code, cause):
        check_problem(answer, status, code, cause)
        check_problem(self.send_request("GET", "/v1/rounds/1/receipt"), 404, "no_receipt", "")
        response, receipt = self.put_body(BODY, {"Content-Digest": format_digest(BODY)})
        assert (response.status, receipt["sha256"]) == (201, hashlib.sha256(BODY).hexdigest())


def check_problem(answer, status, code, cause):
    response, problem = answer
    assert (response.status, problem["status"], problem["code"]) == (status, status, code), problem
    assert response.headers.get_content_type() == "application/problem+json"
    assert cause in problem["detail"]


@pytest.fixture
def site(cluster):
    return RawSite(cluster)


@pytest.mark.parametrize("sender", ["put_body", "put_chunked_body", "patch_body"])
@pytest.mark.parametrize("name", BAD_BODIES)
def test_bad_body_is_refused(site, name, sender):
    body, *expected = BAD_BODIES[name]
    site.check_refusal(getattr(site, sender)(body), *expected)


@pytest.mark.parametrize("name", BAD_REQUESTS)
def test_bad_request_is_refused(site, name):
    headers, body, *expected = BAD_REQUESTS[name]
    site.check_refusal(site.put_body(body, headers), *expected)


def test_oversized_body_is_refused_before_it_is_sent(site):
    answer = site.put_body(b"", {"Content-Length": str(10**12)})
    site.check_refusal(answer, 413, "body_too_large", str(get_max_body_size(*SHAPE)))


def test_future_round_is_refused(site):
    site.check_refusal(site.put_body(BODY, round_number=2), 409, "round_not_open", "round 2")


def test_operator_token_cannot_upload(site, cluster):
    answer = site.put_body(BODY, {"Authorization": f"Bearer {cluster.admin_credentials.token}"})
    site.check_refusal(answer, 403, "forbidden", "site")


def test_saved_upload_cannot_be_replaced(site):
    _, receipt = site.put_body(BODY)
    other_body = serialize(VALUES)
    check_problem(site.put_body(other_body), 422, "idempotency_key_reused", "different body")
    answer = site.put_body(other_body, {"Idempotency-Key": "other"})
    check_problem(answer, 409, "already_uploaded", "round 1")
    response, repeated_receipt = site.put_body(BODY)
    assert (response.status, repeated_receipt) == (200, receipt)
