"""Which proxy set's order a site's arrays have. Nothing here does I/O.

The cluster and each of the site's state directories hold a copy of one ArrayOrder. A state
directory can miss an acceptance on another machine, and the cluster can lose one in a restore.

Invariant: the set of a state directory changes only through an acceptance.
"""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from petrel.client.errors import ArrayOrderError
from petrel.protocol.messages import ArrayOrder, ProxySetInfo, SiteInfo
from petrel.protocol.teacher_comparison import FindingComparison

MIN_ORDER_CORRELATION = 0.2


class Enrolment(msgspec.Struct, frozen=True):
    """`proxy_set` is the site's accepted set. An operator has no `site`, and the current set."""

    site: SiteInfo | None
    proxy_set: ProxySetInfo
    current_id: str | None = None
    """The open round's set, if that is another one."""
    order: ArrayOrder | None = None
    """None for an operator, and in the records and answers of releases before 0.4.0."""
    later_ids: list[str] = []
    """The cluster's newest set and the accepted one, if they follow the open round's."""
    conflicting_id: str | None = None
    """Another set that the cluster reports for the site, although the site did not accept it."""
    has_lost_history: bool = False
    """Whether the cluster may have lost an acceptance that this state directory never saw."""
    may_have_lost_acceptance: bool = False
    """Whether, besides, that history had a later set, and the site has selected none since."""

    def list_warnings(self) -> list[str]:
        if self.proxy_set.successor is None or self.site is None:
            return []
        return [
            "The cluster has a new proxy set. This site's uploads and teachers keep the order of "
            "the set that it accepted, so it abstains on what is new. Score `petrel proxy-set "
            "export --newest`, and then run `petrel proxy-set accept`."
        ]

    def require_certain_order(self) -> None:
        if conflict := self.describe_conflict():
            raise ArrayOrderError(conflict)

    def describe_conflict(self) -> str | None:
        if self.conflicting_id is None:
            return None
        return (
            "the order of this site's arrays is uncertain: this state directory has used proxy "
            f"set {self.proxy_set.id}, but the site's enrolment now has {self.conflicting_id}, "
            "which it never accepted. `petrel proxy-set export --id ID` lists each set's rows; "
            "select the one that the site scores with `petrel proxy-set accept --id ID`"
        )


def merge_enrolments(stored: Enrolment | None, reported: Enrolment) -> Enrolment:
    """Return the cluster's answer, with the stored order unless an acceptance has replaced it."""
    if stored is None or stored.site is None or reported.site is None:
        return reported
    reported_order = reported.order or _infer_acceptance(reported.proxy_set)
    is_same_set = stored.proxy_set.id == reported.proxy_set.id
    order = stored.order
    if order is None and not is_same_set and stored.proxy_set.number > reported.proxy_set.number:
        order = _infer_acceptance(stored.proxy_set)
    is_lost = order is not None and order.supersedes(reported_order)
    if is_same_set:
        return replace(reported, order=order) if is_lost else reported
    if not is_lost and reported_order.is_accepted:
        return reported
    newest_id = reported.proxy_set.successor or reported.proxy_set.id
    current_id = reported.current_id or reported.proxy_set.id
    kept = stored.proxy_set
    return replace(
        reported,
        proxy_set=replace(kept, successor=None if newest_id == kept.id else newest_id),
        current_id=None if current_id == kept.id else current_id,
        order=order,
        may_have_lost_acceptance=False,
        conflicting_id=None if is_lost else reported.proxy_set.id,
    )


def _infer_acceptance(proxy_set: ProxySetInfo) -> ArrayOrder:
    """Without a timestamp, the set's number orders acceptances, as in the cluster's migration."""
    return ArrayOrder(proxy_set.id, is_accepted=True, timestamp=proxy_set.number)


def indicates_other_order(
    accepted: Sequence[FindingComparison], other: Sequence[FindingComparison]
) -> bool:
    """Whether a column agrees with the teacher only in the other order, and none the reverse."""
    pairs = [
        (first, second)
        for first, second in zip(accepted, other, strict=True)
        if "not_compared" not in (first.verdict, second.verdict)
        and (first.verdict == "agrees") != (second.verdict == "agrees")
    ]
    return all(second.verdict == "agrees" for _, second in pairs) and any(
        (second.correlation or 0) >= MIN_ORDER_CORRELATION for _, second in pairs
    )


def check_default_acceptance(
    enrolment: Enrolment, newest: ProxySetInfo, exported_id: str | None
) -> None:
    """Raise ArrayOrderError if an acceptance without an ID could mean another set than `newest`.

    `exported_id` is the set that this state directory last returned as the newest, unless it has
    accepted one since.
    """
    accepted = enrolment.proxy_set
    if exported_id == newest.id:
        return
    enrolment.require_certain_order()
    if exported_id is not None:
        cause = f"the proxy set has changed since this site exported {exported_id}"
    elif newest.number > accepted.number + 1:
        cause = (
            f"the proxy set has changed {newest.number - accepted.number} times since this "
            "site's, and the newest was not exported with this state directory"
        )
    else:
        return
    raise ArrayOrderError(
        f"{cause}, so nothing was accepted. Score `petrel proxy-set export --newest` and repeat "
        "the command, or name the set that the site scored with `petrel proxy-set accept --id ID`"
    )
