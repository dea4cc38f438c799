"""The operator's calls on sites."""

from collections.abc import Iterable, Sequence

import msgspec
from msgspec.structs import replace

from petrel.client.operator.revocations import RevocationCalls
from petrel.client.operator.session import split_batches
from petrel.protocol.credentials import Credentials, generate_token, hash_token
from petrel.protocol.errors import InvalidInputError
from petrel.protocol.operator.fields import MAX_SITES_PER_ENROLMENT, MAX_SITES_PER_REQUEST, Request
from petrel.protocol.operator.history import SiteHistories
from petrel.protocol.operator.sites import (
    NewSite,
    RosterChange,
    SiteCategories,
    SiteDetails,
    SiteEnrolment,
    SiteSchedule,
    SiteSelection,
    TokenRotation,
)
from petrel.protocol.operator.tasks import TaskEnrolment
from petrel.protocol.recovery.revoked_tokens import read_revoked_tokens
from petrel.protocol.signing_keys import SigningKey
from petrel.protocol.tasks import DEFAULT_TASK, MAX_REVOKED_ENROLMENT_COUNT, MAX_TASK_COUNT

MAX_ROSTER_BYTES_PER_REQUEST = 900_000
"""The rest of a body's 1 MiB is for the names and tokens."""


class SiteCalls(RevocationCalls):
    def add_sites(
        self,
        names: Sequence[str],
        rosters: Sequence[Sequence[str] | None] | None = None,
        *,
        tokens: Sequence[str] | None = None,
        first_round: int | None = None,
        is_download_only: bool = False,
    ) -> list[Credentials]:
        """Enrol sites. A roster lists the approved findings by name; None approves all.

        A repeated call succeeds if it passes the same `tokens`. Rosters of over 3.6 KB make the
        atomic batches smaller.
        """
        tokens = tokens or [generate_token() for _ in names]
        new_sites = [
            NewSite(
                name, hash_token(token), None if roster is None else list(roster), is_download_only
            )
            for name, token, roster in zip(
                names, tokens, rosters or [None] * len(names), strict=True
            )
        ]
        self._refuse_revoked_tokens(new_sites)
        batches = split_batches(new_sites, get_enrolment_batch_size(s.findings for s in new_sites))
        requests = [SiteEnrolment(batch, first_round) for batch in batches]
        rotations = self._fetch_rotations()
        return [
            replace(
                self.create_credentials(site.name, token),
                preferred_endpoint_index=site.index,
                **rotations,
            )
            for site, token in zip(self._change_sites("sites", requests), tokens, strict=True)
        ]

    def enrol_existing_sites(
        self, names: Sequence[str], findings: list[str] | None = None
    ) -> list[SiteDetails]:
        """Let sites of other tasks take part in this one, with the credentials that they have."""
        requests = [TaskEnrolment(batch, findings) for batch in split_batches(names)]
        return self._change_sites("sites/enrol", requests)

    def list_sites(self) -> list[SiteDetails]:
        return self._get("sites", list[SiteDetails])

    def revoke_sites(self, names: Sequence[str]) -> list[SiteDetails]:
        """Revoke the sites in every task."""
        size = MAX_SITES_PER_REQUEST
        if len(names) * MAX_TASK_COUNT > MAX_REVOKED_ENROLMENT_COUNT:
            size = min(size, MAX_REVOKED_ENROLMENT_COUNT // len(self.list_tasks()))
        requests = [SiteSelection(batch) for batch in split_batches(names, size)]
        sites = self._change_sites("sites/revoke", requests)
        self._copy_revoked_tokens()
        return sites

    def suspend_sites(self, names: Sequence[str]) -> list[SiteDetails]:
        """Ignore the sites' votes in every round that closes from now on."""
        requests = [SiteSelection(batch) for batch in split_batches(names)]
        return self._change_sites("sites/suspend", requests)

    def resume_sites(self, names: Sequence[str]) -> list[SiteDetails]:
        requests = [SiteSelection(batch) for batch in split_batches(names)]
        return self._change_sites("sites/resume", requests)

    def rotate_site_token(self, name: str, token: str | None = None) -> Credentials:
        """Replace the site's token; the previous one stops working at once."""
        rotations = self._fetch_rotations()
        credentials = replace(self.create_credentials(name, token), **rotations)
        request = TokenRotation(name, hash_token(credentials.token))
        [site] = self._change_sites("sites/rotate", [request])
        self._copy_revoked_tokens()
        return replace(credentials, preferred_endpoint_index=site.index)

    def approve_findings(
        self,
        names: Sequence[str],
        findings: list[str] | None,
        *,
        previous_findings: list[str] | msgspec.UnsetType | None = msgspec.UNSET,
    ) -> list[SiteDetails]:
        """Replace the sites' rosters; None approves every finding.

        With `previous_findings`, a site that has a third roster causes a `conflict`.
        """
        requests = [
            RosterChange(batch, findings, previous_findings) for batch in split_batches(names)
        ]
        return self._change_sites("sites/approve", requests)

    def schedule_sites(
        self,
        names: Sequence[str],
        *,
        first_round: int | None = None,
        last_round: int | None = None,
        cancel_departure: bool = False,
    ) -> list[SiteDetails]:
        requests = [
            SiteSchedule(batch, first_round, last_round, cancel_departure)
            for batch in split_batches(names)
        ]
        return self._change_sites("sites/schedule", requests)

    def get_site_categories(self) -> SiteCategories:
        return self._get("sites/categories", SiteCategories)

    def get_site_histories(self) -> SiteHistories:
        return self._get("history/sites", SiteHistories)

    def _fetch_rotations(self) -> dict[str, list[SigningKey] | list[str]]:
        """Return the fields of Credentials that state the key rotations of every task."""
        has_keys = self.transport.send_request("GET", "/v1/signing-keys").decode(list[SigningKey])
        tasks = self.list_tasks() if has_keys or self.task != DEFAULT_TASK else []
        keys = [key for task in tasks for key in task.successor_keys]
        names = [task.name for task in tasks[1:]] if keys else []
        return {"successor_keys": keys, "earlier_tasks": names}

    def _refuse_revoked_tokens(self, new_sites: Sequence[NewSite]) -> None:
        """After a recovery, only the cluster directory knows the revocations of a lost site."""
        if not (key := self._cluster_key):
            return
        try:
            digests = read_revoked_tokens(key.cluster_path)
        except OSError as error:
            raise InvalidInputError(f"cannot read the revoked tokens: {error}") from error
        names = {site.name for site in new_sites if site.token_sha256 in digests}
        if names and (lost_names := names - {site.name for site in self.list_sites()}):
            raise InvalidInputError(
                f"{key.cluster_path} records the tokens of {sorted(lost_names)} as revoked or "
                "replaced. Omit those sites, use their newer credentials files, or move the files "
                "aside to issue new tokens"
            )

    def _change_sites(self, path: str, requests: Sequence[Request]) -> list[SiteDetails]:
        replies = [self._post(path, request, list[SiteDetails]) for request in requests]
        return [site for reply in replies for site in reply]


def get_enrolment_batch_size(rosters: Iterable[Sequence[str] | None]) -> int:
    """Return how many sites with any of these rosters fit in one request."""
    roster_bytes = max((len(msgspec.json.encode(roster)) for roster in rosters), default=1)
    return min(MAX_SITES_PER_ENROLMENT, max(1, MAX_ROSTER_BYTES_PER_REQUEST // roster_bytes))
