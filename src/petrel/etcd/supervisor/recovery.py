"""Sending the requests of a first start or a recovery, which `recovery_rules.py` decides."""

import asyncio
import secrets
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import replace

import structlog

from petrel.etcd.client import EtcdError
from petrel.etcd.supervisor import messages
from petrel.etcd.supervisor.absence_rules import find_dead_nodes
from petrel.etcd.supervisor.branches import BLANK_LOG
from petrel.etcd.supervisor.etcd_admin import EtcdAdmin
from petrel.etcd.supervisor.local_member import LocalMember
from petrel.etcd.supervisor.messages import (
    JoinRecovery,
    RecoveryReport,
    StartMember,
    SupervisorPeers,
)
from petrel.etcd.supervisor.outage_rules import Recover
from petrel.etcd.supervisor.recovery_rules import RecoveryDecision, decide_recovery
from petrel.etcd.supervisor.start_rules import get_quorum_size, rank_logs
from petrel.rpc.methods import Method, Reply, Request
from petrel.rpc.node_list import NodeList

FIRST_MEMBER_POLL_COUNT = 100
REPLAY_POLL_COUNT = 20
REPLAY_POLL_SECONDS = 0.5
STRAGGLER_TIMEOUT_SECONDS = 2.0
"""How long a step waits for the other nodes, once those that suffice have answered."""

logger = structlog.get_logger()


class RecoveryCoordinator:
    """Any node with a stopped member may coordinate, also beside another."""

    def __init__(
        self, member: LocalMember, peers: SupervisorPeers, get_admin: Callable[[int], EtcdAdmin]
    ) -> None:
        self._member = member
        self._peers = peers
        self._get_admin = get_admin

    async def run_recovery(self, node_list: NodeList, action: Recover) -> None:
        self._member.is_coordinating = True
        try:
            while node_indices := await self._run_attempt(node_list, action):
                action = replace(action, node_indices=node_indices)
        finally:
            self._member.is_coordinating = False

    async def _run_attempt(self, node_list: NodeList, action: Recover) -> list[int] | None:
        """Return the nodes of another attempt, if those confirmed and can recover alone."""
        peers, request = self._peers, JoinRecovery(secrets.token_hex(16), action.exclusion)
        # A slow coordinator reads its own log while the other members still serve.
        if action.exclusion and not await peers.send_request(
            peers.node_index, messages.JOIN_RECOVERY, request
        ):
            return None

        def has_witness_quorum(reports: Mapping[int, RecoveryReport]) -> bool:
            witness_reports = (report.dead_nodes for report in reports.values())
            return bool(find_dead_nodes(len(node_list.voters), witness_reports))

        reports = await self._send_requests(
            messages.JOIN_RECOVERY, dict.fromkeys(action.node_indices, request), has_witness_quorum
        )
        if len(reports) < len(action.node_indices) and not has_witness_quorum(reports):
            return None
        decision = decide_recovery(request.recovery_id, node_list, reports, action.lost_nodes)
        if not isinstance(decision, RecoveryDecision):
            self._member.refusal = decision or self._member.refusal
            return None

        def can_recover_alone(replies: Mapping[int, bool]) -> bool:
            return has_witness_quorum({i: reports[i] for i in replies if replies[i]})

        confirmations = await self._send_requests(
            messages.CONFIRM_RECOVERY,
            dict.fromkeys(reports, decision.confirmation),
            can_recover_alone,
        )
        confirmed_nodes = [index for index in reports if confirmations.get(index)]
        if len(confirmed_nodes) < len(reports):
            return confirmed_nodes if can_recover_alone(confirmations) else None
        await self._start_planned_members(node_list, reports, decision)
        return None

    async def _send_requests(
        self,
        method: Method[Request, Reply],
        requests: Mapping[int, Request],
        is_sufficient: Callable[[Mapping[int, Reply]], bool],
    ) -> dict[int, Reply]:
        """Return the replies. Once they are sufficient, wait only briefly for the others."""
        replies: dict[int, Reply] = {}

        async def send_request(index: int) -> None:
            reply = await self._peers.send_request(index, method, requests[index])
            if reply is not None:
                replies[index] = reply
                if timeout.when() is None and is_sufficient(replies):
                    now = asyncio.get_running_loop().time()
                    timeout.reschedule(now + STRAGGLER_TIMEOUT_SECONDS)

        with suppress(TimeoutError):
            async with asyncio.timeout(None) as timeout:
                await asyncio.gather(*map(send_request, requests))
        return replies

    async def _start_planned_members(
        self, node_list: NodeList, reports: dict[int, RecoveryReport], decision: RecoveryDecision
    ) -> None:
        requests = decision.starts
        logger.info(
            "etcd recovery",
            logs=[(index, reports[index].log) for index in sorted(reports)],
            starting_nodes=list(requests),
            omitted_nodes=sorted(node_list.voters - reports.keys()),
        )
        if decision.is_first_start:
            await self._start_first_member(node_list, requests)
        blank_requests = {i: r for i, r in requests.items() if r.log == BLANK_LOG}
        await self._start_members({i: r for i, r in requests.items() if i not in blank_requests})
        if blank_requests:
            ranking = rank_logs({index: request.log for index, request in requests.items()})
            voter_ids = await self._read_voter_ids(ranking[0])
            for index, start in blank_requests.items():
                start.member_id = voter_ids.get(node_list.addresses[index].etcd_peer_url)
            await self._start_members(blank_requests)

    async def _start_members(self, requests: dict[int, StartMember]) -> None:
        quorum_size = get_quorum_size(self._peers.node_count)
        await self._send_requests(
            messages.START_MEMBER, requests, lambda replies: sum(replies.values()) >= quorum_size
        )

    async def _start_first_member(
        self, node_list: NodeList, requests: dict[int, StartMember]
    ) -> None:
        """Start the founder with the first URL, remove its request, and wait for its peer port.

        A founding member asks its peers, in URL order, until one answers, and loses a second on
        each that is also starting. With 27 nodes that would take 27 seconds.
        """
        index = min(requests, key=lambda i: node_list.addresses[i].etcd_peer_url)
        await self._start_members({index: requests.pop(index)})
        for _ in range(FIRST_MEMBER_POLL_COUNT):
            with suppress(EtcdError):
                await self._get_admin(index).peer_port.read_version()
                return
            await asyncio.sleep(0.02)

    async def _read_voter_ids(self, node_index: int) -> dict[str, int]:
        """Wait until the started member has replayed its log. A wrong ID costs another recovery."""
        previous_ids: dict[str, int] = {}
        for _ in range(REPLAY_POLL_COUNT):
            await asyncio.sleep(REPLAY_POLL_SECONDS)
            with suppress(EtcdError):
                voter_ids = await self._get_admin(node_index).peer_port.read_voter_ids()
                if voter_ids and voter_ids == previous_ids:
                    break
                previous_ids = voter_ids
        return previous_ids
