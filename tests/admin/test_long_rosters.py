"""Enrolling sites whose rosters together exceed the size of one request."""

from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import run_command


def test_fifty_sites_with_255_long_findings_are_enrolled(tmp_path):
    findings, table = [f"finding-{index:092}" for index in range(256)], tmp_path / "proxy-set.csv"
    table.write_text(
        f"image_id,{','.join(findings)}\nfirst.png{',0' * 256}\nsecond.png{',1' * 256}\n"
    )
    arguments = [f"site-{index}" for index in range(50)] + [f"--finding={f}" for f in findings[1:]]

    with LocalCluster(tmp_path / "cluster", 1, proxy_set_path=table) as cluster:
        admin_path = cluster.admin_credentials_path
        run_command(admin_path, "site", "add", *arguments, "--output-directory", tmp_path / "sites")

        assert [site.findings for site in cluster.operator.list_sites()] == [findings[1:]] * 50
