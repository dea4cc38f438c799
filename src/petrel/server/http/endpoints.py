"""The signed list of endpoints, through which clients follow a change of the nodes."""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from datetime import datetime
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from msgspec.structs import replace

from petrel.etcd.node_table import NODE_LIST
from petrel.etcd.store import MetadataStore
from petrel.files.atomic_writes import replace_private_file
from petrel.metadata import records
from petrel.metadata.recovery.forks import record_lost_endpoints
from petrel.metadata.recovery.high_water_marks import get_last_lost_round
from petrel.protocol.errors import (
    ApiError,
    ErrorCode,
    InvalidInputError,
    UnavailableError,
    VerificationError,
)
from petrel.protocol.operator.nodes import ENDPOINTS_HEADER, REGION_COUNT_HEADER, EndpointList
from petrel.protocol.recovery.forks import Fork
from petrel.protocol.signatures import decode_signed
from petrel.protocol.signing_keys import SigningKey
from petrel.protocol.tasks import split_task_route
from petrel.rpc.node_list import NodeList, NodeRegistry
from petrel.server.cluster_keys import ClusterKeys
from petrel.server.concurrency import run_with_fsync
from petrel.server.http.access import ALL_ROLES, PUBLIC, Caller
from petrel.server.http.admission import TOKEN_SHA256
from petrel.server.http.routes import route
from petrel.storage.disk import translate_disk_errors

FORK_PATHS = (
    "/v1/endpoints",
    "/v1/signing-keys",
    "/v1/teachers/seen",
    "/v1/admin/status",
    "/v1/admin/fork",
    "/v1/admin/keys",
    "/v1/admin/tasks",
    "/v1/admin/revoked-tokens",
)
"""A stale node serves these too: after a rollback of all disks, they report and resolve it."""
OPERATOR_PATHS = ("/v1/admin/", "/v1/operator-recovery/")
MAX_VERSION_DIGITS = 18


def create_endpoint_list(cluster_id: str, node_list: NodeList, base_version: int) -> EndpointList:
    """A node is listed from `active` on and retired from `drained` on, and never goes back.

    Only a restore or an acknowledged fork takes that back, and each raises `base_version`.
    """
    listed_nodes = node_list.select_nodes("active", "draining")
    retired_nodes = node_list.select_nodes("drained", "demoting", "removed")
    endpoints, retired_endpoints = (
        list(dict.fromkeys(node_list.addresses[index].endpoint for index in sorted(indices)))
        for indices in (listed_nodes, retired_nodes)
    )
    regions: dict[str, list[str]] = {}
    for address in (node_list.addresses[index] for index in sorted(listed_nodes)):
        if address.region and address.endpoint not in regions.setdefault(address.region, []):
            regions[address.region].append(address.endpoint)
    return EndpointList(
        cluster_id,
        base_version + len(listed_nodes) + 2 * len(retired_nodes),
        endpoints,
        [endpoint for endpoint in retired_endpoints if endpoint not in endpoints],
        regions=regions or msgspec.UNSET,
    )


class _ListInputs(msgspec.Struct, frozen=True, omit_defaults=True):
    """What the signed list takes from etcd, besides the node list."""

    signing_keys: list[SigningKey] = []
    base_version: int = 0
    version: int = 0
    """Releases up to 0.5.0 stored a whole EndpointList, whose base version is unknown."""


class EndpointHandlers:
    def __init__(
        self,
        cluster_id: str,
        node_index: int,
        registry: NodeRegistry,
        store: MetadataStore,
        keys: ClusterKeys,
        fetch_fork_time: Callable[[], Awaitable[datetime]],
        data_path: Path,
    ) -> None:
        self._cluster_id = cluster_id
        self._node_index = node_index
        self._registry = registry
        self._store = store
        self._keys = keys
        self._fetch_fork_time = fetch_fork_time
        self._cached: tuple[NodeList, int, EndpointList] | None = None
        self._stored_path = data_path / "etcd" / "endpoints.json"
        self._stored_inputs = _ListInputs()
        with suppress(OSError, ValueError):
            content = self._stored_path.read_bytes()
            self._stored_inputs = msgspec.json.decode(content, type=_ListInputs)

    async def store_inputs(self) -> None:
        """A removed node starts no etcd, so after a restart it has only these and the node list."""
        if (inputs := self._get_inputs()) != self._stored_inputs:
            self._keys.require_current_keys()
            content = msgspec.json.encode(inputs)
            with translate_disk_errors():
                await run_with_fsync(replace_private_file, self._stored_path, content)
            self._stored_inputs = inputs

    @route("GET", "/v1/endpoints", PUBLIC)
    async def get_endpoints(self) -> EndpointList:
        """The newest endpoints that this node knows. Even a removed node answers."""
        # Its uncommitted list is ahead of the cluster's, so it would pass as proof of a fork.
        if not self._registry.node_list.version:
            raise UnavailableError("this added node has not received the node list yet")
        keys = self._get_inputs().signing_keys
        round_number = max([1, *(key.first_round for key in keys)])
        document = replace(self._get_list(), round=round_number, signing_keys=keys)
        if self._needs_stored_inputs():
            return self._keys.sign_stored_list(document)
        return self._keys.sign_document(document)

    @route("POST", "/v1/endpoints/seen", ALL_ROLES)
    async def check_seen_endpoints(self, caller: Caller, body: EndpointList) -> EndpointList:
        """Present the newest list of endpoints seen.

        If the cluster signed it and lacks that change of its nodes, the answer is `history_forked`,
        and it refuses every site.
        """
        snapshot = await self._store.read_snapshot()
        states = self._keys.classify_public_keys()
        signers = [key for key, state in states.items() if state != "retired"]
        try:
            decode_signed(msgspec.json.encode(body), EndpointList, signers)
        except VerificationError:
            raise ApiError(ErrorCode.INVALID_SIGNATURE, "no current key signed the list") from None
        # The registry can lag behind etcd, and etcd has no list before the first change.
        node_list = snapshot.get(NODE_LIST) or self._registry.node_list
        change_count = create_endpoint_list(self._cluster_id, node_list, 0).version
        fork = Fork(
            None, caller.name, await self._fetch_fork_time(), endpoints_version=body.version
        )
        if await self._store.run_transaction(record_lost_endpoints, fork, change_count):
            raise ApiError(ErrorCode.HISTORY_FORKED, fork.describe_evidence())
        return body

    async def announce_version(self, _: web.Request, response: web.StreamResponse) -> None:
        """Add the list's version to every response, once the nodes have changed."""
        if self._registry.node_list.version > 1 or get_last_lost_round(self._store.snapshot):
            response.headers[ENDPOINTS_HEADER] = str(self._get_list().version)

    async def announce_regions(self, request: web.Request, response: web.StreamResponse) -> None:
        """Tell a polling client that the list has regions, to which it can spread its polls."""
        is_poll = request.path.endswith("/teachers/latest")
        if is_poll and (region_count := len(self._get_list().regions or ())) > 1:
            response.headers[REGION_COUNT_HEADER] = str(region_count)

    @web.middleware
    async def refuse_if_stale(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """Refuse a client that knows a change of the nodes of which this node knows nothing.

        Once one client has proven such a change, refuse every site.
        """
        _, path = split_task_route(request.path)
        if not path.startswith("/v1/") or path.startswith(FORK_PATHS):
            return await handler(request)
        text = request.headers.get(ENDPOINTS_HEADER) or "0"
        if not (text.isascii() and text.isdecimal() and len(text) <= MAX_VERSION_DIGITS):
            raise InvalidInputError(f"{ENDPOINTS_HEADER} is {text[:40]!r}; expected an integer")
        seen_version, snapshot = int(text), self._store.snapshot
        if (fork := snapshot.get(records.FORK)) and not self._is_from_operator(request):
            seen_version = max(seen_version, fork.endpoints_version)
        if seen_version > (version := self._get_list().version):
            # A node without records knows of no restore yet. It must refuse all the same,
            # because the handler would wait for them, and they may be those of a branch.
            if snapshot.get(records.CLUSTER) is None:
                raise UnavailableError("this node has not joined the metadata quorum")
            raise ApiError(
                ErrorCode.STALE_NODE,
                f"a client has seen {ENDPOINTS_HEADER} {seen_version}, but this node has version "
                f"{version}, so its disk may be from before a change of the nodes. If no other "
                "node answers, tell the operator",
            )
        return await handler(request)

    def _is_from_operator(self, request: web.Request) -> bool:
        """Operators' commands also read the sites' routes, such as that of the current round."""
        principal = self._store.snapshot.get(records.TOKENS, request.get(TOKEN_SHA256) or "")
        return split_task_route(request.path)[1].startswith(OPERATOR_PATHS) or (
            principal is not None and principal.role != "site"
        )

    def _needs_stored_inputs(self) -> bool:
        is_removed = self._registry.node_list.states[self._node_index] == "removed"
        return is_removed and self._store.snapshot.get(records.CLUSTER) is None

    def _get_inputs(self) -> _ListInputs:
        if self._needs_stored_inputs():
            return self._stored_inputs
        snapshot = self._store.snapshot
        keys = [generation.signing_key for generation in snapshot.get(records.KEYS) or []]
        return _ListInputs(keys[1:], get_last_lost_round(snapshot))

    def _get_list(self) -> EndpointList:
        node_list, inputs = self._registry.node_list, self._get_inputs()
        base = inputs.base_version
        if self._cached is None or self._cached[0] is not node_list or self._cached[1] != base:
            self._cached = node_list, base, create_endpoint_list(self._cluster_id, node_list, base)
        if inputs.version > self._cached[2].version:
            return replace(self._cached[2], version=inputs.version)
        return self._cached[2]
