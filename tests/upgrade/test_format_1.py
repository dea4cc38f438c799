"""What only the migration from format 1, of release 0.1.0, converts."""

import sys

from tests.upgrade.released_cluster import NODE_COUNT, ReleasedCluster, check_labels, select_formats

pytestmark = select_formats(1)

ABANDONED_ROUND_COUNT = 130
"""More than an archive page has, and more idempotency keys than the release remembered."""
YEAR_SECONDS = 365 * 86400


def test_receipts_and_idempotency_keys_of_two_archive_pages_are_kept(tmp_path, release):
    with ReleasedCluster(tmp_path, release, node_count=3) as cluster:
        receipts, open_round = {}, ABANDONED_ROUND_COUNT + 1
        for round_number in range(1, open_round):
            receipts |= cluster.upload_sites(round_number, [0])
            cluster.end_round(round_number, "abandon")

        cluster.upgrade_nodes()

        for key_round in (1, 128, 129, 130):
            retry = cluster.send_upload(open_round, 0, key_round)
            assert retry.status == 200
            assert retry.body.startswith(receipts[key_round, 0].removesuffix(b"}"))
        cluster.publish_with_commands(open_round)
        cluster.check_receipts(receipts)


def test_cluster_without_an_open_round_continues_on_the_utc_clock(tmp_path, release):
    with ReleasedCluster(tmp_path, release, {"round.period_seconds": YEAR_SECONDS}, 1) as cluster:
        cluster.upload_sites(1)
        cluster.run_operator_command(release.python, "round", "close")
        check_labels(cluster.wait_for_labels(1))

        cluster.upgrade_nodes()

        cluster.upload_sites(2)
        current = cluster.operator.get_current_round()
        assert (current.round, current.state) == (2, "scheduled")
        assert current.opens_at.timestamp() % YEAR_SECONDS == 0
        cluster.run_command(sys.executable, cluster.admin_credentials_path, "round", "close")
        check_labels(cluster.wait_for_labels(2))


def test_nodes_of_an_upgraded_cluster_can_be_moved(tmp_path, release):
    """The open round's uploads, the directories and the credentials are the release's."""
    with ReleasedCluster(tmp_path, release, spare_node_count=1) as cluster:
        receipts = cluster.upload_sites(1)
        cluster.end_round(1, "close")
        cluster.wait_for_labels(1)
        receipts |= cluster.upload_sites(2)
        cluster.upgrade_nodes()

        admin = cluster.admin_credentials_path
        cluster.run_command(sys.executable, admin, "node", "add", cluster.directory)
        cluster.start_node(NODE_COUNT)
        cluster.wait_until_ready([NODE_COUNT])
        cluster.end_round(2, "close")
        cluster.run_command(sys.executable, admin, "node", "remove", 0)
        cluster.kill_node(0)
        cluster.upload_sites(3)
        cluster.end_round(3, "close")
        check_labels(cluster.download_with_command(sys.executable, 3))
        cluster.check_receipts(receipts)
