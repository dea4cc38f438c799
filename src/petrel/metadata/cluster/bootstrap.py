"""The transaction that creates a cluster's first records."""

from datetime import datetime

from petrel.etcd.transaction import Transaction
from petrel.metadata import records
from petrel.metadata.records import Cluster, Principal
from petrel.metadata.rounds.queries import RoundRule
from petrel.metadata.rounds.transitions import create_round
from petrel.placement.membership import Membership
from petrel.protocol.settings import Settings

FIRST_OPERATOR_NAME = "admin"


def initialize_cluster(
    transaction: Transaction,
    cluster: Cluster,
    membership: Membership,
    settings: Settings,
    admin_token_sha256: str,
    rule: RoundRule,
    now: datetime,
) -> Cluster:
    """Open round 1 unless the cluster exists; return the stored cluster record."""
    if stored := transaction.get(records.CLUSTER):
        return stored
    transaction.put(records.CLUSTER, "", cluster)
    transaction.put(records.FIRST_START, "", now)
    transaction.put(records.MEMBERSHIP, "", membership)
    transaction.put(records.SETTINGS, "", settings)
    transaction.put(records.TOKENS, admin_token_sha256, Principal("operator", FIRST_OPERATOR_NAME))
    create_round(transaction, 1, settings, membership, rule, now)
    return cluster
