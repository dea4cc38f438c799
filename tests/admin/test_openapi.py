import json
import socket
import ssl
import subprocess
import sys

import pytest

from petrel.server.config import NodeDirectory
from petrel.server.http.application import create_application
from petrel.server.http.operator.routes import encode_openapi_document
from petrel.server.services import Services
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import SMALL_NETWORK_SETTINGS, create_predictions, publish_round

SHAPE = (100, 2)
CHECKS = [
    "not_a_server_error",
    "status_code_conformance",
    "content_type_conformance",
    "response_schema_conformance",
]
# Generated requests revoke the caller's own token, so that route runs last and alone.
SELECTIONS = {
    "site": ["--include-tag=site", "--include-tag=public"],
    "operator": ["--include-tag=operator", "--exclude-operation-id=revoke_operator"],
    "revoking_operator": ["--include-operation-id=revoke_operator"],
}
CONFIGURATION = """
[parameters]
"path.round" = {{ dictionary = "ordinals", probability = 0.7 }}
"path.version" = {{ dictionary = "ordinals", probability = 0.7 }}
"query.wait" = 0.01
"header.Petrel-Proxy-Set" = {{ dictionary = "proxy_sets", probability = 0.9 }}

[dictionaries.ordinals]
values = [1, 2, 3]

[dictionaries.proxy_sets]
values = ["{proxy_set_id}"]
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    limits = {"limits.requests_per_second": 100_000, "limits.attempts_per_minute": 100_000}
    directory = tmp_path_factory.mktemp("cluster")
    with LocalCluster(directory, 1, *SHAPE, SMALL_NETWORK_SETTINGS | limits) as cluster:
        cluster.sites = cluster.add_sites([f"site-{index}" for index in range(6)])
        uploads = [(site, create_predictions(SHAPE, i)) for i, site in enumerate(cluster.sites)]
        for _ in range(2):
            publish_round(cluster.operator, uploads)
        yield cluster


@pytest.mark.parametrize("caller", SELECTIONS)
def test_generated_requests_get_documented_responses(cluster, tmp_path, caller):
    credentials = cluster.sites[0] if caller == "site" else cluster.admin_credentials
    (tmp_path / "ca.crt").write_text(credentials.ca_certificate)
    proxy_set_id = cluster.operator.get_proxy_set().id
    (tmp_path / "schemathesis.toml").write_text(CONFIGURATION.format(proxy_set_id=proxy_set_id))
    command = [
        *(
            sys.executable,
            "-m",
            "schemathesis.cli",
            "run",
            f"{credentials.endpoints[0]}/openapi.json",
        ),
        f"--header=Authorization: Bearer {credentials.token}",
        f"--checks={','.join(CHECKS)}",
        *SELECTIONS[caller],
        "--tls-verify=ca.crt",
        "--phases=coverage,fuzzing",
        "--max-examples=15",
        "--seed=1",
        "--generation-database=none",
        "--suppress-health-check=all",
        "--request-timeout=120",
    ]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    assert caller == "revoking_operator" or "Authentication failed" not in result.stdout
    assert "Traceback" not in cluster.get_log_path(0).read_text()


def test_malformed_request_is_not_quoted_in_the_log(cluster):
    credentials, address = cluster.sites[0], cluster.addresses[0]
    context = ssl.create_default_context(cadata=credentials.ca_certificate)
    with (
        socket.create_connection((address.host, address.public_port)) as connection,
        context.wrap_socket(connection, server_hostname=address.host) as stream,
    ):
        stream.sendall(
            f"GET /v1/site HTTP/1.1\r\nAuthorization: {credentials.token}\0\r\n\r\n".encode()
        )
        assert b" 400 " in stream.recv(100)
    log = cluster.get_log_path(0).read_text()
    assert "BadHttpMessage" in log
    assert credentials.token not in log
    assert all("event" in json.loads(line) for line in log.splitlines())


async def test_document_describes_exactly_the_served_routes(tmp_path):
    cluster = LocalCluster(tmp_path, 1)
    context = Services(NodeDirectory(cluster.get_node_directory(0)), tmp_path / "data")
    routes = create_application(context).router.routes()
    await context.etcd.close()
    cluster.stop()
    served = {(route.method.lower(), route.resource.canonical) for route in routes}
    paths = json.loads(encode_openapi_document())["paths"]
    documented = {(method, path) for path, operations in paths.items() for method in operations}
    assert {route for route in served if route[0] != "head"} == documented
