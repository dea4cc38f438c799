"""Choosing the nodes that store a new attempt. Any f + 1 or more give a receipt's durability."""

from collections.abc import Callable, Sequence

from petrel.placement.membership import Membership
from petrel.placement.placement import Placement
from petrel.protocol.settings import Redundancy
from petrel.rpc.methods import NodeStatus

MAX_SIZE_FACTOR = 1.25
"""With fewer holders, a stripe has fewer data fragments, and so more bytes per slice."""


def select_holders(
    writable: Sequence[NodeStatus],
    has_lagged: Callable[[int], bool],
    membership: Membership,
    redundancy: Redundancy,
) -> tuple[int, ...]:
    """Return the writable members, without faulty, lagging or slow ones if the others suffice.

    A receipt does not wait for the slowest holder, so a slow one is omitted only if that is cheap.
    """
    placement, copy_count = Placement(membership), membership.copy_count

    def get_relative_size(holders: Sequence[NodeStatus]) -> float:
        return len(holders) / placement.choose_data_fragment_count(redundancy, len(holders))

    healthy = [status for status in writable if not status.has_storage_fault]
    timely = [status for status in healthy if not has_lagged(status.node_index)]
    holders = next((each for each in (timely, healthy) if len(each) >= copy_count), writable)
    max_size = MAX_SIZE_FACTOR * get_relative_size(holders)
    unfit_holders = [status for status in holders if not status.is_fit]
    # If a receipt needs an unfit node anyway, all of them stay, and the fastest gives it.
    for unfit in unfit_holders if len(holders) - len(unfit_holders) >= copy_count else []:
        others = [status for status in holders if status is not unfit]
        if get_relative_size(others) <= max_size:
            holders = others
    return tuple(status.node_index for status in holders)


def select_omitted_holders(
    writable: Sequence[NodeStatus], membership: Membership
) -> frozenset[int]:
    """Return the nodes with a slow CPU that running attempts should drop, as new ones omit them.

    Their slices then go to the standbys. With full copies, such a node would only fetch them again.
    """
    holders = select_holders(writable, lambda _: False, membership, "coded")
    if Placement(membership).choose_data_fragment_count("coded", len(holders)) == 1:
        return frozenset()
    return frozenset(s.node_index for s in writable if s.has_slow_cpu).difference(holders)
