"""The etcd requests that supervision needs. Each is sent once and raises EtcdError."""

import asyncio
import ssl
from base64 import b64decode
from collections.abc import Iterable
from ipaddress import IPv4Address
from typing import NamedTuple, TypeVar

import msgspec

from petrel.etcd.checksums import is_damaged
from petrel.etcd.client import ABSENT_KEY, EtcdCaller, EtcdError, encode_key
from petrel.etcd.conditions import send_transactions
from petrel.etcd.node_table import NODE_LIST
from petrel.etcd.supervisor.absence_rules import Admission
from petrel.etcd.supervisor.peer_port import PeerPort
from petrel.etcd.supervisor.replacement_rules import Member, ReplacementRecord
from petrel.etcd.transaction import Snapshot, Transaction
from petrel.rpc.node_list import NodeList, NodeRegistry

RECORD_KEY = "/membership/replacement"
ADMISSION_KEY = "/membership/admissions/{}"

Record = TypeVar("Record")


class Barrier(NamedTuple):
    """`member_id` is that of the member that was asked."""

    member_id: int
    term: int
    cluster_id: int


class RaftPosition(NamedTuple):
    commit_index: int
    term: int
    cluster_id: int
    leader_id: int
    member_id: int


class EtcdAdmin:
    """A connection to the member of one node."""

    def __init__(
        self, registry: NodeRegistry, node_index: int, context: ssl.SSLContext, client: EtcdCaller
    ) -> None:
        self.peer_port = PeerPort(registry.node_list.addresses[node_index].etcd_peer_url, context)
        self._registry = registry
        self._client = client

    async def has_leader(self) -> bool:
        """Return whether the member follows a leader, without any traffic between members."""
        request = {"key": ABSENT_KEY, "serializable": True}
        try:
            await self._client.call("kv/range", request)
        except EtcdError:
            return False
        return True

    async def commit_barrier(self) -> Barrier:
        """Commit and apply a new log entry.

        Deleting an absent key stores nothing, and works even under etcd's NOSPACE alarm.
        """
        header = (await self._client.call("kv/deleterange", {"key": ABSENT_KEY}))["header"]
        return Barrier(*(int(header[name]) for name in ("member_id", "raft_term", "cluster_id")))

    async def get_position(self) -> RaftPosition:
        status = await self._client.call("maintenance/status", {})
        values = status["raftIndex"], status["raftTerm"], status["header"]["cluster_id"]
        member_ids = status.get("leader", 0), status["header"]["member_id"]
        return RaftPosition(*map(int, values + member_ids))

    async def get_commit_index(self) -> int:
        return (await self.get_position()).commit_index

    async def list_members(self) -> list[Member]:
        """The list is the member's local one: as recent as its last linearizable request."""
        response = await self._client.call("cluster/member/list", {})
        node_list = self._registry.node_list
        node_indices = {node_list.addresses[i].etcd_peer_url: i for i in node_list.present_nodes}
        return [
            Member(int(m["ID"]), node_indices.get(m["peerURLs"][0]), m.get("isLearner", False))
            for m in response["members"]
        ]

    async def read_record(self) -> tuple[ReplacementRecord, int]:
        """Return the replacement record and its revision."""
        return await self._read_key(RECORD_KEY, ReplacementRecord())

    async def read_node_list(self) -> tuple[NodeList, int]:
        """Return the node list and its revision."""
        return await self._read_key(NODE_LIST.prefix, self._registry.first_list)

    async def swap_record(
        self, revisions: tuple[int, int], record: ReplacementRecord, node_list: NodeList | None
    ) -> bool:
        """Write if the record and the node list still have `revisions`."""
        conditions = {RECORD_KEY: revisions[0], NODE_LIST.prefix: revisions[1]}
        transaction = Transaction(
            Snapshot(), conditions, writes={RECORD_KEY: msgspec.json.encode(record)}
        )
        if node_list is not None:
            transaction.put(NODE_LIST, "", node_list)
        (outcome,) = await send_transactions(self._client, [transaction])
        return outcome.is_committed

    async def read_admissions(self, node_indices: Iterable[int]) -> list[Admission]:
        """Return each node's latest admission, which is in timeline 0 if it has needed none."""
        reads = (self._read_key(ADMISSION_KEY.format(i), Admission(i, 0)) for i in node_indices)
        return [admission for admission, _ in await asyncio.gather(*reads)]

    async def commit_admission(self, admission: Admission) -> None:
        """Idempotent. A delayed request cannot replace a later admission."""
        key = ADMISSION_KEY.format(admission.node_index)
        stored, revision = await self._read_key(key, Admission(admission.node_index, 0))
        if stored >= admission:
            return
        value = msgspec.json.encode(admission)
        transaction = Transaction(Snapshot(), {key: revision}, writes={key: value})
        (outcome,) = await send_transactions(self._client, [transaction])
        if not outcome.is_committed:
            raise EtcdError(f"the record {key} has changed")

    async def remove_member(self, member_id: int) -> None:
        await self._client.call("cluster/member/remove", {"ID": str(member_id)})

    async def detach_member(self, member_id: int) -> None:
        # etcd requires a unique URL for a detached voter too. Nothing can listen on port 0.
        url = f"https://{IPv4Address('127.0.0.0') + member_id % 2**24}:0"
        await self._client.call("cluster/member/update", {"ID": str(member_id), "peerURLs": [url]})

    async def add_learner(self, node_index: int) -> tuple[int, int]:
        """Return the IDs of the cluster and of the new member."""
        url = self._registry.node_list.addresses[node_index].etcd_peer_url
        request = {"peerURLs": [url], "isLearner": True}
        response = await self._client.call("cluster/member/add", request)
        return int(response["header"]["cluster_id"]), int(response["member"]["ID"])

    async def promote_member(self, member_id: int) -> None:
        """etcd refuses until the learner has caught up."""
        await self._client.call("cluster/member/promote", {"ID": str(member_id)})

    async def transfer_leadership(self, node_index: int) -> None:
        """Make the voter of `node_index` the leader. etcd refuses unless this member leads."""
        for member in await self.list_members():
            if member.node_index == node_index and not member.is_learner:
                request = {"targetID": str(member.member_id)}
                await self._client.call("maintenance/transfer-leadership", request)

    async def _read_key(self, key: str, default: Record) -> tuple[Record, int]:
        response = await self._client.call("kv/range", {"key": encode_key(key)})
        for entry in response.get("kvs", []):
            if is_damaged(key, value := b64decode(entry["value"])):
                raise EtcdError(f"the record {key} fails its checksum")
            return msgspec.json.decode(value, type=type(default)), int(entry["mod_revision"])
        return default, 0
