"""A ciphertext decrypts only in the context that produced it."""

import hmac
import random

import pytest
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from petrel.protocol.errors import IncompatibleError
from petrel.storage.encryption import Keyring

CODES = random.Random(0).randbytes(100)
CONTEXT = {
    "cluster_id": "cluster",
    "secret": bytes(32),
    "round_number": 1,
    "site_index": 23,
    "attempt_id": "attempt",
}


def create_cipher(cluster_id, secret, **attempt):
    return Keyring(cluster_id, lambda: {1: secret}).create_slice_cipher(**attempt)


def decrypt_slice(ciphertext, slice_index=4, **changes):
    codes = bytearray(len(CODES))
    create_cipher(**CONTEXT | changes).decrypt_slice(slice_index, ciphertext, memoryview(codes))
    return codes


@pytest.fixture
def ciphertext():
    return create_cipher(**CONTEXT).encrypt_slice(4, memoryview(CODES))


def test_slice_is_decrypted_with_or_without_padding(ciphertext):
    assert decrypt_slice(ciphertext) == decrypt_slice(ciphertext + bytes(64)) == CODES


@pytest.mark.parametrize(
    "changes",
    [
        {"cluster_id": "other"},
        {"secret": b"\x01" * 32},
        {"round_number": 2},
        {"site_index": 24},
        {"round_number": 12, "site_index": 3},
        {"attempt_id": "other"},
        {"slice_index": 5},
    ],
    ids=",".join,
)
def test_slice_is_bound_to_its_context(ciphertext, changes):
    with pytest.raises(InvalidTag):
        decrypt_slice(ciphertext, **changes)


def test_flipped_bit_in_any_byte_of_a_slice_is_detected(ciphertext):
    for offset in range(len(ciphertext)):
        damaged = bytearray(ciphertext)
        damaged[offset] ^= 1 << offset % 8
        with pytest.raises(InvalidTag):
            decrypt_slice(damaged)


def test_no_two_slices_share_a_key_stream():
    ciphers = [create_cipher(**CONTEXT | {"attempt_id": name}) for name in ("first", "second")]
    zeros = memoryview(bytes(16))
    streams = {cipher.encrypt_slice(index, zeros)[:16] for cipher in ciphers for index in range(50)}
    assert len(streams) == 100


def test_key_and_nonce_of_stored_slices_are_unchanged(ciphertext):
    context, nonce = b"cluster/1/23/attempt", bytes(11) + b"\x04"
    key = hmac.digest(bytes(32), b"petrel-v1/slices/" + context, "sha256")
    assert AESGCM(key).decrypt(nonce, ciphertext, context + nonce) == CODES


def test_sealed_data_has_a_new_nonce_and_is_bound_to_purpose_cluster_and_secret():
    keyring = Keyring("cluster", lambda: {1: bytes(32)})
    sealed = keyring.seal("statistics/1", CODES)
    assert sealed != keyring.seal("statistics/1", CODES)
    assert keyring.unseal("statistics/1", memoryview(sealed)) == CODES
    for other_keyring, purpose in [
        (keyring, "statistics/2"),
        (Keyring("other", lambda: {1: bytes(32)}), "statistics/1"),
        (Keyring("cluster", lambda: {1: b"\x01" * 32}), "statistics/1"),
    ]:
        with pytest.raises(IncompatibleError, match="wrong secret"):
            other_keyring.unseal(purpose, sealed)
