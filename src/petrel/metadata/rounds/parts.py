"""Which part of the proxy set a round scores, and which fractions its sets allow."""

from petrel.aggregation.partial_rounds import check_image_fraction
from petrel.etcd.transaction import Transaction
from petrel.metadata import records
from petrel.metadata.records import Round
from petrel.metadata.rounds.queries import get_newest_round
from petrel.protocol.errors import UnavailableError
from petrel.protocol.parts import get_part_count
from petrel.protocol.settings import Settings


def choose_part_index(previous: Round | None, settings: Settings, is_previous_closed: bool) -> int:
    """The parts rotate. A round that is abandoned while it is open passes its part to the next."""
    count = get_part_count(settings.round.image_fraction)
    if previous is None or previous.part.count != count:
        return 0
    return (previous.part_index + is_previous_closed) % count


def check_fraction_of_sets(transaction: Transaction, settings: Settings) -> None:
    """Raise ApiError unless `settings` fit every set that a later round can have.

    That includes the open round's, with which a recovery opens the next round.
    """
    if settings.round.image_fraction == 1:
        return
    snapshot = transaction.snapshot
    first_number = get_newest_round(snapshot).proxy_set_number
    proxy_sets = transaction.get_all(records.PROXY_SETS).values()
    image_counts = [each.image_count for each in proxy_sets if each.number >= first_number]
    if not image_counts and (task := snapshot.get(records.TASKS, snapshot.task)):
        image_counts = [task.first_proxy_set.image_count]
    if not image_counts:
        raise UnavailableError("the cluster does not have its image IDs yet")
    check_image_fraction(min(image_counts), settings)
