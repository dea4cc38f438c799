"""The audit for groups of sites that attack few images. It runs after publication."""

import numpy as np

from petrel.aggregation.inputs import RoundInputs
from petrel.aggregation.keys import draw_integers
from petrel.aggregation.statistics import SiteStatistics
from petrel.protocol.codes import Codes


def select_audit_findings(secret: bytes, round_number: int, finding_count: int) -> list[int]:
    """Return the findings to audit; each cycle of finding_count rounds has a secret order."""
    cycle, position = divmod(round_number - 1, finding_count)
    order = np.argsort(draw_integers(secret, "audit order", cycle, finding_count), kind="stable")
    return [int(order[position])]


def summarize_shard(
    inputs: RoundInputs, statistics: SiteStatistics, finding_index: int, votes: Codes
) -> bytes:
    """Summarize one shard's votes [site, image] on a finding. Collects no evidence yet."""
    return b""


def merge_summaries(summaries: list[bytes]) -> bytes:
    """Merge summaries; the result does not depend on their order or grouping."""
    return b"".join(summaries)


def select_exclusions(
    secret: bytes,
    inputs: RoundInputs,
    statistics: SiteStatistics,
    finding_index: int,
    summary: bytes,
) -> list[int]:
    """Return the indices of the sites to exclude from the finding. Excludes no site yet."""
    return []
