"""A client follows only a newer list that the cluster signed."""

import io

import msgspec
import pytest
from msgspec.structs import replace
from urllib3 import HTTPResponse

from petrel.client.errors import ProblemError, TransportError
from petrel.client.network.endpoint import Endpoint, Response
from petrel.client.network.transport import Transport
from petrel.client.state import StateDirectory
from petrel.client.teachers.wait import ManifestWaiter
from petrel.protocol.credentials import Credentials
from petrel.protocol.errors import ErrorCode
from petrel.protocol.operator.nodes import EndpointList
from petrel.protocol.signatures import sign_document
from petrel.provisioning.certificates import Authority
from petrel.server.config import KeyPair

KEYS, OTHER_KEYS = KeyPair("00" * 32, "01" * 32), KeyPair("00" * 32, "02" * 32)
AUTHORITY = Authority.create("Petrel cluster public authority")
OLD, RELAY, NEW = (f"https://{name}.test" for name in ("old", "relay", "new"))
CREDENTIALS = Credentials(
    [OLD, RELAY], "token", AUTHORITY.certified_key.certificate.decode(), [KEYS.public_key]
)
MOVED = EndpointList("cluster", 3, [NEW], [OLD])


class AnsweringTransport(Transport):
    """Opens no connection."""

    def announce_list(self, endpoint_list, keys):
        self._document = msgspec.json.encode(sign_document(endpoint_list, keys.private_key))
        self.endpoints[0].list_version = 99
        self.record_success(self.endpoints[0])

    def send_once(self, endpoint, method, path, **options):
        return Response(200, {}, self._document if path == "/v1/endpoints" else b"[]")


@pytest.fixture
def create_transport(tmp_path):
    return lambda: AnsweringTransport(CREDENTIALS, state=StateDirectory(tmp_path))


def list_urls(transport):
    return [endpoint.url for endpoint in transport.endpoints]


def test_list_replaces_retired_endpoints_and_outlives_the_process(create_transport):
    transport = create_transport()
    transport.announce_list(MOVED, KEYS)
    assert sorted(list_urls(transport)) == [NEW, RELAY]
    transport.announce_list(replace(MOVED, version=2, retired_endpoints=[RELAY]), KEYS)
    assert sorted(list_urls(create_transport())) == [NEW, RELAY]


def test_list_with_another_signature_is_ignored(create_transport):
    transport = create_transport()
    transport.announce_list(MOVED, OTHER_KEYS)
    assert sorted(list_urls(transport)) == sorted(list_urls(create_transport())) == [OLD, RELAY]


def test_list_of_another_cluster_is_ignored(create_transport):
    transport = create_transport()
    transport.announce_list(replace(MOVED, cluster_id="other"), KEYS)
    assert sorted(list_urls(transport)) == sorted(list_urls(create_transport())) == [OLD, RELAY]


def test_list_needs_the_newest_known_key(create_transport):
    successor = AUTHORITY.endorse_key(10, OTHER_KEYS.public_key)
    create_transport().verifier.add_successors([successor])
    transport = create_transport()
    transport.announce_list(EndpointList("cluster", 2**62, [OLD], [RELAY, NEW]), KEYS)
    transport.announce_list(replace(MOVED, round=10), OTHER_KEYS)
    assert sorted(list_urls(create_transport())) == [NEW, RELAY]


def test_retired_endpoint_is_asked_for_a_newer_list_once_no_other_answers(create_transport):
    create_transport().announce_list(MOVED, KEYS)
    restored = sign_document(EndpointList("cluster", 10**6, [OLD], []), KEYS.private_key)
    transport, requests = create_transport(), []

    def send_to_restored_cluster(endpoint, method, path, **options):
        if endpoint.url != OLD:
            raise TransportError("connection refused")
        requests.append((path, endpoint._token == CREDENTIALS.token))
        return Response(200, {}, msgspec.json.encode(restored))

    transport.send_once = send_to_restored_cluster
    transport.send_request("GET", "/v1/site", retry_seconds=0)

    assert requests == [("/v1/endpoints", False), ("/v1/site", True)]


@pytest.mark.parametrize("call", ["request", "wait"])
def test_endpoint_that_is_retired_during_a_call_gets_the_token_no_more(tmp_path, monkeypatch, call):
    transport = Transport(replace(CREDENTIALS, endpoints=[OLD]), state=StateDirectory(tmp_path))
    document = msgspec.json.encode(sign_document(MOVED, KEYS.private_key))
    urls = []

    def open_response(endpoint, method, path, **options):
        if path == "/v1/endpoints":
            return HTTPResponse(io.BytesIO(document), status=200, preload_content=False)
        urls.append(endpoint.url)
        if len(urls) == 1:
            endpoint.list_version = MOVED.version
            raise ProblemError(ErrorCode.UNAVAILABLE, "this node is removed", 503, {})
        raise TransportError("refused", is_permanent=len(urls) > 3)

    monkeypatch.setattr(Endpoint, "open_response", open_response)
    with pytest.raises(TransportError, match="refused"):
        if call == "request":
            transport.send_request("GET", "/v1/site", retry_seconds=120)
        else:
            ManifestWaiter(transport, 1, bool, bool, lambda: None).wait_for_manifest(120)

    assert urls == [OLD, NEW, NEW, NEW]


@pytest.mark.parametrize("call", ["request", "wait"])
@pytest.mark.parametrize(
    "error",
    [TransportError("refused"), ProblemError(ErrorCode.UNAVAILABLE, "it is removed", 503, {})],
    ids=["stopped", "removed"],
)
def test_idle_client_uses_the_list_that_another_task_has_stored(
    create_transport, tmp_path, monkeypatch, error, call
):
    state = StateDirectory(tmp_path, task="chest")
    idle_transport = Transport(CREDENTIALS, state=state, task="chest")
    create_transport().announce_list(replace(MOVED, retired_endpoints=[OLD, RELAY]), KEYS)
    urls = []

    def open_response(endpoint, method, path, **options):
        urls.append(endpoint.url)
        raise ProblemError(ErrorCode.FORBIDDEN, "reached", 403, {}) if urls[-1] == NEW else error

    monkeypatch.setattr(Endpoint, "open_response", open_response)
    with pytest.raises(ProblemError, match="reached"):
        if call == "request":
            idle_transport.send_request("GET", "/v1/site", retry_seconds=0)
        else:
            ManifestWaiter(idle_transport, 1, bool, bool, lambda: None).wait_for_manifest(10)

    assert list_urls(idle_transport) == [NEW]
