"""Supervisors in one process, each with a real etcd member, and faults to inject."""

import asyncio
import contextlib
import shutil
import ssl
import time
from base64 import b64encode

import msgspec
import psutil

from petrel.etcd.client import EtcdClient, EtcdError, encode_key
from petrel.etcd.supervisor import MemberSupervisor, wal
from petrel.etcd.supervisor.etcd_admin import EtcdAdmin
from petrel.etcd.supervisor.replacement_rules import ReplacementRecord
from petrel.etcd.supervisor.states import MemberState
from petrel.files.atomic_writes import TEMPORARY_SUFFIX
from petrel.protocol.errors import UnavailableError
from petrel.provisioning.certificates import Authority
from petrel.provisioning.node_addresses import plan_addresses
from petrel.rpc.addresses import PeerCertificates
from petrel.rpc.node_list import NodeRegistry, create_node_list
from petrel.simulation.local_cluster import reserve_ports

RECEIPT_PREFIX = "/receipts/"
PEER_TIMEOUT_SECONDS = 2
TIMEOUT_SECONDS = 180
SILENT_STATES = MemberState.LOCATING_BINARY, MemberState.WAITING_FOR_LOCK


def create_peer_certificates(directory):
    authority = Authority.create("test")
    key = authority.issue_certificate("node", ["localhost"], 1, is_client=True)
    paths = [directory / name for name in ("ca.crt", "peer.crt", "peer.key")]
    contents = (authority.certified_key.certificate, key.certificate, key.private_key)
    for path, content in zip(paths, contents, strict=True):
        path.write_bytes(content)
    return PeerCertificates(*paths)


def create_registry(addresses, directory):
    return NodeRegistry(create_node_list(addresses), directory / "nodes.json")


class MemberCluster:
    """`receipts` holds every write that etcd acknowledged."""

    def __init__(self, path, node_count):
        self.path = path
        self.indices = range(node_count)
        base_port, self._reservation = reserve_ports(node_count)
        self.nodes = plan_addresses(["localhost"] * node_count, base_port)
        self.certificates = create_peer_certificates(path)
        self._context = self.certificates.create_context(ssl.Purpose.SERVER_AUTH)
        self.clients = [EtcdClient(node.etcd_client_url, self._context) for node in self.nodes]
        self.supervisors = {}
        self.registries = {}
        self.receipts = {}
        self.unreachable_indices = set()
        """These nodes can call the others, but cannot be called."""
        self._tasks = {}
        self._paused_indices = set()
        self._write_count = 0
        for index in self.indices:
            self.get_token_path(index).parent.mkdir()
            self.get_token_path(index).touch()

    async def __aenter__(self):
        try:
            self.start(*self.indices)
            await self.wait_until_serving()
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *exception):
        try:
            await self.kill(*self.supervisors)
        finally:
            for client in self.clients:
                await client.close()
            self._reservation.close()
            shutil.rmtree(self.path)

    def get_token_path(self, index):
        return self.path / f"node-{index}" / "token"

    def get_etcd_path(self, index):
        return self.path / f"data-{index}" / "etcd"

    def create_registry(self, index):
        return create_registry(self.nodes, self.get_etcd_path(index))

    def find_etcd_process(self, index):
        argument = f"--data-dir={self.get_etcd_path(index)}"
        for process in psutil.Process().children():
            with contextlib.suppress(psutil.Error):
                if argument in process.cmdline():
                    return process
        return None

    def start(self, *indices):
        for index in indices:
            self.registries[index] = self.create_registry(index)
            self.supervisors[index] = MemberSupervisor(
                "test",
                index,
                self.registries[index],
                "127.0.0.1",
                self.certificates,
                self.get_etcd_path(index).parent,
                self.get_token_path(index),
                None,
                lambda *arguments, source=index: self._call_peer(source, *arguments),
            )
            self._tasks[index] = asyncio.create_task(self.supervisors[index].run())

    async def kill(self, *indices):
        """Kill etcd before its supervisor can stop it in an orderly way."""
        for index in indices:
            del self.supervisors[index]
            self._paused_indices.discard(index)
            self.signal_etcd(index, psutil.Process.kill)
            self._tasks[index].cancel()
        for index in indices:
            with contextlib.suppress(asyncio.CancelledError):
                await self._tasks.pop(index)

    def signal_etcd(self, index, send_signal):
        if process := self.find_etcd_process(index):
            with contextlib.suppress(psutil.NoSuchProcess):
                send_signal(process)

    def pause(self, *indices):
        self._paused_indices.update(indices)
        for index in indices:
            self.signal_etcd(index, psutil.Process.suspend)

    def resume(self, *indices):
        self._paused_indices.difference_update(indices)
        for index in indices:
            self.signal_etcd(index, psutil.Process.resume)

    def erase_disk(self, *indices):
        for index in indices:
            shutil.rmtree(self.get_etcd_path(index), ignore_errors=True)

    def back_up_disk(self, index):
        """Copy the disk of a stopped or paused node, whose supervisor may still rename a file."""
        backup_path = self.path / f"backup-{index}"
        shutil.rmtree(backup_path, ignore_errors=True)
        ignore = shutil.ignore_patterns(f"*{TEMPORARY_SUFFIX}")
        shutil.copytree(
            self.get_etcd_path(index), backup_path, ignore=ignore, copy_function=copy_sparse_file
        )

    def restore_disk(self, index):
        self.erase_disk(index)
        backup_path = self.path / f"backup-{index}"
        shutil.copytree(backup_path, self.get_etcd_path(index), copy_function=copy_sparse_file)

    async def wait_until(self, condition):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not condition():
            for task in self._tasks.values():
                if task.done():
                    task.result()
            statuses = {
                index: node.get_status().format_message()
                for index, node in self.supervisors.items()
            }
            assert time.monotonic() < deadline, statuses
            await asyncio.sleep(0.02)

    async def wait_until_serving(self, *indices):
        indices = indices or list(self.supervisors)
        await self.wait_until(lambda: all(self.supervisors[i].is_serving for i in indices))

    async def wait_for_status(self, index, text):
        """Also wait until every started node answers, since `text` can match before that."""
        await self.wait_until(
            lambda: all(
                s.get_status().state not in SILENT_STATES for s in self.supervisors.values()
            )
        )
        await self.wait_until(lambda: text in self.supervisors[index].get_status().format_message())

    async def try_write_receipt(self, index, size=0, **options):
        self._write_count += 1
        key = f"{RECEIPT_PREFIX}{self._write_count}"
        value = f"value of {key};".encode().ljust(size, b"x")
        request = {"key": encode_key(key), "value": b64encode(value).decode()}
        await self.clients[index].call("kv/put", request, **options)
        self.receipts[key] = value

    async def write_receipts(self, index, count=20, size=0):
        for _ in range(count):
            await retry_request(lambda: self.try_write_receipt(index, size))

    async def leave_receipts_on_first_of_three_nodes(self):
        """End with all nodes stopped: node 1 has an old disk, and node 2 missed the writes."""
        await self.kill(2)
        self.pause(1)
        self.back_up_disk(1)
        self.resume(1)
        await self.write_receipts(0)
        await self.kill(0, 1)
        self.restore_disk(1)
        delete_reference_files(self.get_token_path(1).parent, self.get_etcd_path(1).parent)

    async def try_check_receipts(self, index):
        expected_receipts = dict(self.receipts)
        client = self.clients[index]
        changes = await client.read_prefix(RECEIPT_PREFIX, await client.get_revision())
        stored_receipts = {change.key: change.value for change in changes}
        assert not expected_receipts.items() - stored_receipts.items(), f"lost on node {index}"

    async def check_receipts(self):
        """Wait until every started node serves, and check that each has every receipt."""
        for index in self.supervisors:

            async def check_node(index=index):
                await self.wait_until_serving(index)
                await self.try_check_receipts(index)

            await retry_request(check_node)

    @contextlib.asynccontextmanager
    async def open_admin(self, index):
        admin = EtcdAdmin(self.create_registry(index), index, self._context, self.clients[index])
        try:
            yield admin
        finally:
            await admin.peer_port.close()

    async def list_members(self, index):
        async with self.open_admin(index) as admin:
            await retry_request(admin.commit_barrier)
            return await retry_request(admin.list_members)

    async def get_voter_ids(self, index):
        members = await self.list_members(index)
        return {member.node_index: member.member_id for member in members if not member.is_learner}

    async def _call_peer(self, source, target, method, request):
        if target not in self.supervisors or target in self.unreachable_indices:
            raise UnavailableError(f"node {target} is down")
        try:
            async with asyncio.timeout(PEER_TIMEOUT_SECONDS):
                if self._paused_indices & {source, target}:
                    await asyncio.Event().wait()
                handler = self.supervisors[target].handlers[method]
                reply = await handler(transmit(request, method.request_type))
                return transmit(reply, method.reply_type)
        except TimeoutError:
            raise UnavailableError(f"node {target} did not answer") from None


class GrowingCluster(MemberCluster):
    """Node 0 founds the cluster alone."""

    def __init__(self, path):
        super().__init__(path, 2)
        self.indices = range(1)
        self.get_token_path(1).unlink()

    def create_registry(self, index):
        return create_registry(self.nodes[:1], self.get_etcd_path(index))

    async def start_with_list_of(self, index, source_index):
        """Real nodes pass their lists on through the peer port."""
        await self.create_registry(index).adopt_list(self.registries[source_index].node_list)
        self.start(index)

    async def add_second_node(self):
        node_list = self.registries[0].node_list.add_node(self.nodes[1])
        async with self.open_admin(0) as admin:
            assert await admin.swap_record((0, 0), ReplacementRecord(), node_list)
        await self.registries[0].adopt_list(node_list)
        await self.start_with_list_of(1, 0)
        await self.wait_until_serving(1)
        await self.registries[0].adopt_list(self.registries[1].node_list)

    def count_copied_bytes(self):
        paths = wal.list_segments(self.get_etcd_path(0) / "member" / "wal")
        return sum(len(path.read_bytes()[: 2**22].rstrip(b"\0")) for path in paths)


def transmit(message, message_type):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=message_type)


def delete_reference_files(node_path, data_path):
    """Make a copy as undetectable for its node as a snapshot of the whole machine is."""
    names = "data-stamp", "revoked-token-hashes", "reference-manifest.json"
    for path in (*(node_path / name for name in names), data_path / "etcd" / "stamp"):
        path.unlink(missing_ok=True)


def copy_sparse_file(source, destination):
    with open(source, "rb") as reader, open(destination, "wb") as writer:  # noqa: PTH123
        zeros = bytes(2**20)
        while block := reader.read(len(zeros)):
            if block == zeros:
                writer.seek(len(block), 1)
            else:
                writer.write(block)
        writer.truncate()


async def retry_request(send_request):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            return await send_request()
        except EtcdError:
            if time.monotonic() > deadline:
                raise
            await asyncio.sleep(0.05)
