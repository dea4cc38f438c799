"""The proxy sets that a site knows, and when an array must name its set. Nothing here does I/O.

Invariant: an array has the order of the set that the caller names. Without a name, it is refused
unless only one set can exist. Data with image IDs needs no name.
"""

from itertools import takewhile

import msgspec
from msgspec.structs import replace

from petrel.protocol.messages import ProxySetInfo, SiteInfo
from petrel.protocol.parts import parse_part_id

NAMING_REMEDY = "pass proxy_set_id in Python, or --proxy-set-id to a command"


class Enrolment(msgspec.Struct, frozen=True):
    """`proxy_set` is the set that the site last scored. An operator has the open round's."""

    site: SiteInfo | None
    proxy_set: ProxySetInfo
    current_id: str | None = None
    """The open round's set, if that is another one."""
    proxy_sets: list[ProxySetInfo] = []
    """The cluster's sets, by number. Records of releases before 0.5.0 lack them."""
    lost_sets: list[ProxySetInfo] = []
    """Those that this state directory has seen, and the cluster no longer has."""
    has_lost_history: bool = False

    @property
    def round_set_id(self) -> str:
        return self.current_id or self.proxy_set.id

    @property
    def newest_set_id(self) -> str:
        return self.proxy_set.successor or self.proxy_set.id

    def list_likely_set_ids(self) -> list[str]:
        """Return the sets that a site scores as a rule, its last one first."""
        return list(dict.fromkeys([self.proxy_set.id, self.newest_set_id, self.round_set_id]))

    def list_known_set_ids(self) -> list[str]:
        """Return the likely sets, and then the others, the latest first."""
        set_ids = [each.id for each in reversed(self.proxy_sets + self.lost_sets)]
        return list(dict.fromkeys(self.list_likely_set_ids() + set_ids))

    def is_later_set(self, proxy_set_id: str) -> bool:
        """Whether the cluster has the set only for a round after the open one."""
        later_sets = takewhile(lambda each: each.id != self.round_set_id, self.proxy_sets[::-1])
        return any(each.id == proxy_set_id for each in later_sets)

    def list_warnings(self, used_set_id: str) -> list[str]:
        if parse_part_id(used_set_id)[0] == self.newest_set_id or self.site is None:
            return []
        return [
            "The cluster has a new proxy set, and this site abstains on what it adds. Score "
            "`petrel proxy-set export --newest`, and upload with "
            f"`--proxy-set-id {self.newest_set_id}`."
        ]

    def describe_ambiguity(self) -> str | None:
        """Return why an array must name its set, or None if only one set can exist."""
        if len(self.list_known_set_ids()) > 1 or self.proxy_set.number:
            cause = "the cluster has had several proxy sets"
        elif self.has_lost_history:
            cause = "a restore or a fork may have lost a proxy set"
        else:
            return None
        return f"an array has no image IDs, and {cause}. {self._describe_remedy()}"

    def describe_column_ambiguity(self, proxy_set_id: str, findings: list[str]) -> str | None:
        """Return None if each column of the set has the finding that it had in all earlier sets."""
        earlier_sets = takewhile(lambda each: each.id != proxy_set_id, self.proxy_sets)
        if all(
            each.findings[: len(findings)] == findings[: len(each.findings)]
            for each in [*earlier_sets, *self.lost_sets]
        ):
            return None
        return f"the proxy sets have their findings in different columns. {self._describe_remedy()}"

    def _describe_remedy(self) -> str:
        return (
            f"Name the set whose order the program uses: {NAMING_REMEDY}. "
            "`petrel proxy-set list` shows the IDs"
        )


def add_lost_sets(reported: Enrolment, stored: Enrolment | None) -> Enrolment:
    """Return the cluster's answer, with the sets that only the stored record has."""
    if stored is None:
        return reported
    seen = {each.id: each for each in [*stored.lost_sets, *stored.proxy_sets, stored.proxy_set]}
    set_ids = reported.list_known_set_ids()
    return replace(reported, lost_sets=[each for each in seen.values() if each.id not in set_ids])
