"""Keeping scheduled joins and departures at their time while round numbers jump.

A manifest that a retired key signed raises the round numbers, but may be forged. It must not
advance a schedule, so every schedule that exists then moves by the count of skipped numbers.
"""

from msgspec.structs import replace

from petrel.etcd.transaction import Snapshot, Table, Transaction
from petrel.metadata.records import Site

SCHEDULE_SHIFTS = Table("schedule-shifts", int)
"""By the first skipped round number: the count of skipped numbers."""


def shift_schedules(transaction: Transaction, old_number: int, new_number: int) -> None:
    """Record that round `new_number` opens in place of `old_number`."""
    if new_number > old_number:
        transaction.put(SCHEDULE_SHIFTS, old_number, new_number - old_number)


def resolve_schedule(snapshot: Snapshot, site: Site) -> Site:
    """Return `site` with the current numbers of its first and last round."""
    shifts = snapshot.get_all(SCHEDULE_SHIFTS)
    for name in sorted(shifts, key=int)[site.shift_count :]:
        if site.first_round > int(name):
            site = replace(site, first_round=site.first_round + shifts[name])
        if site.last_round and site.last_round >= int(name) and not site.is_revoked:
            site = replace(site, last_round=site.last_round + shifts[name])
        site = replace(site, shift_count=site.shift_count + 1)
    return site
