"""AES-GCM encryption of site data and per-site statistics, under keys from the cluster secret."""

import hmac
import os

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

TAG_SIZE = 16
NONCE_SIZE = 12


class SliceCipher:
    """The cipher of one attempt.

    Invariant: one process encrypts each slice of an attempt once, so the slice index is a unique
    nonce. Decryption raises InvalidTag.
    """

    def __init__(self, key: bytes, context: str) -> None:
        self._aead = AESGCM(key)
        self._context = context.encode()

    def encrypt_slice(self, slice_index: int, codes: memoryview) -> bytes:
        nonce = slice_index.to_bytes(NONCE_SIZE)
        return self._aead.encrypt(nonce, codes, self._context + nonce)

    def decrypt_slice(
        self, slice_index: int, padded: bytes | memoryview, codes: memoryview
    ) -> None:
        """Fill `codes` from the ciphertext at the start of `padded`."""
        nonce = slice_index.to_bytes(NONCE_SIZE)
        ciphertext = memoryview(padded)[: len(codes) + TAG_SIZE]
        self._aead.decrypt_into(nonce, ciphertext, self._context + nonce, codes)


class Keyring:
    def __init__(self, cluster_id: str, cluster_secret: bytes) -> None:
        self.cluster_secret = cluster_secret
        self._cluster_id = cluster_id

    def create_slice_cipher(
        self, round_number: int, site_index: int, attempt_id: str
    ) -> SliceCipher:
        context = f"{self._cluster_id}/{round_number}/{site_index}/{attempt_id}"
        return SliceCipher(self._derive_key(f"slices/{context}"), context)

    def seal(self, purpose: str, plaintext: bytes) -> bytes:
        """Encrypt with a random nonce, under a key specific to `purpose`."""
        nonce = os.urandom(NONCE_SIZE)
        return nonce + self._create_aead(purpose).encrypt(nonce, plaintext, None)

    def unseal(self, purpose: str, sealed: bytes | memoryview) -> bytes:
        return self._create_aead(purpose).decrypt(sealed[:NONCE_SIZE], sealed[NONCE_SIZE:], None)

    def compute_digest(self, purpose: str, text: str) -> bytes:
        """Return a digest that only a holder of the cluster secret can compute."""
        key = self._derive_key(f"digest/{self._cluster_id}/{purpose}")
        return hmac.digest(key, text.encode(), "sha256")

    def _create_aead(self, purpose: str) -> AESGCM:
        return AESGCM(self._derive_key(f"sealed/{self._cluster_id}/{purpose}"))

    def _derive_key(self, label: str) -> bytes:
        return hmac.digest(self.cluster_secret, f"petrel-v1/{label}".encode(), "sha256")
