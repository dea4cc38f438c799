"""Sending the requests of a first start or a recovery, which `recovery_rules.py` decides."""

import asyncio
import secrets
from collections.abc import Callable
from contextlib import suppress

import structlog

from petrel.etcd.client import EtcdError
from petrel.etcd.supervisor import messages
from petrel.etcd.supervisor.branches import BLANK_LOG
from petrel.etcd.supervisor.etcd_admin import EtcdAdmin
from petrel.etcd.supervisor.local_member import LocalMember
from petrel.etcd.supervisor.messages import JoinRecovery, StartMember, SupervisorPeers
from petrel.etcd.supervisor.outage_rules import Recover
from petrel.etcd.supervisor.recovery_rules import RecoveryDecision, decide_recovery
from petrel.etcd.supervisor.start_rules import rank_logs
from petrel.rpc.node_list import NodeList

FIRST_MEMBER_POLL_COUNT = 100
REPLAY_POLL_COUNT = 20
REPLAY_POLL_SECONDS = 0.5

logger = structlog.get_logger()


class RecoveryCoordinator:
    """Any node with a stopped member may coordinate, also beside another."""

    def __init__(
        self, member: LocalMember, peers: SupervisorPeers, get_admin: Callable[[int], EtcdAdmin]
    ) -> None:
        self._member = member
        self._peers = peers
        self._get_admin = get_admin

    async def run_recovery(
        self, node_list: NodeList, action: Recover, is_exclusion: bool = False
    ) -> None:
        peers, request = self._peers, JoinRecovery(secrets.token_hex(16), is_exclusion)
        reports = await peers.collect_replies(action.node_indices, messages.JOIN_RECOVERY, request)
        if len(reports) < len(action.node_indices):
            return
        decision = decide_recovery(request.recovery_id, node_list, reports, action.lost_nodes)
        if not isinstance(decision, RecoveryDecision):
            self._member.refusal = decision or self._member.refusal
            return
        confirmations = await peers.collect_replies(
            reports, messages.CONFIRM_RECOVERY, decision.confirmation
        )
        if sum(confirmations.values()) < len(reports):
            return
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
        send = self._peers.send_request
        await asyncio.gather(*(send(i, messages.START_MEMBER, r) for i, r in requests.items()))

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
