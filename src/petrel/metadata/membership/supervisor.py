"""The loop that starts and restarts the node's etcd member."""

import asyncio
import fcntl
import secrets
import ssl
from collections.abc import Awaitable, Callable
from pathlib import Path

import msgspec

from petrel.metadata.addresses import NodeAddress, PeerCertificates
from petrel.metadata.etcd_client import EtcdClient, EtcdError, encode_key
from petrel.metadata.membership.etcd_binary import find_etcd_binary
from petrel.metadata.membership.etcd_process import EtcdOptions, EtcdProcess
from petrel.protocol.errors import UnavailableError

POLL_INTERVAL_SECONDS = 0.1


class Report(msgspec.Struct):
    nonce: str
    can_bootstrap: bool
    bootstrap_nonces: list[str]
    has_quorum: bool


class MemberSupervisor:
    """Runs the local etcd member, and starts it only when that cannot erase a commit."""

    def __init__(
        self,
        cluster_id: str,
        node_index: int,
        nodes: list[NodeAddress],
        bind_host: str,
        certificates: PeerCertificates,
        data_directory: Path,
        bootstrap_token_path: Path,
        etcd_binary: str | None,
        ask_peer: Callable[[int, bytes], Awaitable[bytes]],
    ) -> None:
        self.is_serving = False
        self._cluster_id = cluster_id
        self._options = EtcdOptions(node_index, nodes, bind_host, certificates)
        self._directory = data_directory / "etcd"
        self._token_path = bootstrap_token_path
        self._etcd_binary = etcd_binary
        self._ask_peer = ask_peer
        self._nonce = secrets.token_hex(8)
        self._bootstrap_nonces: list[str] = []
        self._status = "The etcd member is starting."

    def get_status(self) -> str:
        """Return one sentence: the state of the member, or the reason for its wait."""
        return self._status

    def declare_lost(self, node_indices: list[int]) -> None:
        raise UnavailableError("this node is not waiting for a recovery")

    async def handle_message(self, message: bytes) -> bytes:
        has_quorum = False
        if message == b"barrier" and self.is_serving:
            try:
                await self._client.call("kv/put", {"key": encode_key("/membership/barrier")})
                has_quorum = True
            except EtcdError:
                pass
        can_bootstrap = self._token_path.exists() and not (self._directory / "member").exists()
        return msgspec.json.encode(
            Report(self._nonce, can_bootstrap, self._bootstrap_nonces, has_quorum)
        )

    async def run(self) -> None:
        """Supervise the member until cancelled, and stop it then."""
        binary = await asyncio.to_thread(find_etcd_binary, self._etcd_binary)
        options = self._options
        node_indices = list(range(len(options.nodes)))
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._client = EtcdClient(
            options.nodes[options.node_index].etcd_client_url,
            options.certificates.create_context(ssl.Purpose.SERVER_AUTH),
        )
        try:
            with (self._directory / "lock").open("w") as lock_file:
                await asyncio.to_thread(fcntl.flock, lock_file, fcntl.LOCK_EX)
                while True:
                    while not await self._may_start():
                        await asyncio.sleep(POLL_INTERVAL_SECONDS)
                    arguments = options.format_arguments(
                        self._directory, self._cluster_id, node_indices, True
                    )
                    process = await EtcdProcess.start(binary, arguments, lock_file.fileno())
                    try:
                        await self._monitor_process(process)
                    finally:
                        self.is_serving = False
                        await process.kill()
                    self._nonce = secrets.token_hex(8)
        finally:
            await self._client.close()

    async def _monitor_process(self, process: EtcdProcess) -> None:
        self._status = "The etcd member is waiting for a quorum."
        while not process.has_exited:
            if not self.is_serving:
                try:
                    await self._client.get_revision()
                    self.is_serving = True
                    self._status = "The etcd member is serving."
                except EtcdError:
                    pass
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _fetch_report(self, node_index: int, message: bytes) -> Report | None:
        try:
            if node_index == self._options.node_index:
                reply = await self.handle_message(message)
            else:
                reply = await self._ask_peer(node_index, message)
        except UnavailableError:
            return None
        return msgspec.json.decode(reply, type=Report)

    async def _may_start(self) -> bool:
        has_log = (self._directory / "member").exists()
        message = b"barrier" if has_log else b"report"
        node_count = len(self._options.nodes)
        replies = await asyncio.gather(*(self._fetch_report(i, message) for i in range(node_count)))
        reports = [report for report in replies if report is not None]
        self._status = f"The etcd member waits: {len(reports)} of {node_count} nodes answer."
        if has_log:
            return len(reports) == node_count or any(report.has_quorum for report in reports)
        if len(reports) == node_count and all(report.can_bootstrap for report in reports):
            self._bootstrap_nonces = [report.nonce for report in reports]
        elif not any(self._nonce in report.bootstrap_nonces for report in reports):
            return False
        self._token_path.unlink(missing_ok=True)
        return True
