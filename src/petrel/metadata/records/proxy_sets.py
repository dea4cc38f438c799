"""The records of proxy sets and their reference labels."""

from msgspec import Struct

from petrel.etcd.transaction import Table
from petrel.protocol.proxy_images import SignedIndex
from petrel.protocol.proxy_set_description import ProxySetDescription


class ProxySet(Struct, frozen=True):
    """One of the cluster's proxy sets. It is never deleted.

    Only `blob_round` can change and, if a recovery renumbers the rounds, a future `first_round`.
    An image or a finding has the same *key* in every set. Keys count up in the order of addition,
    so those of set 0 are its rows and columns. `image_key_count` includes withdrawn images.
    """

    number: int
    id: str
    image_count: int
    findings: list[str]
    finding_keys: list[int]
    image_key_count: int
    first_round: int
    blob_round: int = 0
    image_ids_sha256: str | None = None
    """None for set 0 until a node or an operator has supplied the file."""
    image_keys_sha256: str | None = None
    withdraws_images: bool | None = None
    """Whether it lacks an image of the round before `first_round`. None before format 4."""

    @property
    def shape(self) -> tuple[int, int]:
        return self.image_count, len(self.findings)


class ReferenceLabelSet(Struct, frozen=True):
    """`id` is a keyed digest of the labels. The counts are by finding."""

    id: str
    image_count: int
    positive_counts: list[int]
    negative_counts: list[int]


class LabelOrigin(Struct, frozen=True):
    """The reference labels, and their proxy set, before the updates made in `round_number`."""

    round_number: int
    label_set_id: str | None
    proxy_set_number: int


PROXY_SETS = Table("proxy-sets", ProxySet, "task")
"""By number. node.toml describes set 0 until its image IDs are stored."""
PROXY_IMAGES = Table("proxy-images", SignedIndex, "task")
PROXY_SET_DESCRIPTION = Table("proxy-set-description", ProxySetDescription, "task")
REFERENCE_LABELS = Table("reference-labels", bytes, "task")
"""By ID: an encrypted ReferenceLabelsChange, at least while ROUNDS or LABEL_ORIGIN names it."""
NEXT_REFERENCE_LABELS = Table("next-reference-labels", ReferenceLabelSet, "task")
LABEL_ORIGIN = Table("label-origin", LabelOrigin, "task")
"""What NEXT_REFERENCE_LABELS was converted from. It applies while its round is open."""
