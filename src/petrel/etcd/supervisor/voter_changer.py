"""Removing the voters of drained nodes, and ending the changes that another node left pending."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

import structlog
from msgspec.structs import replace

from petrel.etcd.client import EtcdError
from petrel.etcd.supervisor.etcd_admin import EtcdAdmin
from petrel.etcd.supervisor.member_requests import add_recovery_ids, read_cluster, send_step
from petrel.etcd.supervisor.messages import SupervisorPeers
from petrel.etcd.supervisor.replacement_rules import Action
from petrel.etcd.supervisor.voter_rules import plan_voter_step
from petrel.rpc.node_list import NodeList

POLL_INTERVAL_SECONDS = 0.5

logger = structlog.get_logger()


def _lacks_recovery_ids(node_list: NodeList) -> bool:
    """Release 0.2.0 stored lists without them."""
    return node_list.log_index > 0 and node_list.recovery_ids is None


class VoterChanger:
    """Runs on every node. The replacement record lets one of them work at a time."""

    def __init__(
        self,
        peers: SupervisorPeers,
        get_admin: Callable[[int], EtcdAdmin],
        is_serving: Callable[[], bool],
    ) -> None:
        self.is_active = False
        self._peers = peers
        self._get_admin = get_admin
        self._is_serving = is_serving

    async def run(self) -> None:
        registry = self._peers.registry
        while True:
            node_list = registry.node_list
            changing_nodes = node_list.select_nodes("promoting", "drained", "demoting")
            is_due = changing_nodes or _lacks_recovery_ids(node_list)
            if not is_due or self._peers.node_index in changing_nodes:
                await registry.wait_for_change(node_list)
                continue
            try:
                self.is_active = True
                while self._is_serving() and await self._run_step():
                    pass
            except (EtcdError, OSError) as error:
                logger.info("etcd replacement retry", cause=str(error))
            finally:
                self.is_active = False
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _run_step(self) -> bool:
        """Return whether another step can follow at once."""
        node_index = self._peers.node_index
        admin = self._get_admin(node_index)
        reading = await read_cluster(admin, self._peers)
        if _lacks_recovery_ids(node_list := reading.view.node_list):
            node_list = replace(node_list, version=node_list.version + 1)
            term = (await admin.get_position()).term
            node_list = await add_recovery_ids(node_list, self._peers, term)
            await admin.swap_record(reading.revisions, reading.view.record, node_list)
            return True
        step = plan_voter_step(reading.view, node_index)
        if step.action in (Action.WAIT, Action.ABORT):
            return False
        if step.node_list and (target := step.node_list.pending_node) in reading.view.synced_nodes:
            assert target is not None
            # A leader that commits its own removal leaves the others to an election.
            with suppress(EtcdError):
                await self._get_admin(target).transfer_leadership(node_index)
        await send_step(admin, self._peers, reading, step)
        return True
