"""The command, the API and the metrics report one privacy loss, also after a restore."""

import pytest

from petrel.protocol.accounting import build_privacy_report, project_privacy
from petrel.protocol.aggregation_settings import AggregationSettings
from tests.admin.operator_support import run_json_command, wait_for_histories
from tests.admin.recovery_support import create_backup, restore_backup, run_operator_command
from tests.admin.small_network import start_small_network


@pytest.mark.slow
@pytest.mark.parametrize("backup_version_count", [0, 1])
def test_every_report_includes_the_loss_of_a_lost_history(tmp_path, backup_version_count):
    with start_small_network(tmp_path, 1) as network:
        operator = network.operator
        assert "no privacy is lost" in run_operator_command(network, "privacy", "report")
        for index in range(3):
            if index == backup_version_count:
                create_backup(network)
            network.publish_round()
            wait_for_histories(network.cluster)
        spent_rho = operator.get_privacy_report().cumulative_rho
        restore_backup(network)

        assert "no privacy is lost" not in run_operator_command(network, "privacy", "report")
        report = run_json_command(network.cluster.admin_credentials_path, "privacy", "report")
        assert report["cumulative_rho"] == operator.get_privacy_report().cumulative_rho >= spent_rho
        lines = operator.transport.send_request("GET", "/metrics").body.decode().splitlines()
        metrics = dict(line.split() for line in lines if line.startswith("petrel_privacy_"))
        assert float(metrics["petrel_privacy_cumulative_rho"]) == report["cumulative_rho"]
        epsilon = report["tiers"][0]["cumulative_epsilon"]
        assert float(metrics["petrel_privacy_epsilon"]) == pytest.approx(epsilon, abs=0.01)

        network.publish_round()
        assert operator.get_privacy_report().cumulative_rho > report["cumulative_rho"]


@pytest.mark.parametrize("version_count", range(1, 9))
def test_epsilon_does_not_rise_with_the_vote_count(version_count):
    tiers = build_privacy_report(project_privacy(AggregationSettings(), version_count)).tiers
    epsilons = [tier.cumulative_epsilon for tier in tiers]
    assert epsilons == sorted(epsilons, reverse=True)
