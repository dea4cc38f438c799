"""AES-GCM encryption of site data and per-site statistics, under keys from the cluster secret."""

import hmac
import os
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import TypeVar

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from petrel.protocol.errors import IncompatibleError
from petrel.protocol.tasks import DEFAULT_TASK

TAG_SIZE = 16
NONCE_SIZE = 12

Value = TypeVar("Value")


class SliceCipher:
    """The cipher of one attempt.

    Invariant: one process encrypts each slice of an attempt once, so the slice index is a unique
    nonce. Decryption raises InvalidTag.
    """

    def __init__(self, key: bytes, context: str) -> None:
        self._aead = AESGCM(key)
        self._key = key
        self._context = context.encode()

    def __reduce__(self) -> tuple[object, ...]:
        return SliceCipher, (self._key, self._context.decode())

    def encrypt_slice(self, slice_index: int, codes: memoryview) -> bytes:
        ciphertext = bytearray(len(codes) + TAG_SIZE)
        self.encrypt_padded(slice_index, codes, memoryview(ciphertext))
        return bytes(ciphertext)

    def encrypt_padded(self, slice_index: int, codes: memoryview, padded: memoryview) -> None:
        """Fill `padded` with the result of `encrypt_slice`, and then with zeros."""
        nonce, size = slice_index.to_bytes(NONCE_SIZE), len(codes) + TAG_SIZE
        self._aead.encrypt_into(nonce, codes, self._context + nonce, padded[:size])
        padded[size:] = bytes(len(padded) - size)

    def decrypt_slice(
        self, slice_index: int, padded: bytes | memoryview, codes: memoryview
    ) -> None:
        """Fill `codes` from the ciphertext at the start of `padded`."""
        nonce = slice_index.to_bytes(NONCE_SIZE)
        ciphertext = memoryview(padded)[: len(codes) + TAG_SIZE]
        self._aead.decrypt_into(nonce, ciphertext, self._context + nonce, codes)


def select_generation(generations: Mapping[int, Value], round_number: int) -> Value:
    """`generations` is by first round. The first one also serves any smaller number."""
    started = (first for first in generations if first <= round_number)
    return generations[max(started, default=min(generations))]


class Keyring:
    """`list_secrets` returns every generation of the cluster secret by its first round, in order.

    It must know the generation of each round that the caller has seen open.
    """

    def __init__(
        self,
        cluster_id: str,
        list_secrets: Callable[[], Mapping[int, bytes]],
        task: str = DEFAULT_TASK,
    ) -> None:
        self._cluster_id = cluster_id
        self._list_cluster_secrets = list_secrets
        self._task = task

    def get_secret(self, round_number: int) -> bytes:
        return select_generation(self._list_secrets(), round_number)

    def create_slice_cipher(
        self, round_number: int, site_index: int, attempt_id: str
    ) -> SliceCipher:
        context = f"{self._cluster_id}/{round_number}/{site_index}/{attempt_id}"
        return SliceCipher(_derive_key(self.get_secret(round_number), f"slices/{context}"), context)

    def seal(self, purpose: str, plaintext: bytes) -> bytes:
        """Encrypt with a random nonce, under the newest secret's key for `purpose`."""
        nonce, secret = os.urandom(NONCE_SIZE), self._list_newest_first()[0]
        return nonce + self._create_aead(secret, purpose).encrypt(nonce, plaintext, None)

    def seal_deterministically(self, purpose: str, plaintext: bytes) -> bytes:
        """Like `seal`, with a keyed digest of `plaintext` as the nonce. It reveals equality."""
        secret = self._list_newest_first()[0]
        nonce_key = _derive_key(secret, f"nonce/{self._cluster_id}/{purpose}")
        nonce = hmac.digest(nonce_key, plaintext, "sha256")[:NONCE_SIZE]
        return nonce + self._create_aead(secret, purpose).encrypt(nonce, plaintext, None)

    def unseal(self, purpose: str, sealed: bytes | memoryview) -> bytes:
        """Raises IncompatibleError."""
        nonce, ciphertext = sealed[:NONCE_SIZE], sealed[NONCE_SIZE:]
        for secret in self._list_newest_first():
            with suppress(InvalidTag):
                return self._create_aead(secret, purpose).decrypt(nonce, ciphertext, None)
        raise IncompatibleError(f"wrong secret: no known cluster secret decrypts the {purpose}")

    def compute_digests(self, purpose: str, text: str) -> dict[int, bytes]:
        """Return the keyed digest under each secret, by the secret's first round."""
        label = f"digest/{self._cluster_id}/{purpose}"
        return {
            first_round: hmac.digest(_derive_key(secret, label), text.encode(), "sha256")
            for first_round, secret in self._list_secrets().items()
        }

    def compute_digest(self, purpose: str, text: str) -> bytes:
        """Return a digest that only a holder of the newest secret can compute."""
        return [*self.compute_digests(purpose, text).values()][-1]

    def _list_secrets(self) -> Mapping[int, bytes]:
        """Every key, digest, sample and noise of a task derives from these, and so is its own."""
        secrets = self._list_cluster_secrets()
        if self._task == DEFAULT_TASK:
            return secrets
        return {first: _derive_key(each, f"task/{self._task}") for first, each in secrets.items()}

    def _list_newest_first(self) -> list[bytes]:
        return [*self._list_secrets().values()][::-1]

    def _create_aead(self, secret: bytes, purpose: str) -> AESGCM:
        return AESGCM(_derive_key(secret, f"sealed/{self._cluster_id}/{purpose}"))


def _derive_key(secret: bytes, label: str) -> bytes:
    return hmac.digest(secret, f"petrel-v1/{label}".encode(), "sha256")
