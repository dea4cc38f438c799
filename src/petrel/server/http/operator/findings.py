"""The operator API for the findings: their description, quorums and reference labels."""

from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.proxy_sets.reference_labels import replace_reference_labels
from petrel.metadata.proxy_sets.updates import set_description
from petrel.metadata.rounds.queries import RoundRule, get_newest_round, get_settings
from petrel.protocol.errors import ConflictError, InvalidInputError
from petrel.protocol.names import match_findings
from petrel.protocol.operator.status import FindingReport
from petrel.protocol.proxy_set_description import ProxySetDescription
from petrel.protocol.reference_labels import (
    NEGATIVE,
    POSITIVE,
    ReferenceLabels,
    ReferenceLabelsChange,
    ReferenceLabelsReport,
)
from petrel.server.concurrency import run_on_cpu
from petrel.server.history.category_table import CategoryTable
from petrel.server.http.access import Caller
from petrel.server.http.operator import reports
from petrel.server.http.operator.actions import OperatorActions, operator_route, require_cluster_key
from petrel.server.proxy_sets import ProxySets
from petrel.server.round_plans import REFERENCE_LABELS_PURPOSE
from petrel.storage.encryption import Keyring


@dataclass(frozen=True)
class FindingHandlers:
    proxy_sets: ProxySets
    store: MetadataStore
    keyring: Keyring
    rule: RoundRule
    actions: OperatorActions

    @operator_route("POST", "proxy-set/description")
    async def set_description(
        self, caller: Caller, body: ProxySetDescription
    ) -> ProxySetDescription:
        """Replace the description. This needs the cluster key."""
        await self.store.read_snapshot()
        findings = self.proxy_sets.get_newest_set().findings
        definitions = {match_findings([n], findings)[0]: text for n, text in body.findings.items()}
        if len(definitions) < len(body.findings):
            raise InvalidInputError("findings defines one finding under two spellings")
        description = replace(body, findings=definitions)
        await self.actions.run_action(caller, set_description, description)
        return description

    @operator_route("GET", "findings")
    async def list_findings(self) -> list[FindingReport]:
        """Each finding's roster size and quorum in the newest round."""
        snapshot = await self.store.read_snapshot()
        findings = self.proxy_sets.get_current_set().findings
        categories = CategoryTable.create_empty()
        return await run_on_cpu(
            reports.describe_unpublished_findings, snapshot, findings, self.rule, categories
        )

    @operator_route("GET", "reference-labels")
    async def count_reference_labels(self) -> ReferenceLabelsReport:
        """The number of reference labels of each finding. The labels are never returned."""
        snapshot = await self.store.read_snapshot()
        findings = self.proxy_sets.get_newest_set().findings
        zeros = [0] * len(findings)
        empty_set = records.ReferenceLabelSet("", 0, zeros, zeros)
        label_set = snapshot.get(records.NEXT_REFERENCE_LABELS) or empty_set
        return ReferenceLabelsReport(
            get_newest_round(snapshot).number + 1,
            label_set.image_count,
            dict(zip(findings, label_set.positive_counts, strict=True)),
            dict(zip(findings, label_set.negative_counts, strict=True)),
        )

    @operator_route("POST", "reference-labels")
    async def set_reference_labels(
        self, caller: Caller, body: ReferenceLabelsChange
    ) -> ReferenceLabelsReport:
        """Replace or remove the reference labels, from the next round."""
        if body.proxy_set != (newest := self.proxy_sets.get_newest_set()).id:
            raise ConflictError(f"proxy_set is not the cluster's newest, which is {newest.id}")
        labels = ReferenceLabels.from_change(body)
        if get_settings(self.store.snapshot).aggregation.has_classes:
            labels.check_exclusive_classes()
        sealed = seal_reference_labels(self.keyring, labels, newest)
        if body.image_indices:
            # Otherwise a correct guess of the labels would succeed, because it writes nothing.
            reason = "a change of the reference labels can expose a site"
            require_cluster_key(caller, self.store.snapshot, reason)
        await self.actions.run_action(caller, replace_reference_labels, newest.number, *sealed)
        return await self.count_reference_labels()


def seal_reference_labels(
    keyring: Keyring, labels: ReferenceLabels, proxy_set: records.ProxySet
) -> tuple[records.ReferenceLabelSet | None, bytes]:
    """Return the record, or None without images, and the ciphertext. Raises InvalidInputError."""
    labels.check_fit(proxy_set.image_count, proxy_set.findings)
    content = msgspec.msgpack.encode(labels.to_change(proxy_set.id))
    label_set = records.ReferenceLabelSet(
        keyring.compute_digest(REFERENCE_LABELS_PURPOSE, content.hex()).hex(),
        len(labels.image_indices),
        labels.count_labels(POSITIVE),
        labels.count_labels(NEGATIVE),
    )
    encrypted = keyring.seal(REFERENCE_LABELS_PURPOSE, content)
    return label_set if label_set.image_count else None, encrypted
