"""Whether uploads wait anywhere in the cluster."""

from petrel.rpc.peers import Peers

MIN_BACKLOG_COUNT = 4


def has_upload_backlog(peers: Peers) -> bool:
    """Whether uploads wait at any node, so that background work should pause.

    A burst ends at its slowest gateway, whose uploads need every node.
    """
    statuses = peers.statuses.values()
    return any(status.waiting_upload_count >= MIN_BACKLOG_COUNT for status in statuses)
