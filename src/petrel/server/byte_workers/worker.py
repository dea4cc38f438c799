"""The composition root of one byte worker."""

import socket
from dataclasses import dataclass, field
from pathlib import Path
from typing import cast

from petrel.protocol.tcp_info import TcpInfo
from petrel.rpc.addresses import NodeAddress, PeerCertificates
from petrel.rpc.channel import Channel as PeerChannel
from petrel.rpc.client import PeerClient
from petrel.rpc.connection import start_connection
from petrel.rpc.tasks import spawn_task
from petrel.server.allocator import collect_cycles, trim_heap
from petrel.server.concurrency import run_on_cpu
from petrel.server.fragments.files import FragmentFiles, LossRecorder
from petrel.server.fragments.reader import FragmentReader
from petrel.server.fragments.slice_jobs import SliceFetch, fetch_slices
from petrel.server.http.frontend.downloads import BacklogReporter, Downloads
from petrel.server.http.frontend.messages import NodeRequests, ResumeRoutes
from petrel.server.http.frontend.server import Frontend
from petrel.server.http.frontend.upload_bodies import UploadReceiver
from petrel.server.listener.cpu_accounts import CpuScheduler
from petrel.server.listener.registry import ConnectionRegistry
from petrel.server.listener.tls import TlsIdentity
from petrel.server.logs import divide_record_limit
from petrel.server.methods.storage import (
    DECODE_FRAGMENTS,
    READ_FRAGMENTS,
    VERIFY_FRAGMENTS,
    WRITE_FRAGMENTS,
)
from petrel.server.processes.channel import Channel, Descriptor
from petrel.server.processes.remote import RemoteObject
from petrel.server.resources import ResourceBudget
from petrel.server.upload.messages import AttemptDecisions
from petrel.server.upload.pipeline import PipelineResources
from petrel.server.upload.writer import AttemptWriter
from petrel.storage.fragment_store import FragmentStore


@dataclass(frozen=True)
class WorkerConfig:
    node_index: int
    budget: ResourceBudget
    tls_identity: TlsIdentity
    peer_certificates: PeerCertificates
    fragment_store: FragmentStore
    temporary_directory: Path


@dataclass(frozen=True)
class NodeView:
    """All that a worker knows of the cluster. It affects limits and connections, not safety."""

    reachable_nodes: dict[int, NodeAddress] = field(default_factory=dict)
    round_number: int = 0
    own_site_count: int = 0
    """The worker's part of the enrolled sites."""
    free_response_bytes: int = 0
    unfit_peers: frozenset[int] = frozenset()
    """Reads ask them last."""
    omitted_holders: frozenset[int] = frozenset()
    """Uploads drop them as soon as they lag."""
    publication_bytes: int = 0
    """See `FragmentLog.publication_bytes`."""


@dataclass(frozen=True)
class NodeServices:
    """What a worker calls in its node."""

    requests: NodeRequests
    gateway: AttemptDecisions
    resume_router: ResumeRoutes
    fragments: LossRecorder
    download_balancer: BacklogReporter


class ByteWorker:
    """The node calls its methods, and those of `frontend`, `writer` and `files`."""

    def __init__(self, config: WorkerConfig, channel: Channel) -> None:
        divide_record_limit(config.budget.byte_worker_count)
        gateway = cast(AttemptDecisions, RemoteObject(channel, "gateway"))
        self._view = NodeView()
        self._peers = peers = PeerClient(config.node_index, config.peer_certificates)

        def suspend_holder(node_index: int) -> None:
            peers.suspend_node(node_index)
            spawn_task(gateway.suspend_holder(node_index))

        self.files = FragmentFiles(
            config.fragment_store, cast(LossRecorder, RemoteObject(channel, "fragments"))
        )
        peers.handlers.register_exchange(WRITE_FRAGMENTS, self.files.handle_write)
        peers.handlers.register_exchange(VERIFY_FRAGMENTS, self.files.handle_verify)
        peers.handlers.register_exchange(READ_FRAGMENTS, self.files.handle_read)
        self._reader = FragmentReader(peers, lambda: self._view.unfit_peers)
        peers.handlers.register_exchange(DECODE_FRAGMENTS, self._reader.handle_decode)
        resources = PipelineResources(
            peers, config.budget, config.temporary_directory, suspend_holder
        )
        self.writer = AttemptWriter(gateway, resources)
        self._scheduler = CpuScheduler(
            lambda: resources.waiting_count > 0, lambda: self._view.free_response_bytes
        )
        self.frontend = Frontend(
            cast(NodeRequests, RemoteObject(channel, "requests")),
            config.tls_identity.create_context(),
            ConnectionRegistry(self._scheduler, lambda: self._view.own_site_count),
            UploadReceiver(self.writer, cast(ResumeRoutes, RemoteObject(channel, "resume_router"))),
            Downloads(cast(BacklogReporter, RemoteObject(channel, "download_balancer"))),
        )

    async def set_view(self, view: NodeView) -> None:
        has_round_closed, self._view = view.round_number != self._view.round_number, view
        self._peers.set_reachable_nodes(view.reachable_nodes)
        self._peers.omitted_holders = view.omitted_holders
        self._peers.open_fragment_connections()
        self._scheduler.set_round(view.round_number)
        self.files.log.publication_bytes = view.publication_bytes
        if has_round_closed:
            await run_on_cpu(trim_heap)  # The publication needs the memory that uploads have used.

    async def serve_fragment_socket(self, descriptor: Descriptor, channel: PeerChannel) -> None:
        """Take over a peer's connection, whose handshake the node has completed."""
        peer_socket = socket.socket(fileno=descriptor.detach())
        await start_connection(peer_socket, channel, self._peers.handlers.dispatch_request)

    async def fetch_slices(self, fetch: SliceFetch) -> None:
        await fetch_slices(self._reader, fetch)

    async def read_fragment_tcp_info(self, node_index: int) -> TcpInfo:
        return self._peers.read_fragment_tcp_info(node_index)

    async def release_memory(self) -> None:
        collect_cycles()
        await run_on_cpu(trim_heap)
