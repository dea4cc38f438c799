"""The operator's calls on proxy sets and reference labels."""

import hashlib

import numpy as np
from msgspec.structs import replace
from numpy.typing import ArrayLike

from petrel.client.errors import ProblemError
from petrel.client.operator.session import PROBE_CHALLENGE, OperatorSession
from petrel.client.proxy_set import ProxySet, download_proxy_set, fetch_proxy_set_info
from petrel.protocol.errors import InvalidInputError
from petrel.protocol.messages import ProxySetInfo
from petrel.protocol.operator.cluster_key import (
    CHALLENGE_HEADER,
    PROOF_HEADER,
    create_proof,
)
from petrel.protocol.operator.proxy_set_updates import (
    ProxySetChange,
    ProxySetUpdate,
    StoredImageIds,
)
from petrel.protocol.operator.status import ClusterStatus, FindingReport
from petrel.protocol.proxy_images import SignedIndex
from petrel.protocol.proxy_set_description import ProxySetDescription
from petrel.protocol.reference_labels import ReferenceLabels, ReferenceLabelsReport
from petrel.protocol.tasks import get_task_route
from petrel.tables.containers import convert_with_masks, describe_array_labels, is_table


class ProxySetCalls(OperatorSession):
    def get_proxy_set(self) -> ProxySetInfo:
        """Describe the newest set, to which rosters and reference labels refer."""
        return fetch_proxy_set_info(self.transport)

    def download_proxy_set(self) -> ProxySet:
        return download_proxy_set(self.get_proxy_set(), self.transport)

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
        return self._post("proxy-set", replace(update, is_preview=is_preview), ProxySetChange)

    def set_proxy_images(self, signed: SignedIndex) -> SignedIndex:
        """Replace the signed index of the images, from which the sites fetch them."""
        return self._post("proxy-set/images", signed, SignedIndex)

    def set_proxy_set_description(self, description: ProxySetDescription) -> ProxySetDescription:
        """Replace what the sites read about the images and the findings."""
        return self._post("proxy-set/description", description, ProxySetDescription)

    def list_findings(self) -> list[FindingReport]:
        """Return each finding's roster size and quorum in the newest round."""
        return self._get("findings", list[FindingReport])

    def count_reference_labels(self) -> ReferenceLabelsReport:
        return self._get("reference-labels", ReferenceLabelsReport)

    def set_reference_labels(
        self, labels: ArrayLike | None, proxy_set_id: str | None = None
    ) -> ReferenceLabelsReport:
        """Replace the labels [image, finding] from the next round: 0, 1, or NaN for no label.

        None removes them. Once the cluster has had several sets, a restore or a fork,
        `proxy_set_id` must name the newest set. Raises InvalidInputError before it sends invalid
        labels.
        """
        if is_table(labels) or describe_array_labels(labels):
            raise InvalidInputError(
                f"labels is a {type(labels).__name__} with named rows or columns, which would be "
                "ignored; expected an array in the order of the proxy set. `petrel "
                "reference-labels set` matches a table by image ID"
            )
        info = self.get_proxy_set()
        is_newest_order = proxy_set_id == info.id if proxy_set_id else info.number == 0
        if labels is not None and not is_newest_order:
            raise InvalidInputError(
                f"proxy set {info.id} has replaced {proxy_set_id or 'the first one'}; repeat the "
                "command, or use the order of download_proxy_set() and pass its proxy_set_id"
            )
        if labels is not None and not proxy_set_id and self._has_lost_history():
            raise InvalidInputError(
                "labels has no image IDs, and a restore or a fork may have lost a proxy set; use "
                "the order of download_proxy_set() and pass its proxy_set_id"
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

    def _has_lost_history(self) -> bool:
        return self._get("status", ClusterStatus).has_lost_history

    def _send_image_ids(self, image_id_file: bytes, challenge: str) -> StoredImageIds:
        path = f"/v1/admin/proxy-set/image-ids?sha256={hashlib.sha256(image_id_file).hexdigest()}"
        key, target = self._cluster_key, get_task_route(self.task, path)
        headers = {PROOF_HEADER: create_proof(key, challenge, target, b"")} if key else {}
        return self.transport.call_with_retries(
            lambda endpoint: self.transport.send_once(
                endpoint, "PUT", path, headers=headers, body=image_id_file
            )
        ).decode(StoredImageIds)
