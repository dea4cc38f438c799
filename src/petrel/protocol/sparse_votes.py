"""Recognizing a finding that an upload scores on too few images for its votes to count.

Invariant: this reads only the upload's share of all images. Screening applies its limit to the
secret sample, so reporting its verdict would let a site locate that sample.
"""

from collections.abc import Iterable, Sequence

from petrel.protocol.wording import format_names

SAFE_VOTE_SHARE = 0.15
"""Screening needs 1/8 of the sample. This is 3 standard errors above that, for 2,000 images."""
SPARSE_CAUSE = (
    f"Under {SAFE_VOTE_SHARE:.0%} of the images have a score. A site's votes do not count unless "
    "they cover 1/8 of a random sample of the round's images."
)
SPARSE_REMEDY = "Score more images, or tell the operator if the finding applies to so few."


def select_sparse_findings(
    findings: Sequence[str], vote_counts: Iterable[int], image_count: float
) -> list[str]:
    """A finding without any vote is an intended abstention."""
    # The lengths differ only for an upload whose round has closed, and whose commit then fails.
    pairs = zip(findings, vote_counts, strict=False)
    return [finding for finding, count in pairs if 0 < count < SAFE_VOTE_SHARE * image_count]


def describe_sparse_findings(findings: Sequence[str]) -> str | None:
    if not findings:
        return None
    return f"Too few scores for {format_names(findings)}. {SPARSE_CAUSE} {SPARSE_REMEDY}"
