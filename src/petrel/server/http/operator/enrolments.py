"""The sites and the rosters' quorums, computed once per change instead of at every poll."""

import zlib
from dataclasses import dataclass

import msgspec

from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.enrolment import get_current_round_number
from petrel.metadata.rounds import RoundRule, get_newest_round
from petrel.protocol.admin_messages import FindingReport, SiteDetails
from petrel.server.http.operator import reports
from petrel.server.proxy_sets import ProxySets


@dataclass(frozen=True)
class Enrolment:
    """`findings` describes the newest round, and `checksum` covers `sites`.

    `outdated_site_names` are the active sites that have not accepted the newest proxy set.
    """

    sites: list[SiteDetails]
    findings: list[FindingReport]
    outdated_site_names: list[str]
    checksum: int


class EnrolmentReader:
    def __init__(self, proxy_sets: ProxySets, rule: RoundRule) -> None:
        self._proxy_sets = proxy_sets
        self._rule = rule
        self._cached: tuple[object, Enrolment] | None = None

    def describe_enrolment(self, snapshot: Snapshot) -> Enrolment:
        """`snapshot` is the store's current one."""
        newest = get_newest_round(snapshot)
        key = (
            (newest.number, get_current_round_number(snapshot), newest.settings),
            dict(snapshot.get_all(records.SITES)),
            dict(snapshot.get_all(records.PROXY_SETS)),
            dict(snapshot.get_all(records.ARRAY_ORDERS)),
        )
        if self._cached is None or self._cached[0] != key:
            self._cached = key, self._compute_enrolment(snapshot)
        return self._cached[1]

    def _compute_enrolment(self, snapshot: Snapshot) -> Enrolment:
        proxy_sets = self._proxy_sets
        sites = list(reports.describe_sites(snapshot, proxy_sets.list_findings_by_key()).values())
        findings, newest_id = proxy_sets.get_current_set().findings, proxy_sets.get_newest_set().id
        active_names = [site.name for site in sites if site.state == "active"]
        return Enrolment(
            sites,
            reports.describe_unpublished_findings(snapshot, findings, self._rule),
            [name for name in active_names if proxy_sets.get_accepted_set(name).id != newest_id],
            zlib.crc32(msgspec.msgpack.encode(sites)),
        )
