"""What the secret sample determines: each site's calibration and weight, each finding's window."""

from dataclasses import dataclass
from enum import IntEnum
from functools import cached_property
from typing import Any, Literal, NamedTuple, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from petrel.aggregation.clipped_sums import Voters
from petrel.aggregation.levels import CODE_LEVELS, Floats, Mask
from petrel.aggregation.site_tables import build_site_tables
from petrel.aggregation.state import MAX_STRIDE
from petrel.aggregation.windows import SIGN_WINDOW, Window
from petrel.protocol.codes import Codes

FORMAT_VERSION = 3
MAX_WEIGHT = 32
SITE_DTYPE = np.dtype(
    [
        ("category", "u1"),
        ("weight", "u1"),
        ("prior", "u1"),
        ("group", "u1"),
        ("gain", "<f4"),
        ("offset", "<f4"),
        ("pivot", "<f4"),
        ("pivot_code", "<f4"),
        ("radius", "<f4"),
        ("max_shift", "<f4"),
        ("bias_radius", "<f4"),
        ("upper_bias_radius", "<f4"),
        ("is_flat", "?"),
    ]
)
"""`build_site_tables` defines the fields `gain` to `upper_bias_radius`. `prior` is equal for the
counted sites, unless reference labels weight a provisional finding. Both weights are 0 exactly if
no vote counts. A site with `is_flat` counts although it seems never to have seen the finding.
"""
_FORMAT_2_SITE_DTYPE = np.dtype(SITE_DTYPE.descr[:6])


class Category(IntEnum):
    """Why a site's votes on a finding count or do not. It is all that operators learn."""

    ELIGIBLE = 0
    NOT_PERMITTED = 1
    ABSTAINED = 2
    CONSTANT = 3
    UNCORRELATED = 4
    CORRELATED_GROUP = 5
    """In a correlated group, and with less than half of the weight that it would have alone."""
    WEAK = 6
    """Only in rounds that version 2 of the rule published."""
    DISPUTED = 8
    """The finding's voters contradict each other, and no side has a safe majority."""


COUNTED_CATEGORIES = (Category.ELIGIBLE, Category.CORRELATED_GROUP, Category.WEAK)
_STORED_EXCLUDED_CATEGORY = 7
"""Earlier releases stored it in place of Group.CONCENTRATED."""


class Group(IntEnum):
    """Why a site's influence is limited jointly with other sites'. It is no verdict on the site."""

    NONE = 0
    CORRELATED = 1
    """The sites share an error on the sample."""
    CONCENTRATED = 2
    """The collusion scan found that the sites move together on few images."""
    EXEMPT = 3
    """Like CONCENTRATED, but without a limit in this round. See `limit_dominant_sites`."""


def select_limited_sites(groups: NDArray[np.uint8]) -> Mask:
    return np.isin(groups, (Group.CORRELATED, Group.CONCENTRATED))


class FindingParameters(msgspec.Struct, frozen=True):
    window: Window = SIGN_WINDOW
    step: int = 0
    precision: int = 1
    """The factor by which this round's updates have less noise."""
    outlier_step: int = 0
    """The step of a cell whose residual sum neither the noise nor faulty sites can explain."""
    stride: int = MAX_STRIDE
    """A published code moves by a multiple of this."""
    support_width: int = 0
    """The width that the votes' deviation alone gives the window. Format 2 has 0 for `window`'s."""
    has_level_correction: bool = False
    """Whether the alignment includes one."""
    has_image_type_bias: bool = False
    """See `level_conflicts`. It changes no label, and only informs the operator."""
    vote_spread: int = 0
    """In codes, and only for a class. See `distributions.measure_vote_spread`."""
    has_hard_votes: Literal[True] | msgspec.UnsetType = msgspec.UNSET
    """Only for a class; see `hard_votes`. UNSET is not stored, so it changes no noise key."""
    max_raised_codes: bytes | msgspec.UnsetType = msgspec.UNSET
    """Only for a class. See `distributions.measure_max_raised_codes`."""


class FindingVoters(NamedTuple):
    """The last two partition `counted`."""

    counted: Voters
    unlimited: Voters
    limited: Voters


class _StoredStatistics(msgspec.Struct, omit_defaults=True):
    format_version: int
    shape: tuple[int, int]
    sites: bytes = b""
    findings: list[FindingParameters] = []
    categories: bytes = b""
    """Format 1 only. Its rounds are published, so nothing else of it is needed."""


@dataclass(frozen=True)
class SiteStatistics:
    """`sites` is [site, finding] of SITE_DTYPE. Everything here is as confidential as uploads."""

    sites: NDArray[Any]
    findings: list[FindingParameters]

    @property
    def categories(self) -> NDArray[np.uint8]:
        return self.sites["category"]

    @property
    def weights(self) -> NDArray[np.uint8]:
        return self.sites["weight"]

    @cached_property
    def is_eligible(self) -> Mask:
        return np.isin(self.categories, COUNTED_CATEGORIES)

    @cached_property
    def flat_voter_counts(self) -> NDArray[np.int32]:
        """[finding]"""
        return np.asarray(self.sites["is_flat"].sum(axis=0), np.int32)

    @cached_property
    def is_in_limited_correlated_group(self) -> Mask:
        """A majority has no limit, so correlated groups that would complete one are left out."""
        groups = self.sites["group"] * (self.weights > 0)
        is_minority = 2 * select_limited_sites(groups).sum(axis=0) < np.count_nonzero(
            self.weights, axis=0
        )
        return np.asarray((groups == Group.CORRELATED) & is_minority)

    @property
    def was_found_by_scan(self) -> Mask:
        return np.isin(self.sites["group"], (Group.CONCENTRATED, Group.EXEMPT))

    @cached_property
    def voters(self) -> list[FindingVoters]:
        is_concentrated = self.sites["group"] == Group.CONCENTRATED
        return self._select_voters(
            self.weights, is_concentrated | self.is_in_limited_correlated_group
        )

    @cached_property
    def prior_voters(self) -> list[FindingVoters]:
        """A limit on honest correlated groups could turn a bisection toward the faulty votes."""
        return self._select_voters(self.sites["prior"], self.sites["group"] == Group.CONCENTRATED)

    @cached_property
    def unweighted_voters(self) -> list[Voters]:
        return [Voters.from_weights(np.sign(weights)) for weights in self.weights.T]

    def _select_voters(self, weights: NDArray[np.uint8], is_limited: Mask) -> list[FindingVoters]:
        masks = True, ~is_limited, is_limited
        by_finding = np.stack([weights * mask for mask in masks]).transpose(2, 0, 1)
        return [FindingVoters(*map(Voters.from_weights, parts)) for parts in by_finding]

    @cached_property
    def tables(self) -> Codes:
        """[site, finding, 256]: the calibrated code of each 8-bit logit code."""
        return self.build_tables(CODE_LEVELS)

    def build_tables(self, levels: Floats) -> Codes:
        """Return the calibrated code of each of `levels` [site, finding, level]."""
        tables = build_site_tables(levels, self.sites)
        # The kernel reads one finding's tables at a time.
        return np.ascontiguousarray(tables.swapaxes(0, 1)).swapaxes(0, 1)

    def select_findings(self, indices: range) -> "SiteStatistics":
        """The result is cached, so that all shards share its voters."""
        if len(indices) == self.sites.shape[1]:
            return self
        if indices not in self._selections:
            columns = slice(indices.start, indices.stop)
            sites = np.ascontiguousarray(self.sites[:, columns])
            self._selections[indices] = SiteStatistics(sites, self.findings[columns])
        return self._selections[indices]

    @cached_property
    def _selections(self) -> dict[range, "SiteStatistics"]:
        return {}

    def get_categories(self) -> list[list[str]]:
        """Return the lower-case category names, [site][finding]."""
        names = {category.value: category.name.lower() for category in Category}
        return [[names[value] for value in row] for row in self.categories.tolist()]

    def to_bytes(self) -> bytes:
        site_count, finding_count = self.sites.shape
        stored = _StoredStatistics(
            FORMAT_VERSION, (site_count, finding_count), self.sites.tobytes(), self.findings
        )
        return msgspec.msgpack.encode(stored)

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        stored = msgspec.msgpack.decode(data, type=_StoredStatistics)
        if stored.format_version == 1:
            sites = np.zeros(stored.shape, SITE_DTYPE)
            sites["category"] = np.frombuffer(stored.categories, np.uint8).reshape(stored.shape)
        elif stored.format_version == 2:
            sites = np.zeros(stored.shape, SITE_DTYPE)
            fields = np.frombuffer(stored.sites, _FORMAT_2_SITE_DTYPE).reshape(stored.shape)
            sites[list(fields.dtype.names or ())] = fields
            sites["max_shift"] = np.inf
        elif stored.format_version == FORMAT_VERSION:
            sites = np.frombuffer(bytearray(stored.sites), SITE_DTYPE).reshape(stored.shape)
        else:
            raise ValueError(
                f"site statistics have format_version {stored.format_version}; "
                f"expected at most {FORMAT_VERSION}"
            )
        was_excluded = sites["category"] == _STORED_EXCLUDED_CATEGORY
        sites["category"][was_excluded] = Category.ELIGIBLE
        sites["group"][was_excluded] = Group.CONCENTRATED
        return cls(sites, stored.findings)
