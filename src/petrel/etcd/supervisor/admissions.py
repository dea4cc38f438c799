"""Committing and distributing the admission of a node that a recovery has left out."""

from petrel.etcd.client import EtcdError
from petrel.etcd.supervisor.absence_rules import Admission, is_admitted
from petrel.etcd.supervisor.etcd_admin import EtcdAdmin
from petrel.etcd.supervisor.messages import CALL_BACK, SYNC_ADMISSION, SupervisorPeers
from petrel.rpc.methods import Method, Request


async def request_admission(admin: EtcdAdmin, peers: SupervisorPeers, timeline_number: int) -> None:
    """Return once this node may start a member in the timeline. Idempotent. Raises EtcdError.

    The commit precedes the copies: a node that loses its copy reads it again before it serves.
    """
    # A node that the others cannot reach would be excluded again at once, by another restart.
    await _collect_acknowledgements(peers, peers.voters, CALL_BACK, peers.node_index, "reach")
    admission = Admission(peers.node_index, timeline_number)
    await admin.commit_admission(admission)
    node_list, _ = await admin.read_node_list()
    if node_list.pending_node is not None:
        raise EtcdError(f"node {node_list.pending_node} is joining or leaving")
    await _collect_acknowledgements(peers, node_list.voters, SYNC_ADMISSION, admission, "admit")


async def _collect_acknowledgements(
    peers: SupervisorPeers,
    voters: frozenset[int],
    method: Method[Request, bool],
    request: Request,
    verb: str,
) -> None:
    acknowledgement_count = 0
    async with peers.stream_replies(voters - {peers.node_index}, method, request) as replies:
        async for _ in replies:
            acknowledgement_count += 1
            if is_admitted(len(voters), acknowledgement_count):
                return
    raise EtcdError(f"only {acknowledgement_count} of {len(voters)} nodes {verb} this absent node")
