"""JSON documents about the nodes of a cluster."""

from datetime import datetime
from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType

from petrel.protocol.operator.fields import Request
from petrel.protocol.signing_keys import SigningKey

ENDPOINTS_HEADER = "Petrel-Endpoints-Version"
REGION_COUNT_HEADER = "Petrel-Region-Count"
"""In the answers to a poll for the latest teacher, if the endpoint list has several regions."""
MAX_NODE_COUNT = 99
REGION_PATTERN = r"[A-Za-z0-9][A-Za-z0-9._-]{0,62}"

NodeState = Literal["joining", "promoting", "active", "draining", "drained", "demoting", "removed"]
NodeId = Annotated[int, Meta(ge=0, le=9999)]
Port = Annotated[int, Meta(ge=1, le=65535)]
Region = Annotated[str, Meta(pattern=rf"^({REGION_PATTERN})?$(?!\n)")]


class NewNode(Request, frozen=True):
    """`node_id` is the next unused ID. Sites use `endpoint`, and peers use `host`."""

    node_id: NodeId
    endpoint: Annotated[str, Meta(pattern=r"^https://[\w.:\[\]-]{1,270}$", max_length=278)]
    host: Annotated[str, Meta(pattern=r"^[\w.:-]{1,253}$")]
    public_port: Port
    peer_port: Port
    etcd_client_port: Port
    etcd_peer_port: Port
    region: Region = ""


class RegionChange(Request, frozen=True):
    """An empty `region` removes the nodes from theirs."""

    node_ids: Annotated[list[NodeId], Meta(min_length=1, max_length=MAX_NODE_COUNT)]
    region: Region


class NodeRemoval(Request, frozen=True):
    node_id: NodeId


class RestartRequest(Request, frozen=True):
    """Copy `server_time` and each node's `started_at` from the status, and repeat them unchanged.

    Once all nodes have other start times, the request has no effect.
    """

    requested_at: Annotated[datetime, Meta(tz=True)]
    start_times: Annotated[list[datetime], Meta(min_length=1, max_length=MAX_NODE_COUNT)]
    is_immediate: bool = False


class RestartReport(Struct, frozen=True):
    """With `activity`, which says what a restart waits for, the request must be repeated."""

    release: str
    activity: str | None


class NodeDetails(NewNode, frozen=True, forbid_unknown_fields=False, kw_only=True):
    state: NodeState


class RegionReport(Struct, frozen=True):
    """`survives_loss`: the cluster tolerates the failure of all its `nodes` now."""

    name: str
    nodes: list[int]
    survives_loss: bool


class MembershipReport(Struct, frozen=True):
    """`nodes` has every node that was ever added, by ID.

    Any `fault_tolerance` nodes may fail now. `pending_steps` say what the changes wait for.
    """

    version: int
    nodes: list[NodeDetails]
    fault_tolerance: int
    pending_steps: list[str]


class EndpointList(Struct, frozen=True):
    """`version` increases with every change. `retired_endpoints` are those of removed nodes.

    The signing key is the newest, which is that of `round`. A removed node serves only this
    document, so it includes the `signing_keys` that succeed those of a credentials file.

    `regions` has the endpoints of each region. It can change without `version`.
    """

    cluster_id: str
    version: int
    endpoints: list[str]
    retired_endpoints: list[str]
    round: int = 1
    signing_keys: list[SigningKey] = []
    signature: str = ""
    regions: dict[str, list[str]] | UnsetType = UNSET
    """Omitted without regions, so that a list that a site has stored keeps its signature."""
