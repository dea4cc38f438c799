"""Charging the ledger once per cycle of partial rounds.

A cell is in one part, so the versions of different parts cost it one update together. The first of
them pays for it. A ledger's `parameters` record which parts that payment still covers.
"""

from collections.abc import Mapping

from petrel.protocol.parts import Part

PART_COUNT = "cycle_part_count"
PROXY_SET_NUMBER = "cycle_proxy_set_number"
NEXT_PART_INDEX = "cycle_next_part_index"
PREPAID_PART_COUNT = "cycle_prepaid_part_count"
PREPAID_RHO = "cycle_prepaid_rho"


def advance_cycle(
    previous: Mapping[str, float],
    part: Part,
    proxy_set_number: int,
    update_rhos: Mapping[str, float],
) -> tuple[bool, dict[str, float]]:
    """Return whether the update of `part` is prepaid, and the new ledger's cycle parameters.

    `previous` has the parent's parameters, and `update_rhos` the cost of this version's update
    under the same names. A repeated part, other parts or less noise start a new cycle.
    """
    if part.is_whole:
        return False, {}
    partition = {PART_COUNT: float(part.count), PROXY_SET_NUMBER: float(proxy_set_number)}
    skipped_count = (part.index - previous.get(NEXT_PART_INDEX, 0)) % part.count
    remaining_count = previous.get(PREPAID_PART_COUNT, 0) - skipped_count - 1
    is_prepaid = (
        remaining_count >= 0
        and partition.items() <= previous.items()
        and all(rho <= previous[name] for name, rho in update_rhos.items())
    )
    remaining_count = remaining_count if is_prepaid else part.count - 1
    return is_prepaid, partition | {
        NEXT_PART_INDEX: float((part.index + 1) % part.count),
        PREPAID_PART_COUNT: float(remaining_count),
        PREPAID_RHO: max(update_rhos.values()) if remaining_count else 0.0,
    }
