"""Reading a site's table of private images: `path,FINDING,...`, and optionally `patient_id`."""

import os
import re
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from petrel.learner.private_paths import resolve_paths
from petrel.protocol.names import normalize_name
from petrel.tables.class_labels import (
    CLASS_COLUMN_NAMES,
    complete_class_labels,
    expand_class_column,
)
from petrel.tables.columns import (
    Selection,
    describe_unmapped_columns,
    format_names,
    map_findings,
    select_columns,
)
from petrel.tables.files import prefix_errors, read_table
from petrel.tables.options import IMAGE_ID_NAMES, ColumnOptions, TableError, TableSchema
from petrel.tables.source import LABEL_WORDS, SourceTable

PATH_NAMES = ("path", *IMAGE_ID_NAMES)
PATIENT_NAMES = ("patient_id", "patientid", "patient", "subject_id")
OTHER_PATIENT_NAME = re.compile(
    r"(patient|pat|pt|subject|participant)[._]*(ids?|number|num|no|nr)\.?|mrn"
    r"|medical[._]*record[._]*number"
)
"""It applies if no column has one of PATIENT_NAMES. R saves `Patient ID` as `Patient.ID`."""
UNCERTAIN_LABEL = -1
"""As in the tables of CheXpert and MIMIC-CXR."""
UNCERTAIN_WORDS = dict.fromkeys(["uncertain", "unknown", "u", "?"], str(UNCERTAIN_LABEL))
MAX_FILE_SIZE = 2**30


@dataclass(frozen=True)
class LabelTable:
    paths: list[str]
    directory: Path
    path_cells: list[str]
    """Relative to `directory`. Unlike `paths`, they do not depend on the files that exist."""
    patient_ids: list[str]
    """Without that column, each image is a patient of its own."""
    labels: NDArray[np.float32]
    """[image, finding]: 1, 0, or NaN for an empty or uncertain cell, or a missing column."""
    unmapped_column_problem: str | None
    """Set if a finding has no column while a column of labels is no finding: it may be misspelt."""
    patient_ids_of_0_5: list[str]
    """Those by which release 0.5.0, which knew only PATIENT_NAMES, split the table."""
    patient_column_problem: str | None = None
    """Set if no column names the patient while another is unused."""


def read_label_table(
    path: Path | None, findings: Sequence[str], options: ColumnOptions, has_classes: bool = False
) -> LabelTable:
    """A relative path in the table starts at the table's directory. Raises TableError."""
    if path is None:
        return LabelTable([], Path(), [], [], np.zeros((0, len(findings)), np.float32), None, [])
    schema = TableSchema(PATH_NAMES, [*findings, *CLASS_COLUMN_NAMES] if has_classes else findings)
    with prefix_errors(path):
        table = read_table(path, schema, options, MAX_FILE_SIZE)
        selection = select_columns(table, schema, options, _refuse_missing_path_column)
        known_ids = _pop_patient_ids(selection, PATIENT_NAMES.__contains__)
        patient_ids = known_ids
        with suppress(TableError):  # `_describe_unused_columns` then names the candidates.
            patient_ids = known_ids or _pop_patient_ids(selection, OTHER_PATIENT_NAME.fullmatch)
        if has_classes:
            uncertain_words = [*UNCERTAIN_WORDS, str(UNCERTAIN_LABEL), str(float(UNCERTAIN_LABEL))]
            selection = expand_class_column(selection, findings, uncertain_words)
        labels, has_column, problem = _read_labels(selection, findings)
        patient_problem = None if patient_ids else _describe_unused_columns(selection, findings)
        if has_classes:
            labels = complete_class_labels(labels, selection.table.describe_row, has_column)
        cells = selection.table.get_text(selection.id_column).to_pylist()
        paths = resolve_paths(path.parent, cells)
    if not any(map(os.path.exists, paths)):
        raise TableError(
            f"{path}: none of its images exists, such as {paths[0]!r}; a relative path starts at "
            "the table's directory, and --id-column selects another column of paths"
        )
    return LabelTable(
        *(paths, path.parent, cells, patient_ids or cells, labels),
        *(problem, known_ids or cells, patient_problem),
    )


def _refuse_missing_path_column(table: SourceTable, candidates: list[int]) -> int:
    raise TableError("no column is named 'path'; select the images' column with --id-column")


def _describe_unused_columns(selection: Selection, findings: Sequence[str]) -> str | None:
    columns = [
        i for i in map_findings(selection, findings)[1] if not _has_labels(selection.table, i)
    ]
    if not columns:
        return None
    return (
        "No column of the labels is named patient_id, so each image counts as a patient in the "
        f"validation. If one of {selection.format_labels(columns)} identifies the patient, pass "
        "--column NAME=patient_id; otherwise skip them with --ignore-column."
    )


def _pop_patient_ids(
    selection: Selection, is_patient_name: Callable[[str], object]
) -> list[str] | None:
    columns = [i for i, name in selection.names.items() if is_patient_name(normalize_name(name))]
    if not columns:
        return None
    if len(columns) > 1:
        raise TableError(
            f"the columns {selection.format_labels(columns)} could each identify the patient; "
            "skip all but one with --ignore-column"
        )
    if (is_empty := selection.table.find_empty_cells(columns[0])).any():
        raise TableError(
            f"{selection.table.describe_cell(int(is_empty.argmax()), columns[0])}: the cell is "
            "empty; validation is split by patient, so each row needs a patient"
        )
    del selection.names[columns[0]]
    return list(selection.table.get_text(columns[0]).to_pylist())


def _read_labels(
    selection: Selection, findings: Sequence[str]
) -> tuple[NDArray[np.float32], NDArray[np.bool_], str | None]:
    table = selection.table
    finding_indices, other_columns = map_findings(selection, findings)
    missing = [name for i, name in enumerate(findings) if i not in finding_indices.values()]
    label_columns = [index for index in other_columns if missing and _has_labels(table, index)]
    problem = describe_unmapped_columns(selection, label_columns, findings)
    if not finding_indices:
        raise TableError(problem)
    labels = np.full((table.row_count, len(findings)), np.nan, np.float32)
    for column_index, finding_index in finding_indices.items():
        labels[:, finding_index] = _parse_labels(table, column_index)
    problem = f"{problem}; no column has {format_names(missing)}"
    return labels, ~np.isin(findings, missing), problem if label_columns else None


def _has_labels(table: SourceTable, column_index: int) -> bool:
    try:
        return not np.isnan(_parse_labels(table, column_index)).all()
    except TableError:
        return False


def _parse_labels(table: SourceTable, column_index: int) -> NDArray[np.float32]:
    labels = table.parse_numbers(column_index, LABEL_WORDS | UNCERTAIN_WORDS)
    if (is_invalid := ~np.isin(labels, [0, 1, UNCERTAIN_LABEL]) & ~np.isnan(labels)).any():
        raise TableError(
            f"{table.describe_cell(int(is_invalid.argmax()), column_index)}: the label is not 1 "
            f"or 0; leave the cell empty, or write {UNCERTAIN_LABEL}, if it is uncertain"
        )
    return np.where(labels == UNCERTAIN_LABEL, np.float32(np.nan), labels)
