"""Fills a cluster with each kind of data that its release stores, and checks that data later."""

import json
import sys

from petrel.aggregation import ALGORITHM_VERSION
from tests.admin.operator_support import wait_until
from tests.upgrade.released_cluster import SITE_COUNT, STALLED_ROUND, check_labels

OPEN_ROUND = STALLED_ROUND + 2


class StoredData:
    """STALLED_ROUND has statistics, the next round is only closed, and OPEN_ROUND has 20 uploads.

    The round before them awaits its scan. From format 2 on there are also a key rotation,
    a retraction, a suspension and a backup.
    """

    def __init__(self, cluster, format_version):
        self.cluster, self.format_version, self.receipts = cluster, format_version, {}
        self.backup_path = cluster.directory.with_name("backup")
        for number in range(1, OPEN_ROUND):
            if number == 2:
                self._run_release_command("cluster", "rotate-keys", cluster.directory)
            self.receipts |= cluster.upload_sites(number)
            cluster.end_round(number, "close")
            if number == 3:
                cluster.wait_for_labels(3)
                self._run_release_command("teacher", "retract", 3, "--reason=test")
        self.receipts |= cluster.upload_sites(OPEN_ROUND, range(19))
        cluster.upload_with_command(cluster.release_python, OPEN_ROUND, 19)
        self._run_release_command("site", "suspend", f"site-{SITE_COUNT}")
        check_labels(cluster.download_with_command(cluster.release_python, STALLED_ROUND - 1))
        self.manifest = json.loads(cluster.get_body(0, "/v1/teachers/latest"))
        self.last_version = self.manifest["version"]
        if format_version > 1:
            wait_until(lambda: self.last_version in cluster.read_upload_counts())
        self._run_release_command("backup", "create", self.backup_path)
        self.files, self.records = self._read_files(), self._read_records()

    def check_unchanged(self):
        cluster = self.cluster
        cluster.check_receipts(self.receipts)
        assert self._read_files() == self.files
        sites, settings, audit_entries = self._read_records()
        expected_sites, expected_settings, expected_entries = self.records
        assert (sites, settings) == (expected_sites, expected_settings)
        assert audit_entries[: len(expected_entries)] == expected_entries
        assert wait_until(lambda: cluster.read_upload_counts().get(self.last_version)) == SITE_COUNT
        assert [cluster.read_upload_counts()[version] for version in (1, 2)] == [SITE_COUNT] * 2
        cluster.run_operator_command(sys.executable, "status", "--wait=120")
        assert cluster.run_operator_command(sys.executable, "site", "history")

    def check_latest_manifest(self):
        """It continues the release's privacy ledger and list of retractions."""
        latest = json.loads(self.cluster.get_body(0, "/v1/teachers/latest"))
        assert latest["algorithm_version"] == ALGORITHM_VERSION
        assert latest.get("retractions") == self.manifest.get("retractions")
        assert latest["privacy"]["cumulative_rho"] > self.manifest["privacy"]["cumulative_rho"]

    def _run_release_command(self, *arguments):
        if self.format_version > 1:
            self.cluster.run_operator_command(self.cluster.release_python, *arguments)

    def _read_files(self):
        names, paths = ["", "/labels.npy", "/codes"], []
        if self.format_version > 1:
            names.append("/provisional")
            paths += ["/v1/teachers/2/patch", "/v1/signing-keys"]
            paths.append(f"/v1/proxy-sets/{self.cluster.proxy_set_id}/image-ids")
        paths += [f"/v1/teachers/{v + 1}{name}" for v in range(self.last_version) for name in names]
        return {path: self.cluster.get_body(0, path) for path in paths}

    def _read_records(self):
        """Return what the operator stored, without the fields that a later release may add."""
        sites, settings, audit = map(self.cluster.read_document, ["sites", "settings", "audit"])
        return (
            [(site["name"], site["state"], site["findings"]) for site in sites],
            [settings["values"][name] for name in ("storage.redundancy", "round.window_seconds")],
            audit["entries"],
        )
