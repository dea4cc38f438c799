"""DICOM's display pipeline: the modality transform, the VOI transform and the polarity."""

import io
from typing import Any

import numpy as np
import pydicom
from numpy.typing import NDArray
from pydicom.encaps import generate_fragments
from pydicom.pixels.processing import apply_color_lut
from pydicom.uid import (
    UID,
    ExplicitVRBigEndian,
    ExplicitVRLittleEndian,
    ImplicitVRLittleEndian,
    JPEGLSTransferSyntaxes,
    JPEGTransferSyntaxes,
)

PREAMBLE_SIZE = 128
HEADERLESS_PREFIXES = (b"\x02\x00", b"\x08\x00", b"\x00\x08")
"""Without a preamble, a file starts with the group number of its first attribute."""
TRANSFER_SYNTAXES: dict[Any, UID] = {
    (True, True): ImplicitVRLittleEndian,
    (False, True): ExplicitVRLittleEndian,
    (False, False): ExplicitVRBigEndian,
}
"""By (is_implicit_vr, is_little_endian)."""

JPEG_END_MARKER = b"\xff\xd9"

Intensities = NDArray[np.floating]


def render_dicom(content: bytes) -> Intensities:
    """Return [row, column] or [row, column, 3]; at most 0 is black, and at least 1 is white."""
    dataset = _read_dataset(content)
    stored_values: NDArray[Any] = dataset.pixel_array
    interpretation = dataset.PhotometricInterpretation
    if interpretation == "PALETTE COLOR":
        colors: NDArray[Any] = apply_color_lut(stored_values, dataset)[..., :3]
        return _scale_by_bit_count(colors, 16 if colors.max() > 255 else 8)
    if not interpretation.startswith("MONOCHROME"):
        return _scale_by_bit_count(stored_values, dataset.BitsStored)
    intensities = _apply_grayscale_transforms(stored_values, dataset)
    is_inverted = interpretation == "MONOCHROME1" or (
        dataset.get("PresentationLUTShape") == "INVERSE"
    )
    return 1 - intensities if is_inverted else intensities


def _read_dataset(content: bytes) -> pydicom.Dataset:
    if not (content.startswith(b"DICM", PREAMBLE_SIZE) or content.startswith(HEADERLESS_PREFIXES)):
        raise ValueError("the format is not PNG, JPEG or DICOM")
    dataset = pydicom.dcmread(io.BytesIO(content), force=True)
    if "Rows" not in dataset:
        raise ValueError("the DICOM file is truncated, or has no image")
    if (frame_count := int(dataset.get("NumberOfFrames") or 1)) > 1:
        raise ValueError(f"the DICOM file has {frame_count} frames; expected 1")
    if not dataset.file_meta.get("TransferSyntaxUID"):
        dataset.file_meta.TransferSyntaxUID = TRANSFER_SYNTAXES[dataset.original_encoding]
    if dataset.file_meta.TransferSyntaxUID in (*JPEGTransferSyntaxes, *JPEGLSTransferSyntaxes):
        # The decoders fill the rest of a truncated stream with a constant.
        if JPEG_END_MARKER not in b"".join(generate_fragments(dataset.PixelData)):
            raise ValueError("the DICOM file's JPEG stream is truncated")
    elif (bit_count := dataset.get("BitsStored", 64)) < dataset.BitsAllocated and (
        high_bit := dataset.get("HighBit") or 0
    ) >= bit_count:
        raise ValueError(f"the DICOM file's High Bit is {high_bit}; expected {bit_count - 1}")
    # Enhanced CT and MR images have their transforms in functional groups.
    for group_name in ("SharedFunctionalGroupsSequence", "PerFrameFunctionalGroupsSequence"):
        for group in dataset.get(group_name, [])[:1]:
            for macro_name in ("PixelValueTransformationSequence", "FrameVOILUTSequence"):
                for attributes in group.get(macro_name, [])[:1]:
                    dataset.update(attributes)
    return dataset


def _apply_grayscale_transforms(
    stored_values: NDArray[Any], dataset: pydicom.Dataset
) -> Intensities:
    values = _apply_modality_transform(stored_values, dataset)
    if tables := dataset.get("VOILUTSequence"):
        is_signed = stored_values.dtype.kind == "f" or _compute_output_range(dataset)[0] < 0
        first_value, entries = _read_table(tables[0], dataset, is_signed)
        # Some devices declare 16 bits for entries of 12, or 8 bits for entries of 16.
        declared_count, used_count = tables[0].LUTDescriptor[2], int(entries.max()).bit_length()
        bit_count = declared_count if 0 <= declared_count - used_count <= 1 else max(used_count, 8)
        return _scale_by_bit_count(
            _look_up_values(np.rint(values), first_value, entries), bit_count
        )
    center, width = _get_number(dataset, "WindowCenter"), _get_number(dataset, "WindowWidth")
    if center is not None and width is not None and width > 0:
        return _apply_window(values, center, width, dataset.get("VOILUTFunction"))
    if stored_values.dtype == np.uint8:
        black, white = _compute_output_range(dataset)
    else:
        content = values[~_find_padding(stored_values, dataset)]
        black, white = (content.min(), content.max()) if content.size else (0, 0)
    return np.asarray((values - black) / (white - black or 1))


def _apply_modality_transform(stored_values: NDArray[Any], dataset: pydicom.Dataset) -> Intensities:
    if tables := dataset.get("ModalityLUTSequence"):
        table = _read_table(tables[0], dataset, is_signed=dataset.PixelRepresentation == 1)
        return _look_up_values(stored_values, *table).astype(np.float32)
    values = stored_values.astype(np.float32) * (_get_number(dataset, "RescaleSlope") or 1)
    values += _get_number(dataset, "RescaleIntercept") or 0
    return values


def _compute_output_range(dataset: pydicom.Dataset) -> tuple[float, float]:
    """Return the least and the greatest possible result of the modality transform."""
    level_count = 2 ** min(dataset.BitsStored, 16)
    levels = np.arange(level_count) - dataset.PixelRepresentation * level_count // 2
    values = _apply_modality_transform(levels, dataset)
    return float(values.min()), float(values.max())


def _read_table(
    table: pydicom.Dataset, dataset: pydicom.Dataset, is_signed: bool
) -> tuple[int, NDArray[Any]]:
    """Return the first mapped value and the entries. `is_signed` describes the table's input."""
    entry_count, first_value = table.LUTDescriptor[0] % 2**16 or 2**16, table.LUTDescriptor[1]
    is_implicit, is_little_endian = dataset.original_encoding
    if is_implicit or is_signed:  # The file need not state the sign; PS3.3 C.11.2.1.1 does.
        first_value = (first_value + is_signed * 2**15) % 2**16 - is_signed * 2**15
    if isinstance(content := table.LUTData, bytes):
        is_packed = table.LUTDescriptor[2] == 8 and len(content) < 2 * entry_count
        content = np.frombuffer(
            content, "u1" if is_packed else "<u2" if is_little_endian else ">u2"
        )
    if len(entries := np.ravel(content)) < entry_count:
        raise ValueError(f"a lookup table has {len(entries)} entries; expected {entry_count}")
    return first_value, entries[:entry_count]


def _look_up_values(values: NDArray[Any], first_value: int, entries: NDArray[Any]) -> NDArray[Any]:
    """pydicom computes the indices in the entries' or the pixels' type, which overflows."""
    return np.asarray(entries.take(values.astype(np.intp) - first_value, mode="clip"))


def _find_padding(stored_values: NDArray[Any], dataset: pydicom.Dataset) -> NDArray[np.bool_]:
    if (value := _get_number(dataset, "PixelPaddingValue")) is None:
        return np.zeros(stored_values.shape, np.bool_)
    limit = _get_number(dataset, "PixelPaddingRangeLimit")
    low, high = sorted([int(value), int(value if limit is None else limit)])
    return (stored_values >= low) & (stored_values <= high)


def _apply_window(
    values: Intensities, center: float, width: float, function: str | None
) -> Intensities:
    """PS3.3 C.11.2.1.2, with the output range [0, 1]. pydicom's range varies with the file."""
    if function == "SIGMOID":
        return np.asarray(0.5 + np.tanh(2 * (values - center) / width) / 2)
    if function == "LINEAR_EXACT" or width <= 1:
        return (values - center) / width + 0.5
    return (values - (center - 0.5)) / (width - 1) + 0.5


def _get_number(dataset: pydicom.Dataset, keyword: str) -> float | None:
    """Return the attribute's first value, or None if it is absent or empty."""
    value = dataset.get(keyword)
    return None if value in (None, "") else float(np.ravel(value)[0])


def _scale_by_bit_count(values: NDArray[Any], bit_count: int) -> Intensities:
    return values.astype(np.float32) / np.float32(2**bit_count - 1)
