"""A year of operations on real nodes, while sites upload with their original credentials."""

import shutil
import time

import pytest

from petrel.server.config import read_secrets
from tests.admin.operator_support import run_command, run_json_command, wait_until
from tests.admin.small_network import NAMES, SITE_INDICES, start_small_network
from tests.admin.test_proxy_set_update import OLD_IDS, write_table
from tests.faults import year_checker
from tests.faults.year_sites import Sites

SETTINGS = {"storage.kept_state_count": 1000}
POISONING_INDICES = (0, 1)


class Year:
    def __init__(self, network):
        self.network, self.cluster, self.operator = network, network.cluster, network.operator
        self.node_indices = list(range(self.cluster.node_count))
        self.sites = Sites(network, accepting_indices=range(6))
        self.events = year_checker.OperatorRecord(key_pairs={1: self.read_newest_key_pair()})

    def run_command(self, *arguments):
        print(time.strftime("%X"), *arguments)
        return run_json_command(self.cluster.admin_credentials_path, *arguments)

    def read_newest_key_pair(self):
        return read_secrets(self.cluster.get_node_directory(self.node_indices[0])).pairs[-1]

    def wait_for_rounds(self):
        """Return once a site has a version whose round had not opened before the call."""
        open_round, teachers = self.operator.get_current_round().round, self.sites.record.teachers

        def has_later_version():
            self.sites.check_threads()
            return teachers and teachers[-1].round > open_round

        wait_until(has_later_version)

    def wait_for_membership(self):
        wait_until(lambda: not self.operator.get_membership().pending_steps)
        self.cluster.wait_until_ready(self.node_indices)
        report = self.operator.get_membership()
        assert [n.node_id for n in report.nodes if n.state == "active"] == self.node_indices
        assert report.fault_tolerance == (len(self.node_indices) - 1) // 2
        self.wait_for_rounds()

    def add_nodes(self, count):
        for _ in range(count):
            index = self.run_command("node", "add", self.cluster.directory)["node_id"]
            self.cluster.start_node(index)
            self.node_indices.append(index)
        self.wait_for_membership()

    def remove_nodes(self, *indices):
        for index in indices:
            self.run_command("node", "remove", index)
            self.cluster.kill_node(index)
            self.node_indices.remove(index)
        self.wait_for_membership()

    def change_proxy_set(self):
        change = self.run_command("proxy-set", "update", write_table(self.network.directory))
        self.events.first_new_set_round = change["first_round"]
        self.events.withdrawn_ids = frozenset(OLD_IDS[:20])
        self.wait_for_rounds()

    def poison_and_retract(self):
        good_version = self.operator.get_status().latest_version
        self.sites.poisoning_indices = self.events.suspended_indices = POISONING_INDICES
        names = [NAMES[index] for index in POISONING_INDICES]
        self.wait_for_rounds()
        self.run_command("round", "pause")
        self.run_command("site", "suspend", *names)
        self.run_command("teacher", "retract", good_version + 1, "--reason", "Inverted votes")
        first_round = self.operator.get_current_round().round
        for round_number in self.operator.get_status().unpublished_rounds:
            if round_number < first_round:
                self.operator.abandon_round(round_number)
                self.events.abandoned_rounds.append(round_number)
        self.run_command("round", "resume")
        self.wait_for_rounds()
        self.sites.poisoning_indices = ()
        self.wait_for_rounds()
        self.run_command("round", "pause")
        self.run_command("site", "resume", *names)
        self.events.suspended_rounds = range(first_round, self.operator.get_current_round().round)
        self.run_command("round", "resume")

    def rotate_keys(self):
        rotation = self.run_command("cluster", "rotate-keys", self.cluster.directory)
        self.events.key_pairs[rotation["first_round"]] = self.read_newest_key_pair()
        self.wait_for_rounds()

    def lose_disks_and_restore(self):
        backup_path, events = self.network.directory / "backup", self.events
        saved_version = self.run_command("backup", "create", backup_path)["latest_version"]
        manifests = self.operator.list_teachers(10_000)
        [saved_round] = [m.round for m in manifests if m.version == saved_version]
        self.wait_for_rounds()
        events.outage_start_time = time.monotonic()
        for index in self.node_indices:
            self.cluster.kill_node(index)
        for index in self.node_indices:
            shutil.rmtree(self.cluster.get_data_directory(index))
        restore = self.run_command("backup", "restore", backup_path, self.cluster.directory)
        events.lost_rounds = range(saved_round + 1, restore["next_round"])
        events.lost_versions = range(saved_version + 1, restore["next_version"])
        for index in self.node_indices:
            self.cluster.start_node(index)
        self.cluster.wait_until_ready(self.node_indices)
        events.outage_end_time = time.monotonic()
        run_command(self.cluster.admin_credentials_path, "status", "--wait", 120)
        self.run_command("round", "resume")
        self.wait_for_rounds()

    def read_final_teachers(self):
        versions = [manifest.version for manifest in self.operator.list_teachers(10_000)]
        with self.network.create_client() as client:
            return [client.get_teacher(version, include_provisional=True) for version in versions]

    def read_final_receipts(self):
        rounds = {upload.receipt.round for upload in self.sites.record.uploads}
        receipts = {}
        for index in SITE_INDICES:
            with self.network.create_client(index) as client:
                for round_number in rounds.difference(self.events.lost_rounds):
                    receipts[index, round_number] = client.get_receipt(round_number)
        return receipts


@pytest.mark.timeout(1200)
def test_year_of_operations_keeps_every_promise(tmp_path, monkeypatch):
    monkeypatch.setenv("PETREL_STATE_DIRECTORY", str(tmp_path / "operator-state"))
    with start_small_network(tmp_path, 3, SETTINGS, spare_node_count=5) as network:
        # Without the absent site, each round closes by itself after the last upload.
        network.operator.revoke_sites(["absent"])
        network.operator.abandon_round(1)
        year = Year(network)
        with year.sites.run_threads():
            year.wait_for_rounds()
            year.add_nodes(2)
            for index in range(3):
                year.add_nodes(1)
                year.remove_nodes(index)
            year.change_proxy_set()
            year.poison_and_retract()
            year.rotate_keys()
            year.lose_disks_and_restore()
            year.remove_nodes(3, 4)
        teachers, receipts = year.read_final_teachers(), year.read_final_receipts()

    record, events = year.sites.record, year.events
    print(f"{len(record.uploads)} uploads, {len(record.reads)} reads, {len(teachers)} versions")
    assert any(teacher.version in events.lost_versions for teacher in record.teachers)
    assert len(teachers[-1].manifest.retractions) == 1
    year_checker.check_failures(record, events)
    year_checker.check_receipts(record, events, receipts, teachers)
    year_checker.check_reads(record, events, teachers)
    year_checker.check_versions(record, events, teachers)
    year_checker.check_labels(record, events, teachers)
