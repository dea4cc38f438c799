"""A node directory that outlives its data directory keeps revoked tokens invalid."""

import pytest

from petrel.client.errors import ProblemError
from petrel.client.network.transport import Transport
from petrel.client.operator import OperatorClient
from tests.admin.disk_copies import declare_lost
from tests.admin.recovery_support import run_operator_command
from tests.admin.small_network import start_small_network
from tests.faults.test_copied_data_directories import (
    restart_nodes,
    restore_volume_snapshot,
    save_copy,
)


@pytest.mark.slow
def test_revoked_tokens_stay_invalid_after_a_declared_rollback(tmp_path):
    with start_small_network(tmp_path, 1) as network:
        cluster, operator = network.cluster, network.operator
        names = [f"revoked-{index}" for index in range(130)]  # More than fit in one transaction.
        revoked = [*operator.add_sites(names), operator.add_operator("second")]
        restart_nodes(cluster, save_copy)
        cluster.wait_until_ready()
        operator.revoke_sites(names)
        with OperatorClient(operator.credentials, retry_seconds=60) as token_only:
            token_only.revoke_operator("second")
        operator.abandon_round(1)
        network.publish_round()
        restart_nodes(cluster, restore_volume_snapshot)

        declare_lost(cluster, 0, [0])

        cluster.wait_until_ready()
        for credentials in revoked:
            with (
                Transport(credentials, retry_seconds=60) as transport,
                pytest.raises(ProblemError, match="invalid_token"),
            ):
                transport.send_request("GET", "/v1/proxy-set")
        run_operator_command(network, "site", "revoke", *names)
        assert "Acknowledged" in run_operator_command(network, "teacher", "acknowledge-fork")
