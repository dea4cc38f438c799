"""An operator's procedures on a local cluster under load. Each waits for a new version."""

import re
import shutil
import time
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

from petrel.client.errors import HistoryForkError
from petrel.protocol.operator.nodes import EndpointList
from petrel.server.config import read_secrets
from tests.admin.operator_support import run_command, run_json_command, wait_until
from tests.admin.small_network import NAMES, SITE_INDICES, start_small_network
from tests.admin.test_proxy_set_update import OLD_IDS, write_table
from tests.faults.lifetime.record import Record, Recovery, Rotation
from tests.faults.lifetime.sites import Sites
from tests.metadata.member_cluster import copy_sparse_file, delete_reference_files

SETTINGS = {"storage.kept_state_count": 1000}
POISONING_INDICES = (0, 1)


@dataclass
class Copy:
    """A backup, or the data directories of `node_indices`. It was begun at `time`."""

    time: float
    path: Path
    node_indices: tuple[int, ...]
    end_time: float = float("inf")


@contextmanager
def run_operations(directory, node_count, settings=None, spare_node_count=0):
    """Yield the Operations of a new cluster. Its record is complete after the block."""
    settings = SETTINGS | (settings or {})
    with start_small_network(
        directory, node_count, settings, spare_node_count=spare_node_count
    ) as network:
        # Without the absent site, each round closes by itself after the last upload.
        network.operator.revoke_sites(["absent"])
        network.operator.abandon_round(1)
        operations = Operations(network)
        with operations.sites.run_threads():
            operations.wait_for_rounds()
            yield operations
        operations.read_final_state()


class Operations:
    def __init__(self, network):
        self.network, self.cluster, self.operator = network, network.cluster, network.operator
        self.node_indices = list(range(self.cluster.node_count))
        self.record = Record(rotations=[Rotation(0, 1, self._read_newest_key_pair())])
        self.sites = Sites(network, self.record, accepting_indices=range(6))

    def run_command(self, *arguments):
        print(time.strftime("%X"), *arguments)
        return run_json_command(self.cluster.admin_credentials_path, *arguments)

    def wait_for_rounds(self):
        """Return once every site has a version whose round had not opened before the call."""
        open_round, now = self.operator.get_status().round.round, datetime.now(UTC)

        def is_later(teacher):
            return teacher.round > open_round and teacher.manifest.published_at > now

        def has_later_version():
            self.sites.check_threads()
            if self.record.recoveries:
                pause = self.operator.get_status().pause
                if pause and pause.reason.startswith("The lost history retracted"):
                    self._confirm_recovery()
            return all(each and is_later(each[-1]) for each in self.record.teachers.values())

        wait_until(has_later_version)
        listed = self.operator.transport.send_request("GET", "/v1/endpoints").decode(EndpointList)
        self.record.endpoint_lists.append((listed.version, listed.endpoints))

    def add_nodes(self, count=1):
        for _ in range(count):
            index = self.run_command("node", "add", self.cluster.directory)["node_id"]
            self.cluster.start_node(index)
            self.node_indices.append(index)
        self._wait_for_membership()

    def remove_nodes(self, *indices):
        for index in indices:
            self.run_command("node", "remove", index)
            self.cluster.kill_node(index)
            self.node_indices.remove(index)
        self._wait_for_membership()

    def change_proxy_set(self):
        change = self.run_command("proxy-set", "update", write_table(self.network.directory))
        self.record.first_new_set_round = change["first_round"]
        self.record.withdrawn_ids = frozenset(OLD_IDS[:20])
        self.wait_for_rounds()

    def retract_versions(self, first_version):
        self.record.retractions.append((time.time(), first_version))
        self.run_command("teacher", "retract", first_version, "--reason", "test")

    def poison_and_retract(self):
        good_version = self.operator.get_status().latest_version
        self.sites.poisoning_indices = self.record.suspended_indices = POISONING_INDICES
        names = [NAMES[index] for index in POISONING_INDICES]
        self.wait_for_rounds()
        self.run_command("round", "pause")
        self.run_command("site", "suspend", *names)
        self.retract_versions(good_version + 1)
        first_round = self.operator.get_current_round().round
        for round_number in self.operator.get_status().unpublished_rounds:
            if round_number < first_round:
                self.operator.abandon_round(round_number)
                self.record.abandoned_rounds.append(round_number)
        self.run_command("round", "resume")
        self.wait_for_rounds()
        self.sites.poisoning_indices = ()
        self.wait_for_rounds()
        self.run_command("round", "pause")
        self.run_command("site", "resume", *names)
        self.record.suspended_rounds = range(first_round, self.operator.get_current_round().round)
        self.run_command("round", "resume")

    def rotate_keys(self):
        key = self.run_command("cluster", "rotate-keys", self.cluster.directory)
        rotation = Rotation(time.time(), key["first_round"], self._read_newest_key_pair())
        self.record.rotations.append(rotation)
        self.wait_for_rounds()

    def create_backup(self) -> Copy:
        backup = self._begin_copy()
        self.run_command("backup", "create", backup.path)
        backup.end_time = time.time()
        self.wait_for_rounds()
        return backup

    def copy_disks(self) -> Copy:
        """Stop all nodes in the middle of a round, copy their disks and start them again."""
        print(time.strftime("%X"), "copy of the disks", self.node_indices)
        copy = self._begin_copy()
        self._stop_nodes()
        copy.end_time = time.time()
        for index in self.node_indices:
            source = self.cluster.get_data_directory(index)
            shutil.copytree(source, copy.path / str(index), copy_function=copy_sparse_file)
        self._start_nodes()
        self.record.restarts.append((copy.time, time.time()))
        self.wait_for_rounds()
        return copy

    def restore_backup(self, backup: Copy, while_paused=lambda: None):
        recovery = self._erase_disks(backup, is_restore=True)
        recovery.detected_at = recovery.stopped_at
        self.run_command("backup", "restore", backup.path, self.cluster.directory)
        self._start_nodes()
        recovery.resolved_at = time.time()
        run_command(self.cluster.admin_credentials_path, "status", "--wait", 120)
        while_paused()
        self._confirm_recovery()
        self._wait_until_settled(recovery)

    def roll_back_disks(self, copy: Copy):
        print(time.strftime("%X"), "rollback to the disks", copy.node_indices)
        recovery = self._erase_disks(copy, is_restore=False)
        self.node_indices = list(copy.node_indices)
        for index in self.node_indices:
            destination = self.cluster.get_data_directory(index)
            shutil.rmtree(destination, ignore_errors=True)
            shutil.copytree(copy.path / str(index), destination, copy_function=copy_sparse_file)
            delete_reference_files(self.cluster.get_node_directory(index), destination)
        self._start_nodes()
        wait_until(lambda: self.operator.get_status().fork)
        # The first answer that proves the commit of the evidence may be a site's.
        answer_times = [
            failure.end_time
            for failure in self.record.failures
            if failure.end_time > recovery.stopped_at
            and isinstance(failure.error, HistoryForkError)
        ]
        recovery.detected_at = min([time.time(), *answer_times])
        self.run_command("teacher", "acknowledge-fork")
        recovery.resolved_at = time.time()
        self._wait_until_settled(recovery)

    def read_final_state(self):
        record = self.record
        versions = [manifest.version for manifest in self.operator.list_teachers(10_000)]
        with self.network.create_client() as client:
            record.final_teachers = [
                client.get_teacher(version, include_provisional=True).confirm_order()
                for version in versions
            ]
        for index in SITE_INDICES:
            with self.network.create_client(index) as client:
                for number in {u.receipt.round for u in record.uploads if u.site_index == index}:
                    record.final_receipts[index, number] = client.get_receipt(number)
        print(f"{len(record.uploads)} uploads, {len(record.reads)} reads, {len(versions)} versions")

    def _confirm_recovery(self):
        """Repeat each lost retraction that the sites present, which they may do at any time."""
        options = []
        while True:
            try:
                self.run_command("round", "resume", "--confirm-repeated", *options)
                return
            except AssertionError as error:
                lost_versions = {
                    version
                    for retracted_at, version in self.record.retractions
                    for recovery in self.record.recoveries
                    if recovery.may_lose(retracted_at)
                }
                if "--override retracted-uploads" in str(error) and not options:
                    # The checker requires the receipts of a kept round to count.
                    assert lost_versions, "no recovery has lost a retraction"
                    options = ["--override=retracted-uploads"]
                    continue
                if not (match := re.search(r"petrel teacher retract (\d+)", str(error))):
                    raise
                first_version = int(match[1])
                is_of_kept_round = f"uploads that version {first_version} may have" in str(error)
                assert first_version in lost_versions or (is_of_kept_round and lost_versions), (
                    f"no recovery has lost a retraction of version {first_version}"
                )
                self.retract_versions(first_version)

    def _read_newest_key_pair(self):
        return read_secrets(self.cluster.get_node_directory(self.node_indices[0])).pairs[-1]

    def _wait_for_membership(self):
        wait_until(lambda: not self.operator.get_membership().pending_steps)
        self.cluster.wait_until_ready(self.node_indices)
        report = self.operator.get_membership()
        assert [n.node_id for n in report.nodes if n.state == "active"] == self.node_indices
        assert report.fault_tolerance == (len(self.node_indices) - 1) // 2
        self.wait_for_rounds()

    def _begin_copy(self) -> Copy:
        now = time.time()
        return Copy(now, self.network.directory / f"copy-{now}", tuple(self.node_indices))

    def _erase_disks(self, copy: Copy, is_restore: bool) -> Recovery:
        self.record.restarts.append((time.time(), time.time() + 1))
        self._stop_nodes()
        self.record.recoveries.append(Recovery(is_restore, copy.time, copy.end_time, time.time()))
        for index in self.node_indices:
            shutil.rmtree(self.cluster.get_data_directory(index))
        return self.record.recoveries[-1]

    def _wait_until_settled(self, recovery: Recovery):
        self.wait_for_rounds()
        recovery.settled_at = time.time()

    def _stop_nodes(self):
        for index in self.node_indices:
            self.cluster.kill_node(index)

    def _start_nodes(self):
        for index in self.node_indices:
            self.cluster.start_node(index)
        self.cluster.wait_until_ready(self.node_indices)
