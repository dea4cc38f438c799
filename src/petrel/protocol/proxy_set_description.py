"""What the operator tells the sites about the proxy set."""

from typing import Annotated

from msgspec import Meta, Struct

from petrel.protocol.proxy_set import MAX_FINDING_COUNT

TEXT_PATTERN = r"^[^\x00-\x08\x0b-\x1f\x7f-\x9f]*$"
"""Lines without control characters, which could command a site's terminal."""
Paragraphs = Annotated[str, Meta(max_length=4000, pattern=TEXT_PATTERN)]
Definition = Annotated[str, Meta(max_length=500, pattern=TEXT_PATTERN)]


class ProxySetDescription(Struct, frozen=True, forbid_unknown_fields=True):
    """Where the `images` are, their `preparation`, and by name what each of the `findings` means.

    It describes the newest set, which has every finding of the earlier ones.
    """

    images: Paragraphs = ""
    preparation: Paragraphs = ""
    findings: Annotated[dict[str, Definition], Meta(max_length=MAX_FINDING_COUNT)] = {}
