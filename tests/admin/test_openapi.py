import json
import socket
import ssl
import subprocess
import sys

import pytest

from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import SMALL_NETWORK_SETTINGS, create_predictions, publish_round
from tests.server.raw_http import RawConnection

SHAPE = (100, 2)
CHECKS = [
    "not_a_server_error",
    "status_code_conformance",
    "content_type_conformance",
    "response_schema_conformance",
]
# Generated requests revoke the caller's own token, so that route runs last. With it run the
# routes that always need the cluster key, which the generator cannot prove.
REFUSED_OPERATIONS = ["declare_fork", "recover_operator", "revoke_operator"]
OPERATOR_SELECTION = [
    "--include-tag=operator",
    *(f"--exclude-operation-id={name}" for name in REFUSED_OPERATIONS),
]
SELECTIONS = {
    "site": [
        "--include-tag=site",
        "--include-tag=public",
        "--exclude-operation-id=recover_operator",
    ],
    # On a busy machine, one test of all operator routes would approach its timeout.
    "operator_a_to_p": [*OPERATOR_SELECTION, "--exclude-path-regex=^(?!/v1/admin/[a-p])"],
    "operator_others": [*OPERATOR_SELECTION, "--exclude-path-regex=^/v1/admin/[a-p]"],
    "revoking_operator": [f"--include-operation-id={name}" for name in REFUSED_OPERATIONS],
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


def test_document_describes_parameters_of_every_location(cluster):
    with RawConnection(cluster.sites[0]) as connection:
        paths = connection.send_request("GET /openapi.json")[2]["paths"]

    def list_parameters(path, method):
        parameters = paths[path][method]["parameters"]
        return {(entry["in"], entry["name"], entry["required"]) for entry in parameters}

    assert list_parameters("/v1/rounds/{round}/uploads/{upload_id}", "patch") == {
        ("path", "round", True),
        ("path", "upload_id", True),
        ("header", "Upload-Offset", True),
        ("header", "Content-Digest", False),
    }
    assert list_parameters("/v1/teachers/latest", "get") == {
        ("query", "after", False),
        ("query", "wait", False),
        ("query", "include_patch", False),
        ("query", "round", False),
    }


@pytest.mark.parametrize(
    ("version", "status"), [("001", 200), ("0", 404), ("1e0", 400), ("-1", 400), ("1" * 16, 400)]
)
def test_integer_parameter_is_plain_digits(cluster, version, status):
    with RawConnection(cluster.sites[0]) as connection:
        assert connection.send_request(f"GET /v1/teachers/{version}")[0] == status
