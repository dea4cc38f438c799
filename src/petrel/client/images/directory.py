"""A site's directory of proxy images.

    <image ID>                  the image, as a plain file
    .petrel/signed-index.json   the signed statement of the last fetch
    .petrel/index.json          the index of that fetch

Nothing in it is trusted: the statement, the index and each image are verified when they are read.
"""

import hashlib
from collections.abc import Iterable, Iterator
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from petrel.client.errors import ProblemError
from petrel.client.images.files import ESCAPING_PATH, ImageFile
from petrel.client.images.index import INDEX_FILE_NAME, decode_index, is_signed_content
from petrel.client.images.static_server import StaticServer
from petrel.client.network.transport import Transport
from petrel.client.site import Client
from petrel.protocol.errors import ErrorCode, VerificationError
from petrel.protocol.proxy_images import SignedIndex, has_valid_signature


def fetch_signed_index(transport: Transport) -> SignedIndex | None:
    """Return the cluster's statement, if it has one. Raises VerificationError."""
    try:
        signed = transport.send_request("GET", "/v1/proxy-set/images").decode(SignedIndex)
    except ProblemError as error:
        if error.code is not ErrorCode.NOT_FOUND:
            raise
        return None
    if not has_valid_signature(signed, transport.credentials.ca_certificate):
        raise VerificationError("the image index is not signed by the authority in ca_certificate")
    return signed


def get_cache_directory(client: Client) -> Path:
    """Return the part of the state directory that belongs to this cluster's images."""
    digest = hashlib.sha256(client.transport.credentials.ca_certificate.encode()).hexdigest()
    return client.state.root / "proxy-images" / digest[:32]


class ProxyImages:
    """A fetched directory, or one that the site has filled by other means."""

    def __init__(self, path: Path) -> None:
        self.path = path.absolute()
        self.records_path = self.path / ".petrel"
        self.index_path = self.records_path / INDEX_FILE_NAME
        self.signed_index_path = self.records_path / "signed-index.json"
        self.signed_index: SignedIndex | None = None
        self._digests: dict[str, bytes] = {}

    @property
    def index_sha256(self) -> str | None:
        return self.signed_index.index_sha256 if self.signed_index else None

    def list_files(self, image_ids: Iterable[str]) -> Iterator[ImageFile]:
        """Yield one file per ID, with the digests of the last `refresh_index`. It does no I/O."""
        directory = str(self.path)
        for image_id in image_ids:
            digest, refusal = self._digests.get(image_id), None
            if digest is None and self.signed_index:
                refusal = "is not in the signed index of the proxy images"
            elif digest is None and ESCAPING_PATH.search(image_id):
                refusal = f"is not a path inside {directory}"
            yield ImageFile(image_id, f"{directory}/{image_id}", digest, refusal)

    def refresh_index(self, client: Client) -> None:
        """Load the digests that are signed now. Raises PetrelError."""
        if (signed := self.find_signed_index(client.transport)) is None:
            return
        if signed.index_sha256 != self.index_sha256:
            images = decode_index(self._load_index(client, signed)).iterate_images()
            self._digests = {image.image_id: bytes.fromhex(image.sha256) for image in images}
        self.signed_index = signed

    def find_signed_index(self, transport: Transport) -> SignedIndex | None:
        """Return the newest known statement. A restore can give the cluster an earlier one."""
        candidates = [fetch_signed_index(transport), self.signed_index]
        with suppress(OSError, ValueError, msgspec.DecodeError):
            stored = msgspec.json.decode(self.signed_index_path.read_bytes(), type=SignedIndex)
            if has_valid_signature(stored, transport.credentials.ca_certificate):
                candidates.append(stored)
        return max(filter(None, candidates), key=lambda each: each.signed_at, default=None)

    def _load_index(self, client: Client, signed: SignedIndex) -> bytes:
        """The directory may be read-only, so a download is cached in the state directory."""
        cache_path = get_cache_directory(client) / INDEX_FILE_NAME
        for path in (self.index_path, cache_path):
            if (content := client.state.read_cache(path)) and is_signed_content(content, signed):
                return content
        transport = client.transport
        server = StaticServer(signed.url, transport.tls_context, transport.retry_seconds)
        with closing(server):
            content = server.download_index(signed)
        client.state.write_cache(cache_path, content)
        return content
