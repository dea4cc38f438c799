"""Decoding an image file into a model's input."""

import io
import multiprocessing
import signal
import warnings
from contextlib import suppress
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess

import numpy as np
from numpy.typing import NDArray
from PIL import ExifTags, Image, UnidentifiedImageError

from petrel.learner import png
from petrel.learner.dicom import render_dicom

DECODING_VERSION = 2
"""Part of the cache's key. Increment it if an image decodes to other pixels than before."""
PILLOW_MAGICS = (png.SIGNATURE, b"\xff\xd8\xff")
REDUCING_GAP = 2
"""An image is first reduced by an integer factor, which is fast, to this multiple of its target."""
DICOM_TIMEOUT_SECONDS = 120
TRANSPOSITIONS: dict[object, Image.Transpose] = {
    2: Image.Transpose.FLIP_LEFT_RIGHT,
    3: Image.Transpose.ROTATE_180,
    4: Image.Transpose.FLIP_TOP_BOTTOM,
    5: Image.Transpose.TRANSPOSE,
    6: Image.Transpose.ROTATE_270,
    7: Image.Transpose.TRANSVERSE,
    8: Image.Transpose.ROTATE_90,
}
"""By EXIF orientation. `ImageOps.exif_transpose` also rewrites the block, which can fail."""

Pixels = NDArray[np.uint8]
"""[height, width, 3]."""
Size = tuple[int, int]
"""(width, height)."""


class DecodingError(Exception):
    """The content is damaged, or is not a single PNG, JPEG or DICOM image."""


def decode_image(content: bytes, size: Size) -> Pixels:
    """Return the whole image as a viewer shows it, resized to `size`. Raises DecodingError."""
    try:
        is_dicom = not content.startswith(PILLOW_MAGICS)
        image = _quantize_image(render_dicom(content)) if is_dicom else _open_image(content, size)
        image = image.resize(size, Image.Resampling.BICUBIC, reducing_gap=REDUCING_GAP)
        return np.asarray(image.convert("RGB"))
    except Exception as error:  # The decoders document no exception types for damaged files.
        raise DecodingError(" ".join(str(error).split()) or type(error).__name__) from error


def _open_image(content: bytes, size: Size) -> Image.Image:
    chunks = png.split_chunks(content) if content.startswith(png.SIGNATURE) else []
    content = png.join_image_chunks(chunks) if chunks else content
    image: Image.Image
    try:
        image = Image.open(io.BytesIO(content), formats=["PNG", "JPEG"])
    except UnidentifiedImageError:
        raise ValueError("the PNG or JPEG header is damaged") from None
    image.draft(None, (REDUCING_GAP * max(size),) * 2)
    image.load()
    transposition = None
    with suppress(Exception):  # A viewer ignores an invalid block too.
        transposition = TRANSPOSITIONS.get(image.getexif().get(ExifTags.Base.Orientation))
    if chunks and png.has_16_bit_samples(content):
        image = _quantize_image(png.read_intensities(image, content, chunks))
    elif image.mode not in ("L", "RGB"):
        image = image.convert("RGBA").convert("RGB")
    return image if transposition is None else image.transpose(transposition)


def _quantize_image(intensities: NDArray[np.floating]) -> Image.Image:
    return Image.fromarray(np.rint(255 * intensities.clip(0, 1)).astype(np.uint8))


class ImageDecoder:
    """Decodes DICOM in a child process, because its codecs hold the GIL and can crash.

    Use one instance per thread. The child exits when this process does.
    """

    def __init__(self, size: Size) -> None:
        self._size = size
        self._child: tuple[BaseProcess, Connection] | None = None

    def decode_image(self, content: bytes) -> Pixels:
        """Raises DecodingError."""
        if content.startswith(PILLOW_MAGICS):
            return decode_image(content, self._size)
        _, connection = self._child = self._child or self._start_child()
        result: Pixels | DecodingError | None = None
        with suppress(EOFError, OSError):
            connection.send_bytes(content)
            if connection.poll(DICOM_TIMEOUT_SECONDS):
                result = connection.recv()
        if result is None:
            self.close()
            raise DecodingError(f"the DICOM decoder crashed or exceeded {DICOM_TIMEOUT_SECONDS} s")
        if isinstance(result, DecodingError):
            raise result
        return result

    def close(self) -> None:
        if self._child is not None:
            (process, connection), self._child = self._child, None
            process.kill()
            process.join()
            connection.close()

    def _start_child(self) -> tuple[BaseProcess, Connection]:
        context = multiprocessing.get_context("spawn")
        connection, child_connection = context.Pipe()
        with child_connection:
            arguments = child_connection, self._size
            process = context.Process(target=_serve_requests, args=arguments, daemon=True)
            process.start()
        return process, connection


def _serve_requests(connection: Connection, size: Size) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    warnings.simplefilter("ignore")  # pydicom's warnings quote attributes, such as patient names.
    with suppress(EOFError, OSError):
        while True:
            try:
                connection.send(decode_image(connection.recv_bytes(), size))
            except DecodingError as error:
                connection.send(error)
