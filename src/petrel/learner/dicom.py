"""DICOM's display pipeline: the modality transform, the VOI transform and the polarity."""

import io
from typing import Any

import numpy as np
import pydicom
from numpy.typing import NDArray
from pydicom.pixels.processing import apply_color_lut, apply_modality_lut, apply_voi
from pydicom.uid import UID, ExplicitVRBigEndian, ExplicitVRLittleEndian, ImplicitVRLittleEndian

PREAMBLE_SIZE = 128
HEADERLESS_PREFIXES = (b"\x02\x00", b"\x08\x00", b"\x00\x08")
"""Without a preamble, a file starts with the group number of its first attribute."""
TRANSFER_SYNTAXES: dict[Any, UID] = {
    (True, True): ImplicitVRLittleEndian,
    (False, True): ExplicitVRLittleEndian,
    (False, False): ExplicitVRBigEndian,
}
"""By (is_implicit_vr, is_little_endian)."""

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
    if dataset.get("ModalityLUTSequence"):
        values = apply_modality_lut(stored_values, dataset).astype(np.float32)
    else:
        values = stored_values.astype(np.float32) * (_get_number(dataset, "RescaleSlope") or 1)
        values += _get_number(dataset, "RescaleIntercept") or 0
    if dataset.get("VOILUTSequence"):
        bit_count = dataset.VOILUTSequence[0].LUTDescriptor[2]
        return _scale_by_bit_count(apply_voi(np.rint(values).astype(np.int32), dataset), bit_count)
    center, width = _get_number(dataset, "WindowCenter"), _get_number(dataset, "WindowWidth")
    if center is not None and width is not None and width > 0:
        return _apply_window(values, center, width, dataset.get("VOILUTFunction"))
    if stored_values.dtype == np.uint8:
        return _scale_by_bit_count(stored_values, dataset.BitsStored)
    is_content = stored_values != dataset.get("PixelPaddingValue")
    content = values[is_content] if is_content.any() else values
    return np.asarray((values - content.min()) / (np.ptp(content) or 1))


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
