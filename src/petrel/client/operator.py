"""The client of the operator API."""

import hashlib
import logging
import secrets
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Self, TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import ArrayLike

from petrel.client.errors import ProblemError
from petrel.client.proxy_set import ProxySet, download_proxy_set, fetch_proxy_set_info
from petrel.client.transport import Transport
from petrel.protocol import admin_messages as messages
from petrel.protocol.accounting import PrivacyReport
from petrel.protocol.admin_messages import MAX_SITES_PER_REQUEST, SiteDetails
from petrel.protocol.cluster_key import (
    CHALLENGE_HEADER,
    PROOF_HEADER,
    ClusterKey,
    create_proof,
    find_cluster_key,
)
from petrel.protocol.credentials import Credentials, generate_token, hash_token, read_credentials
from petrel.protocol.errors import ErrorCode, InvalidInputError, PetrelError
from petrel.protocol.history_messages import SiteHistories, VersionHistory, VersionSummary
from petrel.protocol.messages import Manifest, ProxySetInfo, RoundInfo
from petrel.protocol.node_messages import MembershipReport, NewNode, NodeRemoval
from petrel.protocol.privacy_events import (
    PrivacyEvent,
    record_privacy_event,
    select_spending_settings,
)
from petrel.protocol.proxy_set_description import ProxySetDescription
from petrel.protocol.proxy_set_updates import ProxySetChange, ProxySetUpdate, StoredImageIds
from petrel.protocol.reference_labels import ReferenceLabels, ReferenceLabelsReport
from petrel.protocol.request_ids import ACTION_COUNT_HEADER, REQUEST_ID_HEADER
from petrel.protocol.revoked_tokens import read_revoked_tokens, record_revoked_tokens
from petrel.protocol.signing_keys import SigningKey
from petrel.tables.containers import convert_with_masks, describe_array_labels, is_table

T = TypeVar("T")
MAX_ROSTER_BYTES_PER_REQUEST = 1_000_000
"""The rest of a body's 1 MiB is for the names and tokens."""
PROBE_CHALLENGE = "none"
"""No cluster has this challenge, so a request that needs the key is refused with the real one."""

logger = logging.getLogger(__name__)


class OperatorClient:
    """Every call is idempotent, fails over between nodes, and takes effect at most once.

    Calls raise ProblemError if the cluster refuses, and TransportError if no node answers. A call
    on more than MAX_SITES_PER_REQUEST sites is atomic for each batch of that size. Without
    `cluster_key`, changes that could expose a site are refused; see docs/privacy.md.
    """

    def __init__(
        self,
        credentials: Credentials,
        *,
        cluster_key: ClusterKey | None = None,
        retry_seconds: float = 10,
    ) -> None:
        self.credentials = credentials
        self._cluster_key = cluster_key
        self._downloaded_set_id: str | None = None
        self.transport = Transport(credentials, retry_seconds=retry_seconds)

    @classmethod
    def from_credentials(
        cls,
        path: str | Path,
        *,
        cluster_directory: str | Path | None = None,
        retry_seconds: float = 10,
    ) -> Self:
        """Use the cluster key in `cluster_directory`, else any that is beside `path`."""
        credentials = read_credentials(Path(path))
        key = find_cluster_key(Path(path), Path(cluster_directory) if cluster_directory else None)
        return cls(credentials, cluster_key=key, retry_seconds=retry_seconds)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self.transport.close()

    def create_credentials(self, name: str, token: str | None = None) -> Credentials:
        """Return credentials for this cluster, which work once their token is enrolled."""
        token = token or generate_token()
        endpoints = self.transport.list_issuable_endpoints()
        credentials = replace(self.credentials, endpoints=endpoints, preferred_endpoint_index=None)
        return replace(credentials, name=name, token=token)

    def get_proxy_set(self) -> ProxySetInfo:
        """Describe the newest set, to which rosters and reference labels refer."""
        return fetch_proxy_set_info(self.transport)

    def download_proxy_set(self) -> ProxySet:
        proxy_set = download_proxy_set(self.get_proxy_set(), self.transport)
        self._downloaded_set_id = proxy_set.id
        return proxy_set

    def prepare_proxy_set_update(self, image_id_file: bytes, findings: list[str]) -> ProxySetUpdate:
        """Send a successor's image IDs, each with a newline. That changes nothing yet."""
        predecessor, challenge = self.get_proxy_set(), PROBE_CHALLENGE
        while True:
            try:
                stored = self._send_image_ids(image_id_file, challenge)
                return ProxySetUpdate(predecessor.id, stored.name, findings)
            except ProblemError as error:
                if error.headers.get(CHALLENGE_HEADER, challenge) == challenge:
                    raise
                challenge = error.headers[CHALLENGE_HEADER]

    def update_proxy_set(self, update: ProxySetUpdate, is_preview: bool = False) -> ProxySetChange:
        """Replace the proxy set from the next round, or only describe that."""
        change = self._post("proxy-set", replace(update, is_preview=is_preview), ProxySetChange)
        if self._downloaded_set_id and not is_preview:
            self._downloaded_set_id = change.id  # The caller has the order that it sent.
        return change

    def set_proxy_set_description(self, description: ProxySetDescription) -> ProxySetDescription:
        """Replace what the sites read about the images and the findings."""
        return self._post("proxy-set/description", description, ProxySetDescription)

    def list_findings(self) -> list[messages.FindingReport]:
        """Return each finding's roster size and quorum in the newest round."""
        return self._get("findings", list[messages.FindingReport])

    def count_reference_labels(self) -> ReferenceLabelsReport:
        return self._get("reference-labels", ReferenceLabelsReport)

    def set_reference_labels(self, labels: ArrayLike | None) -> ReferenceLabelsReport:
        """Replace the labels [image, finding] from the next round: 0, 1, or NaN for no label.

        None removes them. Raises InvalidInputError before it sends invalid labels.
        """
        if is_table(labels) or describe_array_labels(labels):
            raise InvalidInputError(
                f"labels is a {type(labels).__name__} with named rows or columns, which would be "
                "ignored; expected an array in the order of the proxy set. `petrel "
                "reference-labels set` matches a table by image ID"
            )
        info = self.get_proxy_set()
        if labels is not None and self._downloaded_set_id not in (None, info.id):
            raise InvalidInputError(
                f"proxy set {info.id} has replaced the downloaded set {self._downloaded_set_id}; "
                "repeat the command, or use the order of a new download_proxy_set()"
            )
        shape = (info.image_count, len(info.findings))
        array = convert_with_masks(np.empty((0, shape[1])) if labels is None else labels)
        array = np.asarray(np.ma.filled(array.astype(np.float32), np.nan))
        if labels is not None and array.shape != shape:
            raise InvalidInputError(
                f"labels has shape {array.shape}; expected [image, finding] = {shape}"
            )
        change = ReferenceLabels.from_array(array).to_change(info.id)
        return self._post("reference-labels", change, ReferenceLabelsReport)

    def get_current_round(self) -> RoundInfo:
        return self.transport.send_request("GET", "/v1/rounds/current").decode(RoundInfo)

    def get_status(self) -> messages.ClusterStatus:
        return self._get("status", messages.ClusterStatus)

    def get_membership(self) -> MembershipReport:
        return self._get("nodes", MembershipReport)

    def add_node(self, node: NewNode) -> MembershipReport:
        """Register a node; `petrel node add` also creates its directory."""
        return self._post("nodes", node, MembershipReport)

    def remove_node(self, node_id: int) -> MembershipReport:
        """Start to drain and remove a node. `get_membership` shows when that is done."""
        return self._post("nodes/remove", NodeRemoval(node_id), MembershipReport)

    def add_sites(
        self,
        names: Sequence[str],
        rosters: Sequence[Sequence[str] | None] | None = None,
        *,
        tokens: Sequence[str] | None = None,
        first_round: int | None = None,
    ) -> list[Credentials]:
        """Enrol sites. A roster lists the approved findings by name; None approves all.

        A repeated call succeeds if it passes the same `tokens`. Rosters of over 20 KB make the
        atomic batches smaller.
        """
        tokens = tokens or [generate_token() for _ in names]
        new_sites = [
            messages.NewSite(name, hash_token(token), None if roster is None else list(roster))
            for name, token, roster in zip(
                names, tokens, rosters or [None] * len(names), strict=True
            )
        ]
        self._refuse_revoked_tokens(new_sites)
        batches = _split_batches(new_sites, get_enrolment_batch_size(s.findings for s in new_sites))
        requests = [messages.SiteEnrolment(batch, first_round) for batch in batches]
        successor_keys = self._fetch_successor_keys()
        return [
            replace(
                self.create_credentials(site.name, token),
                preferred_endpoint_index=site.index,
                successor_keys=successor_keys,
            )
            for site, token in zip(self._change_sites("sites", requests), tokens, strict=True)
        ]

    def list_sites(self) -> list[SiteDetails]:
        return self._get("sites", list[SiteDetails])

    def revoke_sites(self, names: Sequence[str]) -> list[SiteDetails]:
        requests = [messages.SiteSelection(batch) for batch in _split_batches(names)]
        sites = self._change_sites("sites/revoke", requests)
        self._copy_revoked_tokens()
        return sites

    def suspend_sites(self, names: Sequence[str]) -> list[SiteDetails]:
        """Ignore the sites' votes in every round that closes from now on."""
        requests = [messages.SiteSelection(batch) for batch in _split_batches(names)]
        return self._change_sites("sites/suspend", requests)

    def resume_sites(self, names: Sequence[str]) -> list[SiteDetails]:
        requests = [messages.SiteSelection(batch) for batch in _split_batches(names)]
        return self._change_sites("sites/resume", requests)

    def rotate_site_token(self, name: str, token: str | None = None) -> Credentials:
        """Replace the site's token; the previous one stops working at once."""
        successor_keys = self._fetch_successor_keys()
        credentials = replace(self.create_credentials(name, token), successor_keys=successor_keys)
        request = messages.TokenRotation(name, hash_token(credentials.token))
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
            messages.RosterChange(batch, findings, previous_findings)
            for batch in _split_batches(names)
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
            messages.SiteSchedule(batch, first_round, last_round, cancel_departure)
            for batch in _split_batches(names)
        ]
        return self._change_sites("sites/schedule", requests)

    def get_site_categories(self) -> messages.SiteCategories:
        return self._get("sites/categories", messages.SiteCategories)

    def add_operator(
        self, name: str, role: messages.OperatorRole = "operator", token: str | None = None
    ) -> Credentials:
        credentials = self.create_credentials(name, token)
        request = messages.NewOperator(name, role, hash_token(credentials.token))
        self._post("operators", request, list[messages.OperatorDetails])
        return self.create_credentials(name, credentials.token)

    def list_operators(self) -> list[messages.OperatorDetails]:
        return self._get("operators", list[messages.OperatorDetails])

    def revoke_operator(self, name: str) -> list[messages.OperatorDetails]:
        request = messages.OperatorRevocation(name)
        try:
            operators = self._post("operators/revoke", request, list[messages.OperatorDetails])
        except ProblemError as error:
            if error.code is ErrorCode.INVALID_TOKEN and name == self.credentials.name:
                self._copy_revoked_tokens()  # An earlier copy of the request may have committed.
            raise
        self._copy_revoked_tokens()
        return operators

    def recover_operator(self, *, keep_other_tokens: bool = False) -> list[str]:
        """Make this client's token the only operator's; return the revoked names. Needs the key.

        It also revokes read-only tokens, unless `keep_other_tokens`.
        """
        query = "" if keep_other_tokens else "?revoke_other_tokens=true"
        path = f"/v1/operator-recovery/{hash_token(self.credentials.token)}{query}"
        names = self._send_signed(path, None, list[str])
        self._copy_revoked_tokens()
        return names

    def list_key_generations(self) -> list[messages.KeyGeneration]:
        return self._get("keys", list[messages.KeyGeneration])

    def stage_key(self, staging: messages.KeyStaging) -> list[messages.KeyGeneration]:
        """Return the generations in use."""
        return self._post("keys/stage", staging, list[messages.KeyGeneration])

    def rotate_keys(self, generation: messages.KeyGeneration) -> None:
        self._post("keys/rotate", generation, list[messages.KeyGeneration])

    def get_round(self, round_number: int) -> messages.RoundReport:
        return self._get(f"rounds/{round_number}", messages.RoundReport)

    def forecast_round(self, round_number: int) -> messages.RoundForecast:
        return self._get(f"rounds/{round_number}/forecast", messages.RoundForecast)

    def close_round(self, round_number: int) -> messages.RoundReport:
        """Needs the cluster key and, before the round's window, a writable cluster directory."""

        def describe_event() -> PrivacyEvent | None:
            current = self.get_current_round()
            is_early = (current.round, current.state) == (round_number, "scheduled")
            return PrivacyEvent(round_number, is_early_close=True) if is_early else None

        path = f"/v1/admin/rounds/{round_number}/close"
        return self._send_signed(path, None, messages.RoundReport, describe_event)

    def abandon_round(self, round_number: int) -> messages.RoundReport:
        return self._post(f"rounds/{round_number}/abandon", None, messages.RoundReport)

    def pause_rounds(self, reason: str = "") -> messages.Pause:
        """Close and publish no round until `resume_rounds`. Uploads are still saved."""
        return self._post("pause", messages.PauseRequest(reason), messages.Pause)

    def resume_rounds(self, *, publish_suspended: bool = False) -> None:
        """Raises ProblemError while a closed round has suspended sites' votes, unless allowed."""
        query = "?publish_suspended=true" if publish_suspended else ""
        self._post(f"resume{query}", None, object)

    def retract_teachers(self, first_version: int, reason: str) -> Manifest:
        """Retract `first_version` and all later versions; return the latest manifest."""
        request = messages.RetractionRequest(first_version, reason)

        def describe_event() -> PrivacyEvent:
            return PrivacyEvent(self.get_settings().next_round, retracted_version=first_version)

        return self._send_signed("/v1/admin/teachers/retract", request, Manifest, describe_event)

    def get_settings(self) -> messages.SettingsReport:
        return self._get("settings", messages.SettingsReport)

    def set_settings(self, values: Mapping[str, Any]) -> messages.SettingsReport:
        request = messages.SettingsChange(dict(values))

        def describe_event() -> PrivacyEvent | None:
            # The cluster has validated the values, which may be text.
            changes = select_spending_settings(values)
            settings = msgspec.convert(changes, dict[str, float], strict=False)
            if not settings:
                return None
            # Windows begin at multiples of the period, so any new period can begin one at once.
            is_early_close = "round.period_seconds" in settings
            return PrivacyEvent(self.get_settings().next_round, settings, is_early_close)

        path = "/v1/admin/settings"
        return self._send_signed(path, request, messages.SettingsReport, describe_event)

    def get_privacy_report(self) -> PrivacyReport | None:
        """Return the loss so far, lost histories included; None before the first version."""
        return self._get("privacy", PrivacyReport | None)  # type: ignore[arg-type]

    def list_teachers(self, count: int = 48) -> list[Manifest]:
        """Return the manifests of the last `count` versions, oldest first."""
        manifests: list[Manifest] = []
        while page_size := min(count - len(manifests), messages.MAX_LISTED_VERSIONS):
            query = f"count={page_size}" + (f"&before={manifests[0].version}" if manifests else "")
            page = self._get(f"teachers?{query}", list[Manifest])
            manifests[:0] = page
            if len(page) < page_size:
                break
        return manifests

    def get_version_history(self, count: int = 24) -> VersionHistory:
        """Return the figures of the last `count` versions, oldest first, and the alerts."""
        versions: list[VersionSummary] = []
        while True:
            page_size = min(count - len(versions), messages.MAX_LISTED_VERSIONS)
            query = f"count={page_size}" + (f"&before={versions[0].version}" if versions else "")
            page = self._get(f"history/versions?{query}", VersionHistory)
            versions[:0] = page.versions
            if len(page.versions) < page_size or len(versions) == count:
                return VersionHistory(versions, page.alerts)

    def get_site_histories(self) -> SiteHistories:
        return self._get("history/sites", SiteHistories)

    def accept_teacher(self, version: int) -> None:
        """End the alerts, and measure drift from `version`, which must be the last recorded one."""
        self._post("teachers/accept", messages.Acceptance(version), object)

    def get_fork_report(
        self, last_lost_version: int | None = None, last_common_version: int | None = None
    ) -> messages.ForkReport | None:
        """Return the fork that stops publication, and what its acknowledgement would record."""
        values = {
            "last_lost_version": last_lost_version,
            "last_common_version": last_common_version,
        }
        query = {name: value for name, value in values.items() if value is not None}
        response = self.transport.send_request("GET", "/v1/admin/fork", query=query)
        return None if response.body == b"null" else response.decode(messages.ForkReport)

    def assess_fork(self, assumptions: messages.ForkAssumptions) -> messages.ForkReport | None:
        """Like `get_fork_report`. With a cluster directory's lists, it needs an operator."""
        if assumptions.recoveries or assumptions.privacy_events:
            response = self.transport.send_request(
                "POST", "/v1/admin/fork/assess", json=assumptions
            )
        else:
            values = msgspec.to_builtins(assumptions).items()
            query = {name: value for name, value in values if value not in (None, [])}
            response = self.transport.send_request("GET", "/v1/admin/fork", query=query)
        return None if response.body == b"null" else response.decode(messages.ForkReport)

    def declare_fork(self) -> None:
        self._post("fork/declare", None, object)

    def dismiss_fork(self) -> None:
        self._post("fork/dismiss", None, object)

    def repeat_revocations(self, digests: Iterable[str]) -> None:
        """Invalidate the tokens of `digests` that a rollback has revived. It needs the key."""
        missing_digests = set(digests).difference(self._fetch_revoked_tokens())
        for batch in _split_batches(sorted(missing_digests)):
            self._post("fork/revoke-tokens", messages.RevokedTokens(batch), object)

    def acknowledge_fork(self, request: messages.ForkAcknowledgement) -> messages.LostHistory:
        return self._post("fork/acknowledge", request, messages.LostHistory)

    def confirm_recovery(self, *, publish_suspended: bool = False) -> None:
        """Resume after a restore, once its lost changes are repeated. It needs the cluster key."""
        self._post("recovery/confirm", messages.RecoveryConfirmation(publish_suspended), object)

    def prune_teachers(self, first_kept_version: int) -> messages.PruneResult:
        request = messages.PruneRequest(first_kept_version)
        return self._post("teachers/prune", request, messages.PruneResult)

    def iterate_audit_entries(self) -> Iterator[messages.AuditEntry]:
        page_index: int | None = 0
        while page_index is not None:
            page = self._get(f"audit?page={page_index}", messages.AuditPage)
            yield from page.entries
            page_index = page.next_page

    def is_token_revoked(self, token: str) -> bool:
        """Whether the cluster or its directory lists `token` as revoked. Raises OSError too."""
        digest, key = hash_token(token), self._cluster_key
        if key and digest in read_revoked_tokens(key.cluster_path):
            return True
        try:
            return digest in self._fetch_revoked_tokens()
        except ProblemError as error:
            if error.code is not ErrorCode.NOT_FOUND:  # Release 0.3.0 keeps no list.
                raise
            return False

    def _send_image_ids(self, image_id_file: bytes, challenge: str) -> StoredImageIds:
        path = f"/v1/admin/proxy-set/image-ids?sha256={hashlib.sha256(image_id_file).hexdigest()}"
        key = self._cluster_key
        headers = {PROOF_HEADER: create_proof(key, challenge, path, b"")} if key else {}
        return self.transport.call_with_retries(
            lambda endpoint: self.transport.send_once(
                endpoint, "PUT", path, headers=headers, body=image_id_file
            )
        ).decode(StoredImageIds)

    def _fetch_successor_keys(self) -> list[SigningKey]:
        try:
            return self.transport.send_request("GET", "/v1/signing-keys").decode(list[SigningKey])
        except ProblemError as error:
            if error.code is not ErrorCode.NOT_FOUND:  # Release 0.1.0 cannot rotate keys.
                raise
            return []

    def _fetch_revoked_tokens(self) -> list[str]:
        """A token that has just revoked itself cannot read the list, and knows only its digest."""
        try:
            return self._get("revoked-tokens", list[messages.Sha256])
        except ProblemError as error:
            if error.code is not ErrorCode.INVALID_TOKEN:
                raise
            return [hash_token(self.credentials.token)]

    def _refuse_revoked_tokens(self, new_sites: Sequence[messages.NewSite]) -> None:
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

    def _copy_revoked_tokens(self) -> None:
        """Record them in the cluster directory. A failure must not hide a committed revocation."""
        if key := self._cluster_key:
            try:
                record_revoked_tokens(key.cluster_path, self._fetch_revoked_tokens())
            except (OSError, PetrelError) as error:
                logger.warning(
                    "The revoked tokens are not recorded in %s, so a restore can revive them: %s",
                    key.cluster_path,
                    error,
                )

    def _change_sites(self, path: str, requests: Sequence[messages.Request]) -> list[SiteDetails]:
        replies = [self._post(path, request, list[SiteDetails]) for request in requests]
        return [site for reply in replies for site in reply]

    def _get(self, path: str, response_type: type[T]) -> T:
        return self.transport.send_request("GET", f"/v1/admin/{path}").decode(response_type)

    def _post(self, path: str, request: msgspec.Struct | None, response_type: type[T]) -> T:
        return self._send_signed(f"/v1/admin/{path}", request, response_type)

    def _send_signed(
        self,
        path: str,
        request: msgspec.Struct | None,
        response_type: type[T],
        describe_event: Callable[[], PrivacyEvent | None] = lambda: None,
    ) -> T:
        """Sign with the cluster key, if any. The cluster names the challenge if it needs one.

        The event is in the cluster directory before the first proof that can authorize the request.
        """
        challenge, headers = PROBE_CHALLENGE, {REQUEST_ID_HEADER: secrets.token_hex(16)}
        body = b"" if request is None else msgspec.json.encode(request)
        while True:
            if key := self._cluster_key:
                headers[PROOF_HEADER] = create_proof(key, challenge, path, body)
            try:
                response = self.transport.send_request("POST", path, headers=headers, json=request)
                return response.decode(response_type)
            except ProblemError as error:
                # Each further iteration follows another operator's committed change.
                count = headers.get(ACTION_COUNT_HEADER)
                new_challenge = error.headers.get(CHALLENGE_HEADER, challenge)
                new_count = error.headers.get(ACTION_COUNT_HEADER, count)
                if (new_challenge, new_count) == (challenge, count):
                    raise
            if (
                key
                and challenge == PROBE_CHALLENGE != new_challenge
                and (event := describe_event())
            ):
                record_privacy_event(key.cluster_path, event)
            # A new dictionary, because an abandoned attempt may not have sent its headers yet.
            challenge, headers = new_challenge, dict(headers)
            if new_count is not None:
                headers[ACTION_COUNT_HEADER] = new_count


def get_enrolment_batch_size(rosters: Iterable[Sequence[str] | None]) -> int:
    """Return how many sites with any of these rosters fit in one request."""
    roster_bytes = max((len(msgspec.json.encode(roster)) for roster in rosters), default=1)
    return min(MAX_SITES_PER_REQUEST, max(1, MAX_ROSTER_BYTES_PER_REQUEST // roster_bytes))


def _split_batches(items: Sequence[T], size: int = MAX_SITES_PER_REQUEST) -> list[list[T]]:
    return [list(items[start : start + size]) for start in range(0, len(items), size)]
