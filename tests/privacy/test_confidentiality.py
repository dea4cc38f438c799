"""Walk every route with every role, and search all that a cluster emits or stores for the
predictions of a marked site."""

import base64
import io
import json
import ssl
import time
from dataclasses import dataclass
from datetime import UTC, datetime

import numpy as np
import pytest
import urllib3
import zstandard
from scipy.special import expit

from petrel.aggregation import Aggregator
from petrel.protocol.codes import NAN_CODE, encode_by_finding
from petrel.protocol.proxy_images import SignedIndex
from petrel.protocol.upload_body import (
    CODES_MEDIA_TYPE,
    VOTES_MEDIA_TYPE,
    build_codes_body,
    build_votes_body,
)
from petrel.protocol.votes import encode_block
from petrel.provisioning.cluster_directory import read_authorities
from petrel.server.config import NodeDirectory
from petrel.simulation.local_cluster import LocalCluster
from tests.privacy.marker import Marker
from tests.stored_files import read_stored_files

SHAPE = (2000, 3)
SITE_NAMES = ["marked-site", *(f"site-{index}" for index in range(1, 16))]
CONSENSUS_LOGITS = np.random.default_rng(0).normal(-3, 1.2, SHAPE)
PREDICTIONS = [
    expit(np.random.default_rng(seed).normal(CONSENSUS_LOGITS, 0.5)).astype(np.float16)
    for seed in range(1, len(SITE_NAMES) + 1)
]
MARKED = PREDICTIONS[0]
MARKER = Marker(MARKED)
INVALID_VALUE = 7.3125
UNOPENED_ROUND = 999


def serialize(array):
    file = io.BytesIO()
    np.save(file, array)
    return file.getvalue()


@dataclass(frozen=True)
class Exchange:
    role: str
    method: str
    route: str
    status: int
    response: bytes


class Observer:
    """Records every response, and snapshots of etcd, the data directories and the logs."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.exchanges = []
        self.snapshots = {}
        sites = cluster.add_sites(SITE_NAMES)
        self.tokens = {site.name: site.token for site in sites} | {
            "anonymous": None,
            "read-only": cluster.operator.add_operator("viewer", "read-only").token,
            "operator": cluster.admin_credentials.token,
        }
        context = ssl.create_default_context(cadata=cluster.admin_credentials.ca_certificate)
        self._pool = urllib3.PoolManager(ssl_context=context, retries=False, timeout=120)
        self._proxy_set_id = cluster.operator.get_proxy_set().id

    def send(self, role, method, route, body=None, headers=None, **parameters):
        """Send one request, to each node in turn; repeat it while the node is unavailable."""
        headers = {
            "Idempotency-Key": f"key-{parameters.get('round')}",
            "Petrel-Proxy-Set": self._proxy_set_id,
            **({"Authorization": f"Bearer {self.tokens[role]}"} if self.tokens[role] else {}),
            **(headers or {}),
        }
        endpoint = self.cluster.addresses[len(self.exchanges) % self.cluster.node_count].endpoint
        retries = urllib3.Retry(20, status_forcelist=[429, 503], allowed_methods=None)
        url = endpoint + route.format(**parameters)
        response = self._pool.request(method, url, body, headers=headers, retries=retries)
        content = str(response.headers).encode() + response.data
        self.exchanges.append(Exchange(role, method, route, response.status, content))
        return response

    def upload(self, name, round_number, body, **headers):
        route = "/v1/rounds/{round}/upload"
        return self.send(name, "PUT", route, body, headers, round=round_number)

    def walk_routes(self, round_number, upload_id):
        """Writes carry the marked predictions, which an error message might quote."""
        paths = self.send("anonymous", "GET", "/openapi.json").json()["paths"]
        backup_files = self.send("read-only", "POST", "/v1/backup").json()["files"]
        for name in backup_files:
            self.send("read-only", "GET", "/v1/backup/files/{name}", name=name)
        for role in ["anonymous", *SITE_NAMES[:2], "read-only", "operator"]:
            for route, operations in paths.items():
                query = "?idempotency_key=key-1" if route == "/v1/receipt" else ""
                for method in map(str.upper, operations):
                    is_read = method == "GET"
                    self.send(
                        role,
                        method,
                        route + query,
                        None if is_read else json.dumps({"names": MARKED[:200].tolist()}),
                        round=round_number if is_read else UNOPENED_ROUND,
                        version=round_number,
                        upload_id=upload_id,
                        id=self._proxy_set_id,
                        file="dashboard.js",
                        name=backup_files[0] if backup_files else "absent",
                        token_sha256="0" * 64,
                    )

    def take_snapshot(self, phase):
        for index, address in enumerate(self.cluster.addresses):
            log_path = self.cluster.get_log_path(index)
            contents = read_stored_files(self.cluster.get_data_directory(index))
            for path, content in (contents | {log_path: log_path.read_bytes()}).items():
                self.snapshots[f"{phase}: {path.relative_to(self.cluster.directory)}"] = content
            certificates = NodeDirectory(self.cluster.get_node_directory(index)).peer_certificates
            with urllib3.PoolManager(
                ssl_context=certificates.create_context(ssl.Purpose.SERVER_AUTH),
                server_hostname="localhost",
            ) as pool:
                every_key = {"key": "AA==", "range_end": "AA==", "serializable": True}
                dump = pool.request(
                    "POST", f"{address.etcd_client_url}/v3/kv/range", json=every_key
                )
            assert dump.json()["kvs"]
            self.snapshots[f"{phase}: etcd range of node {index}"] = dump.data


def send_invalid_uploads(observer, round_number):
    out_of_range = MARKED.copy()
    out_of_range[1500, 1] = INVALID_VALUE
    bodies = [
        serialize(out_of_range),
        serialize(out_of_range.astype(np.float32)),
        serialize(MARKED[1:]),
        serialize(MARKED.astype(np.float64)),
        serialize(MARKED.astype(object)),
        serialize(MARKED)[:-100],
        MARKED.tobytes(),
        b"\x93NUMPY\x01\x00\x00\x02" + MARKED.tobytes(),
        json.dumps(MARKED[:100].tolist()).encode(),
    ]
    for body in bodies:
        assert observer.upload(SITE_NAMES[0], round_number, body).status in (400, 413, 422)


def start_resumable_upload(observer, round_number):
    body, name, route = serialize(MARKED), SITE_NAMES[0], "/v1/rounds/{round}/uploads"
    headers = {"Idempotency-Key": f"unfinished-{round_number}", "Upload-Length": str(len(body))}
    upload_id = observer.send(name, "POST", route, None, headers, round=round_number).json()[
        "upload_id"
    ]
    parameters = {"round": round_number, "upload_id": upload_id}
    route += "/{upload_id}"
    response = observer.send(
        name, "PATCH", route, body[:-500], {"Upload-Offset": "0"}, **parameters
    )
    assert response.status == 202
    return upload_id


@pytest.fixture(scope="module")
def observer(tmp_path_factory):
    settings = {
        "round.period_seconds": 0,
        "aggregation.min_contributors": 4,
        "aggregation.noise_sigma_logits": 4,
        "aggregation.shard_cell_count": 1500,
    }
    directory = tmp_path_factory.mktemp("confidentiality") / "cluster"
    with LocalCluster(directory, 3, *SHAPE, settings) as cluster:
        observer = Observer(cluster)
        index = SignedIndex("https://127.0.0.1/images", "0" * 64, 1, SHAPE[0], 1, datetime.now(UTC))
        authority = read_authorities(cluster.directory).public
        cluster.operator.set_proxy_images(authority.sign_index(index))
        marked_uploads = [
            (serialize(MARKED), "application/octet-stream"),
            (build_codes_body(encode_by_finding(MARKED)), CODES_MEDIA_TYPE),
            (build_votes_body(MARKED.T), VOTES_MEDIA_TYPE),
        ]
        for number, (body, media_type) in enumerate(marked_uploads, start=1):
            while cluster.operator.get_current_round().state != "open":
                time.sleep(0.05)
            send_invalid_uploads(observer, number)
            upload_id = start_resumable_upload(observer, number)
            observer.walk_routes(number, upload_id)
            observer.take_snapshot(f"round {number} uploading")
            response = observer.upload(SITE_NAMES[0], number, body, **{"Content-Type": media_type})
            assert response.status in (200, 201)
            observer.take_snapshot(f"round {number} open")
            for name, predictions in zip(SITE_NAMES[1:], PREDICTIONS[1:], strict=True):
                assert observer.upload(name, number, serialize(predictions)).status in (200, 201)
            route = f"/v1/teachers/latest?after={number - 1}&wait=60"
            assert observer.send("operator", "GET", route).json()["version"] == number
            observer.take_snapshot(f"round {number} published")
        observer.walk_routes(number, upload_id)
        observer.take_snapshot("end")
        yield observer


@pytest.mark.parametrize(
    "leak",
    [
        MARKED[700:703].tobytes(),
        MARKED[700:704, 2].astype(np.float32).tobytes(),
        encode_by_finding(MARKED)[1, 50:66].tobytes(),
        json.dumps(MARKED[40:44].tolist()).encode(),
        str(MARKED[40:50, 0].astype(np.float32)).encode(),
        json.dumps(encode_by_finding(MARKED)[0, :20].tolist()).encode(),
        MARKED[9:12].tobytes().hex().encode(),
        base64.b64encode(base64.b64encode(MARKED[100:110].tobytes())),
        zstandard.compress(encode_by_finding(MARKED).tobytes()),
        build_votes_body(MARKED.T)[100:116],
        encode_block(MARKED[:128].T)[1, 10:26].tobytes(),
    ],
    ids=[
        "float16",
        "float32",
        "codes",
        "json",
        "str",
        "integers",
        "hex",
        "base64",
        "zstandard",
        "votes",
        "slice",
    ],
)
def test_marker_finds_a_planted_leak(leak):
    filler = PREDICTIONS[1].tobytes()
    assert not MARKER.is_in(filler)
    assert MARKER.is_in(b" ".join([filler, leak, filler]))


def test_no_response_contains_predictions(observer):
    leaks = [exchange for exchange in observer.exchanges if MARKER.is_in(exchange.response)]
    assert [(leak.role, leak.method, leak.route) for leak in leaks] == []


def test_walk_reaches_the_content_of_every_readable_route(observer):
    reads = [exchange for exchange in observer.exchanges if exchange.method == "GET"]
    answered_routes = {exchange.route for exchange in reads if exchange.status == 200}
    assert {exchange.route for exchange in reads} == answered_routes
    assert {"/metrics", "/v1/admin/status", "/v1/teachers/{version}/patch"} <= answered_routes
    assert max(exchange.status for exchange in observer.exchanges) < 500


def test_logs_etcd_and_data_directories_contain_no_predictions(observer):
    fragments = [data for name, data in observer.snapshots.items() if "/fragments/" in name]
    assert max(map(len, fragments)) >= MARKED.size
    names_by_content = {data: name for name, data in observer.snapshots.items()}
    assert [name for data, name in names_by_content.items() if MARKER.is_in(data)] == []


def test_invalid_value_is_not_quoted(observer):
    logs = [data for name, data in observer.snapshots.items() if name.endswith(".log")]
    errors = [exchange.response for exchange in observer.exchanges if exchange.status >= 400]
    assert any(b"row 1500, column 1" in error for error in errors)
    assert not any(b" %.3f" % INVALID_VALUE in text for text in [*logs, *errors])


def test_site_learns_nothing_about_another_site(observer):
    for exchange in observer.exchanges:
        if exchange.role not in ("anonymous", SITE_NAMES[1]):
            continue
        assert SITE_NAMES[0].encode() not in exchange.response, exchange.route
        if exchange.route.startswith(("/v1/admin/", "/metrics")):
            assert exchange.status in (401, 403), exchange.route
        if "{upload_id}" in exchange.route:
            assert exchange.status >= 400


def compute_error(labels):
    codes = encode_by_finding(labels)
    assert (codes != NAN_CODE).all()
    return (codes - encode_by_finding(expit(CONSENSUS_LOGITS)).astype(float)).std()


def compute_labels(observer, noise_sigma_logits):
    secret = NodeDirectory(observer.cluster.get_node_directory(0)).secrets.cluster_secret
    settings = {
        "min_contributors": 4,
        "shard_cell_count": 1500,
        "noise_sigma_logits": noise_sigma_logits,
    }
    aggregator = Aggregator(
        len(SITE_NAMES), *SHAPE, settings=settings, secret=bytes.fromhex(secret)
    )
    return aggregator.combine_round(dict(enumerate(PREDICTIONS)))


def test_cluster_adds_the_configured_noise(observer):
    response = observer.send("operator", "GET", "/v1/teachers/1/labels.npy")
    labels = np.load(io.BytesIO(response.data))
    assert labels.tobytes() == compute_labels(observer, 4).tobytes()
    assert np.mean(labels != compute_labels(observer, 1e-6)) > 0.5
