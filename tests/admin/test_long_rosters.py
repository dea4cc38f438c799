"""Enrolling sites whose rosters together exceed the size of one request."""

from petrel.client.operator.sites import get_enrolment_batch_size
from petrel.protocol.operator.fields import MAX_NAME_BYTES, MAX_SITES_PER_ENROLMENT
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


def test_largest_batch_of_long_names_and_full_rosters_is_enrolled(tmp_path):
    names = [f"{index:0{MAX_NAME_BYTES}}" for index in range(MAX_SITES_PER_ENROLMENT)]

    with LocalCluster(tmp_path / "cluster", 1, 2, 256) as cluster:
        findings = list(cluster.operator.get_proxy_set().findings[1:])
        assert get_enrolment_batch_size([findings]) == len(names)
        cluster.operator.add_sites(names, [findings] * len(names))

        sites = cluster.operator.list_sites()
        assert [(site.name, site.findings) for site in sites] == [(n, findings) for n in names]
