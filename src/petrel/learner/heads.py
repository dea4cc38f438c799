"""The built-in learner's checkpoint: its heads, and their export with the backbone."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from petrel.learner import ModelError
from petrel.learner.conversion import compute_backbone_digest, copy_backbone
from petrel.learner.graphs import serialize_head
from petrel.learner.inference import MODEL_FILE_NAME
from petrel.learner.recipe import Matrix
from petrel.learner.sources import ModelSource
from petrel.protocol.label_types import MULTILABEL, LabelType

HEADS_FILE_NAME = "heads.npz"


@dataclass(frozen=True)
class Heads:
    """They apply to embeddings and name their findings, so they outlast a change of proxy set."""

    findings: list[str]
    teacher_head: Matrix
    deployed_head: Matrix
    label_type: LabelType = MULTILABEL

    def select_findings(self, findings: Sequence[str]) -> "Heads":
        """An added finding gets columns of NaN."""
        columns = [self.findings.index(f) if f in self.findings else -1 for f in findings]
        teacher_head, deployed_head = (
            np.where(np.less(columns, 0), np.nan, head[:, columns])
            for head in (self.teacher_head, self.deployed_head)
        )
        return Heads(list(findings), teacher_head, deployed_head, self.label_type)


def save_heads(heads: Heads, directory: Path, source: ModelSource, cache_directory: Path) -> None:
    backbone_digest = compute_backbone_digest(source)
    np.savez(directory / HEADS_FILE_NAME, backbone_digest=backbone_digest, **vars(heads))
    prefix, suffix = serialize_head(heads.deployed_head, heads.findings, heads.label_type)
    with (directory / MODEL_FILE_NAME).open("wb") as file:
        file.write(prefix)
        copy_backbone(source, cache_directory, file)
        file.write(suffix)


def load_heads(directory: Path, source: ModelSource) -> Heads:
    with np.load(directory / HEADS_FILE_NAME) as arrays:
        if arrays["backbone_digest"] != compute_backbone_digest(source):
            raise ModelError(
                f"{directory} was trained with another backbone or preprocessing; pass its "
                "--model, or start again with another --agent-directory"
            )
        heads = Heads(arrays["findings"].tolist(), arrays["teacher_head"], arrays["deployed_head"])
        if "label_type" in arrays:  # Checkpoints of release 0.4.0 lack it.
            heads = replace(heads, label_type=arrays["label_type"].item())
        return heads
