"""Whether a site has the proxy images, and the disk space and time that they cost it."""

import os
import shutil
import sys
from collections.abc import Sequence
from pathlib import Path

from petrel.client.images.directory import ProxyImages
from petrel.client.images.fetch import DISK_BLOCK_BYTES
from petrel.client.images.files import ImageError, format_listing
from petrel.protocol.proxy_images import SignedIndex

VERIFIED_SAMPLE_COUNT = 2000
LINK_MEGABITS_PER_SECOND = 100
TAR_OVERHEAD_BYTES = 768
"""An image's header in a shard, and its mean padding."""
EMBEDDING_CORE_SECONDS = (0.072, 0.245)
"""Per image of 224 pixels, from ResNet-18 to DINOv2-small."""
MAX_EMBEDDING_BYTES = 4700
"""Per image, with ResNet-50."""


def check_presence(images: ProxyImages, image_ids: Sequence[str]) -> str:
    """Look for every file, and verify a sample. Return a description, or raise ImageError."""
    step, problems = -(-len(image_ids) // VERIFIED_SAMPLE_COUNT), []
    for index, file in enumerate(images.list_files(image_ids)):
        if index % step == 0 or file.refusal or not os.access(file.path, os.R_OK):
            try:
                file.read_verified()
            except ImageError as error:
                problems.append(str(error))
    if problems:
        raise ImageError(
            f"{len(problems):,} of {len(image_ids):,} images are missing or changed:"
            f"{format_listing(problems)}"
        )
    sample_count = len(range(0, len(image_ids), step))
    digests = f"{sample_count:,} digests checked" if images.signed_index else "no signed digests"
    return f"all {len(image_ids):,} are present in {images.path}; {digests}"


def describe_budget(signed: SignedIndex | None, image_count: int, directory: Path) -> str:
    lines = []
    if signed:
        disk_bytes = signed.byte_count + signed.index_size + signed.image_count * DISK_BLOCK_BYTES
        existing = next(path for path in (directory, *directory.parents) if path.exists())
        free_bytes = shutil.disk_usage(existing).free
        sent_bytes = signed.byte_count + signed.index_size + signed.image_count * TAR_OVERHEAD_BYTES
        download_seconds = sent_bytes * 8 / (LINK_MEGABITS_PER_SECOND * 1e6)
        lines += [
            f"images: {_format_size(disk_bytes)} of disk; {existing} has "
            f"{_format_size(free_bytes)} free",
            f"download: {_format_duration(download_seconds)} at {LINK_MEGABITS_PER_SECOND} Mbit/s",
        ]
    core_count = os.cpu_count() or 1
    if sys.platform == "linux":
        core_count = len(os.sched_getaffinity(0))
    low, high = (_format_duration(image_count * s / core_count) for s in EMBEDDING_CORE_SECONDS)
    cache_size = _format_size(image_count * MAX_EMBEDDING_BYTES)
    lines.append(
        f"built-in learner: about {low} to {high} once on {core_count} cores, and up to "
        f"{cache_size} of disk"
    )
    return "\n".join(lines)


def _format_size(byte_count: int) -> str:
    return f"{byte_count / 1e9:,.1f} GB" if byte_count >= 1e9 else f"{byte_count / 1e6:.1f} MB"


def _format_duration(seconds: float) -> str:
    if seconds >= 3600:
        return f"{seconds / 3600:.1f} h"
    return f"{seconds / 60:.0f} min" if seconds >= 120 else f"{max(seconds, 1):.0f} s"
