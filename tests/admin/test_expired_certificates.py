"""An expired certificate is named as the cause, with a remedy that works."""

from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from petrel.server.http.operator.problems.nodes import _find_expiring_certificates
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import run_command, wait_until


def expire_peer_certificate(cluster, node_index):
    path = cluster.get_node_directory(node_index) / "peer.crt"
    old = x509.load_pem_x509_certificate(path.read_bytes())
    key_pem = (cluster.directory / "authorities" / "peer.key").read_bytes()
    start, end = (datetime.now(UTC) - timedelta(days=days) for days in (2, 1))
    builder = x509.CertificateBuilder(
        old.issuer, old.subject, old.public_key(), 1, start, end, list(old.extensions)
    )
    expired = builder.sign(serialization.load_pem_private_key(key_pem, None), hashes.SHA256())
    path.write_bytes(expired.public_bytes(serialization.Encoding.PEM))


@pytest.mark.slow
def test_status_names_expired_peer_certificates_instead_of_lost_nodes(tmp_path):
    with LocalCluster(tmp_path / "cluster", 2, 100, 2) as cluster:

        def restart_nodes():
            for index in range(2):
                cluster.kill_node(index)
            for index in range(2):
                cluster.start_node(index)

        def read_expiry_status():
            output = run_command(cluster.admin_credentials_path, "status", exit_code=1)
            return output if "expired" in output else None

        for index in range(2):
            expire_peer_certificate(cluster, index)
        restart_nodes()

        output = wait_until(read_expiry_status)

        assert "renew-certificates" in output and "declare-lost" not in output
        run_command("", "cluster", "renew-certificates", cluster.directory)
        cluster.wait_until_ready()


def test_certificate_that_expires_under_a_running_node_is_critical():
    now = datetime(2030, 1, 1, tzinfo=UTC)
    node = SimpleNamespace(index=0, certificate_expires_at=now - timedelta(seconds=1))

    [problem] = _find_expiring_certificates([node], now)

    assert (problem.severity, problem.title) == ("critical", "A certificate has expired")
    assert "without a restart" in problem.remedy
