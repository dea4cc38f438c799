"""JSON documents about the nodes of a cluster."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from petrel.protocol.admin_messages import Request
from petrel.protocol.signing_keys import SigningKey

ENDPOINTS_HEADER = "Petrel-Endpoints-Version"
MAX_NODE_COUNT = 99

NodeState = Literal["joining", "promoting", "active", "draining", "drained", "demoting", "removed"]
NodeId = Annotated[int, Meta(ge=0, le=9999)]
Port = Annotated[int, Meta(ge=1, le=65535)]


class NewNode(Request, frozen=True):
    """`node_id` is the next unused ID. Sites use `endpoint`, and peers use `host`."""

    node_id: NodeId
    endpoint: Annotated[str, Meta(pattern=r"^https://[\w.:\[\]-]{1,270}$", max_length=278)]
    host: Annotated[str, Meta(pattern=r"^[\w.:-]{1,253}$")]
    public_port: Port
    peer_port: Port
    etcd_client_port: Port
    etcd_peer_port: Port


class NodeRemoval(Request, frozen=True):
    node_id: NodeId


class NodeDetails(NewNode, frozen=True, forbid_unknown_fields=False):
    state: NodeState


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
    """

    cluster_id: str
    version: int
    endpoints: list[str]
    retired_endpoints: list[str]
    round: int = 1
    signing_keys: list[SigningKey] = []
    signature: str = ""
