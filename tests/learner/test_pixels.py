"""Decoding, checked against constructed images and the test files in pydicom's package."""

import io
import multiprocessing
import os
import signal
import struct
import zlib
from contextlib import closing
from pathlib import Path

import numpy as np
import pydicom
import pytest
from PIL import Image, ImageOps, PngImagePlugin
from pydicom.encaps import encapsulate, generate_frames
from pydicom.pixels import apply_modality_lut, apply_windowing
from pydicom.uid import ImplicitVRLittleEndian, JPEG2000Lossless, RLELossless

from petrel.learner import pixels as pixels_module
from petrel.learner.pixels import DecodingError, ImageDecoder, decode_image
from tests.expected_failures import expect_failure
from tests.learner.inputs import encode_dicom, encode_image

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

PYDICOM_FILES = Path(pydicom.__file__).parent / "data" / "test_files"
GRADIENT = np.tile(np.arange(256, dtype=np.uint8), (64, 1))
DEEP_GRADIENT = GRADIENT.astype(np.uint16)
SIZE = (256, 64)
WINDOW = {"WindowCenter": 1020.5, "WindowWidth": 2041}
"""Shows 0 to 8 * 255."""


def create_items(**attributes):
    item = pydicom.Dataset()
    item.update(attributes)
    return [item]


def create_lookup_table(values, bit_count, first_value=0, dtype="<u2"):
    [item] = items = create_items()
    item.add_new(
        "LUTDescriptor",
        "SS" if first_value < 0 else "US",
        [len(values) % 2**16, first_value, bit_count],
    )
    item.add_new("LUTData", "OW", values.astype(dtype).tobytes())
    return items


def decode_test_file(name, size=(64, 64)):
    return decode_image((PYDICOM_FILES / name).read_bytes(), size).astype(int)


def encode_rotated_image():
    exif = Image.Exif()
    exif[274] = 6  # Orientation: a viewer rotates it clockwise.
    return encode_image(np.rot90(GRADIENT), "JPEG", quality=100, exif=exif)


def save_again(content, **file_meta):
    dataset, output = pydicom.dcmread(io.BytesIO(content)), io.BytesIO()
    dataset.file_meta.update(file_meta)
    dataset.save_as(output, enforce_file_format=True)
    return output.getvalue()


def encode_16_bit_png(channels, *extra_chunks):
    values = np.dstack(channels).astype(">u2")
    color_type = {1: 0, 2: 4, 3: 2, 4: 6}[len(channels)]
    header = struct.pack(">IIBBBBB", *values.shape[1::-1], 16, color_type, 0, 0, 0)
    data = zlib.compress(b"".join(b"\0" + row.tobytes() for row in values))
    return b"\x89PNG\r\n\x1a\n" + b"".join(
        struct.pack(">I", len(chunk) - 4) + chunk + struct.pack(">I", zlib.crc32(chunk))
        for chunk in [b"IHDR" + header, *extra_chunks, b"IDAT" + data, b"IEND"]
    )


def encode_png_with_xmp():
    info, text = PngImagePlugin.PngInfo(), '<rdf:Description tiff:Orientation="6"/>'
    info.add_itxt("XML:com.adobe.xmp", text, zip=True)
    return encode_image(np.rot90(GRADIENT), pnginfo=info)


def encode_float_dicom():
    dataset, output = pydicom.dcmread(io.BytesIO(encode_dicom(GRADIENT))), io.BytesIO()
    del dataset.PixelData, dataset.BitsStored, dataset.HighBit, dataset.PixelRepresentation
    dataset.BitsAllocated, dataset.FloatPixelData = 32, GRADIENT.astype("<f4").tobytes()
    dataset.save_as(output)
    return output.getvalue()


LEVELS = np.arange(4096) // 16
OPAQUE = np.full_like(DEEP_GRADIENT, 2**16 - 1)
ROTATED_EXIF_WITH_TEXT_RESOLUTION = b"Exif\0\0II*\0" + struct.pack(
    "<IH HHII HHI4s I", 8, 2, 274, 3, 1, 6, 282, 2, 3, b"96", 0
)
ENCODERS = {
    "orientation in XMP": encode_png_with_xmp,
    "float DICOM": encode_float_dicom,
    "12-bit RGB PNG": lambda: encode_16_bit_png([DEEP_GRADIENT * 16 + 8] * 3),
    "12-bit RGBA PNG": lambda: encode_16_bit_png([*[DEEP_GRADIENT * 16 + 8] * 3, OPAQUE]),
    "12-bit PNG with alpha": lambda: encode_16_bit_png([DEEP_GRADIENT * 16 + 8, OPAQUE]),
    "16-bit RGB PNG": lambda: encode_16_bit_png([DEEP_GRADIENT * 257] * 3),
    "PNG whose white is 4,096": lambda: encode_16_bit_png([np.rint(GRADIENT / 255 * 4096)]),
    "High Bit 16 of 16": lambda: encode_dicom(DEEP_GRADIENT * 257, BitsStored=16, HighBit=16),
    "PNG with a large profile": lambda: encode_image(GRADIENT, icc_profile=bytes(2**21)),
    "irregular EXIF entry": lambda: encode_image(
        np.rot90(GRADIENT), "JPEG", quality=100, exif=ROTATED_EXIF_WITH_TEXT_RESOLUTION
    ),
    "EXIF without a header": lambda: encode_image(
        GRADIENT, "JPEG", quality=100, exif=b"Exif\0\0" + bytes(16), dpi=(96, 96)
    ),
    "VOI LUT of 8 bits": lambda: encode_dicom(
        DEEP_GRADIENT * 16, VOILUTSequence=create_lookup_table(LEVELS, 8)
    ),
    "packed VOI LUT": lambda: encode_dicom(
        DEEP_GRADIENT * 16, VOILUTSequence=create_lookup_table(LEVELS, 8, dtype="u1")
    ),
    "VOI LUT that uses 12 of 16 bits": lambda: encode_dicom(
        DEEP_GRADIENT * 16 + 8, VOILUTSequence=create_lookup_table(np.arange(4096), 16)
    ),
    "negative VOI LUT in Implicit VR": lambda: save_again(
        encode_dicom(
            DEEP_GRADIENT * 16,
            RescaleSlope=1,
            RescaleIntercept=-1024,
            VOILUTSequence=create_lookup_table(LEVELS * 257, 16, -1024),
        ),
        TransferSyntaxUID=ImplicitVRLittleEndian,
    ),
    "signed modality LUT": lambda: encode_dicom(
        (GRADIENT.astype(int) * 257 - 2**15).astype(np.int16),
        ModalityLUTSequence=create_lookup_table(np.arange(2**16), 16, -(2**15)),
    ),
    "rescaled 8-bit DICOM": lambda: encode_dicom(
        255 - GRADIENT, RescaleSlope=-1, RescaleIntercept=255
    ),
    "8-bit PNG": lambda: encode_image(GRADIENT),
    "RGBA PNG": lambda: encode_image(np.dstack([GRADIENT] * 4)),
    "16-bit PNG": lambda: encode_image(DEEP_GRADIENT * 257),
    "12 bits in a 16-bit PNG": lambda: encode_image(DEEP_GRADIENT * 16 + 8),
    "rotated JPEG": encode_rotated_image,
    "8-bit DICOM": lambda: encode_dicom(GRADIENT),
    "no preamble": lambda: encode_dicom(GRADIENT)[132:],
    "no window": lambda: encode_dicom(DEEP_GRADIENT * 3 + 500),
    "empty attributes": lambda: encode_dicom(
        DEEP_GRADIENT * 3, WindowCenter="", WindowWidth="", RescaleSlope="", RescaleIntercept=""
    ),
    "two windows": lambda: encode_dicom(
        DEEP_GRADIENT * 8, WindowCenter=[1020.5, 40], WindowWidth=[2041, 80]
    ),
    "MONOCHROME1": lambda: encode_dicom(
        (255 - DEEP_GRADIENT) * 8, "MONOCHROME1", PresentationLUTShape="INVERSE", **WINDOW
    ),
    "signed and rescaled": lambda: encode_dicom(
        GRADIENT.astype(np.int16) * 4 - 512, RescaleSlope=2, RescaleIntercept=1024, **WINDOW
    ),
    "enhanced": lambda: encode_dicom(
        255 - DEEP_GRADIENT,
        SharedFunctionalGroupsSequence=create_items(FrameVOILUTSequence=create_items(**WINDOW)),
        PerFrameFunctionalGroupsSequence=create_items(
            PixelValueTransformationSequence=create_items(RescaleSlope=-8, RescaleIntercept=2040)
        ),
    ),
    "VOI LUT": lambda: encode_dicom(
        255 - DEEP_GRADIENT, VOILUTSequence=create_lookup_table(np.linspace(4095, 0, 256), 12)
    ),
    "modality LUT": lambda: encode_dicom(
        255 - DEEP_GRADIENT,
        ModalityLUTSequence=create_lookup_table(np.linspace(2040, 0, 256), 16),
        **WINDOW,
    ),
    "RLE": lambda: encode_dicom(DEEP_GRADIENT * 8, transfer_syntax=RLELossless, **WINDOW),
    "JPEG 2000": lambda: encode_dicom(
        DEEP_GRADIENT * 8, transfer_syntax=JPEG2000Lossless, **WINDOW
    ),
}


@pytest.mark.parametrize("name", ENCODERS)
def test_each_encoding_of_an_image_gives_the_same_pixels(name):
    pixels = decode_image(ENCODERS[name](), SIZE).astype(int)
    assert np.abs(pixels - GRADIENT[..., None]).max() <= 1


@pytest.mark.parametrize("orientation", range(1, 9))
def test_orientation_equals_that_of_pillow(orientation):
    (exif := Image.Exif())[274] = orientation
    content = encode_image(np.arange(9, dtype=np.uint8).reshape(3, 3), exif=exif)
    expected = ImageOps.exif_transpose(Image.open(io.BytesIO(content)))
    assert np.array_equal(decode_image(content, (3, 3))[..., 0], expected)


@pytest.mark.parametrize(
    ("factor", "chunks"),
    [
        (16, [b"sBIT\x0c"]),
        (257, [b"sBIT\x0c"]),
        (257, []),
        pytest.param(16, [], marks=expect_failure("nothing states the file's bit count")),
    ],
)
def test_dark_16_bit_png_stays_dark(factor, chunks):
    content = encode_16_bit_png([DEEP_GRADIENT // 4 * factor], *chunks)
    assert np.abs(decode_image(content, SIZE)[..., 0].astype(int) - GRADIENT // 4).max() <= 1


@pytest.mark.parametrize(("chunks", "expected_maximum"), [([], 129), ([b"sBIT\x0b"], 255)])
def test_maximum_just_above_11_bits_needs_12_unless_declared(chunks, expected_maximum):
    content = encode_16_bit_png([np.rint(GRADIENT / GRADIENT.max() * 2070)], *chunks)
    assert abs(int(decode_image(content, SIZE).max()) - expected_maximum) <= 1


@pytest.mark.parametrize(("divisor", "weights"), [(3, [1, 1, 1]), (8, [1, 1, 0])])
def test_dark_16_bit_photograph_stays_dark(divisor, weights):
    channels = [DEEP_GRADIENT // divisor * weight for weight in weights]
    pixels = decode_image(encode_16_bit_png([256 * each for each in channels]), SIZE)
    assert np.abs(pixels.astype(int) - np.dstack(channels)).max() <= 1


def test_truncated_jpeg_stream_and_shifted_bits_are_refused():
    dataset, output = pydicom.dcmread(PYDICOM_FILES / "JPGExtended.dcm"), io.BytesIO()
    [frame] = generate_frames(dataset.PixelData, number_of_frames=1)
    dataset.PixelData = encapsulate([frame[: len(frame) // 2]])
    dataset.save_as(output)
    for content in (output.getvalue(), encode_dicom(DEEP_GRADIENT * 256, BitsStored=12)):
        with pytest.raises(DecodingError, match=r"truncated|High Bit is 15"):
            decode_image(content, SIZE)


def test_range_of_padding_is_outside_the_range_of_an_image():
    stored = GRADIENT.astype(np.int16)
    stored[0] = np.arange(-2000, -1744)
    dataset, output = pydicom.dcmread(io.BytesIO(encode_dicom(stored))), io.BytesIO()
    dataset.add_new("PixelPaddingValue", "SS", -2000)
    dataset.add_new("PixelPaddingRangeLimit", "SS", -1700)
    dataset.save_as(output)
    assert np.array_equal(decode_image(output.getvalue(), SIZE)[1:, :, 0], GRADIENT[1:])


def test_padding_is_outside_the_range_of_an_image_without_a_window():
    stored = GRADIENT.astype(np.int16)
    stored[0] = -2000
    pixels = decode_image(encode_dicom(stored, PixelPaddingValue=-2000), SIZE)[..., 0]
    assert np.array_equal(pixels[1:], GRADIENT[1:])
    assert not pixels[0].any()


@pytest.mark.parametrize(
    "name", ["MR_small.dcm", "693_J2KI.dcm", "J2K_pixelrep_mismatch.dcm", "examples_overlay.dcm"]
)
def test_window_equals_that_of_pydicom(name):
    dataset = pydicom.dcmread(PYDICOM_FILES / name)
    black, white = apply_windowing(np.array([-1e9, 1e9]), dataset)
    windowed = apply_windowing(apply_modality_lut(dataset.pixel_array, dataset), dataset)
    pixels = decode_test_file(name, (dataset.Columns, dataset.Rows))[..., 0]
    assert np.abs(pixels - 255 * (windowed - black) / (white - black)).max() <= 0.51


@pytest.mark.parametrize(
    ("reference_name", "pattern", "file_count", "max_mean_error"),
    [
        ("MR_small.dcm", "MR_small_*.dcm", 7, 0),
        ("SC_rgb_rle.dcm", "SC_rgb_rle_??bit.dcm", 2, 0),
        ("SC_rgb_rle.dcm", "SC_rgb_jpeg_gdcm.dcm", 1, 0),
        ("SC_rgb_rle.dcm", "SC_rgb_dcmtk_*.dcm", 6, 6),
        ("SC_rgb_rle.dcm", "SC_rgb_jls_*.dcm", 2, 2),
        ("SC_rgb_rle.dcm", "SC_ybr_full_422_uncompressed.dcm", 1, 6),
    ],
)
def test_transfer_syntaxes_agree(reference_name, pattern, file_count, max_mean_error):
    paths = list(PYDICOM_FILES.glob(pattern))
    assert len(paths) >= file_count
    for path in paths:
        errors = np.abs(decode_test_file(path.name) - decode_test_file(reference_name))
        assert errors.mean() <= max_mean_error, path.name


def test_every_single_frame_that_pydicom_decodes_is_rendered_and_no_other():
    transfer_syntaxes = set()
    for path in PYDICOM_FILES.glob("*.dcm"):
        try:
            dataset = pydicom.dcmread(path)
            is_image = dataset.pixel_array.shape[:2] == (dataset.Rows, dataset.Columns)
        except Exception:
            is_image = False
        if is_image:
            assert np.ptp(decode_test_file(path.name)) > 10, path.name
            transfer_syntaxes.add(dataset.file_meta.TransferSyntaxUID.keyword)
        else:
            with pytest.raises(DecodingError):
                decode_test_file(path.name)
    assert transfer_syntaxes >= {
        *("JPEGBaseline8Bit", "JPEGExtended12Bit", "JPEGLosslessSV1", "JPEGLSLossless"),
        *("JPEGLSNearLossless", "JPEG2000", "JPEG2000Lossless", "RLELossless"),
        *("DeflatedExplicitVRLittleEndian", "ExplicitVRBigEndian", "ImplicitVRLittleEndian"),
    }


@pytest.mark.parametrize(
    "name", ["16-bit PNG", "rotated JPEG", "no window", "RLE", "JPEG 2000", "JPGExtended.dcm"]
)
def test_truncated_file_is_refused(name):
    content = ENCODERS[name]() if name in ENCODERS else (PYDICOM_FILES / name).read_bytes()
    for share in (0, 0.1, 0.5, 0.9):
        with pytest.raises(DecodingError):
            decode_image(content[: int(share * len(content))], SIZE)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_crashed_or_hung_decoder_costs_one_image(signal_number, monkeypatch):
    content, other_children = encode_dicom(GRADIENT), set(multiprocessing.active_children())
    with closing(ImageDecoder(SIZE)) as decoder:
        expected = decoder.decode_image(content)
        [child] = set(multiprocessing.active_children()) - other_children
        os.kill(child.pid, signal_number)
        with monkeypatch.context() as patch, pytest.raises(DecodingError, match="crashed or exc"):
            patch.setattr(pixels_module, "DICOM_TIMEOUT_SECONDS", 0.2)
            decoder.decode_image(content)
        assert np.array_equal(decoder.decode_image(content), expected)
