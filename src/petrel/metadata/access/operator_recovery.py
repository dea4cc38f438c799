"""The transaction that ends a thief's access, with the cluster key and no token.

Invariant: a token can replace its challenge only with the first evidence of a fork, so a thief
cannot postpone it.
"""

import hashlib
from datetime import datetime

import msgspec

from petrel.etcd.transaction import Table, Transaction
from petrel.metadata import records
from petrel.metadata.access.administration import add_token, get_operators
from petrel.metadata.access.audit_log import record_action
from petrel.metadata.access.operator_requests import Action, has_committed
from petrel.metadata.cluster.bootstrap import FIRST_OPERATOR_NAME
from petrel.metadata.records import Principal
from petrel.protocol.operator.cluster_key import StaleChallengeError

LAST_RECOVERY = Table("last-operator-recovery", datetime, "cluster")
LAST_REVOKED_NAMES = Table("last-revoked-operators", list[str], "cluster")
"""The result of the last recovery, for its retries."""
START_NONCE = Table("start-nonce", str, "cluster")
"""A random value of the node process that started last."""


def recover_operator(
    transaction: Transaction,
    token_sha256: str,
    signed_challenge: str | None,
    keep_other_tokens: bool,
    request_id: str | None,
    actor: str,
    now: datetime,
) -> list[str]:
    """Replace every operator's and read-only token by one; return the names that lost theirs.

    With `keep_other_tokens`, the read-only ones stay. Idempotent. Raises StaleChallengeError.
    """
    principal = Principal("operator", FIRST_OPERATOR_NAME)
    is_issued = transaction.get_all(records.TOKENS).get(token_sha256) == principal
    revoked = {
        digest: holder.name
        for digest, holder in get_operators(transaction.snapshot).items()
        if not keep_other_tokens
        or holder.role == "operator"
        or holder.name.casefold() == FIRST_OPERATOR_NAME
    }
    if is_issued:
        del revoked[token_sha256]
        if has_committed(transaction.snapshot, Action(request_id or "", recover_operator.__name__)):
            return transaction.snapshot.get(LAST_REVOKED_NAMES) or []
        if request_id is None or not revoked:  # Without an ID, it may be a retry.
            return []
    # A proof from a lost history must not be valid again.
    forks = map(transaction.snapshot.get, (records.FORK, records.UNCONFIRMED_FORK))
    state = (
        transaction.get(LAST_RECOVERY),
        transaction.get(START_NONCE),
        sorted(transaction.get_all(records.LOST_HISTORIES)),
        *(fork.detected_at for fork in forks if fork),
    )
    if signed_challenge != (challenge := hashlib.sha256(msgspec.json.encode(state)).hexdigest()):
        raise StaleChallengeError(challenge)
    if not is_issued:
        add_token(transaction, token_sha256, principal)
    for digest in revoked:
        transaction.delete(records.TOKENS, digest)
    transaction.put(LAST_RECOVERY, "", now)
    names = sorted(revoked.values())
    transaction.put(LAST_REVOKED_NAMES, "", names)
    record_action(transaction, now, actor, "operator.recover", revoked=names)
    return names
