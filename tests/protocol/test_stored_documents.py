"""Records that another release wrote: with fields that this one lacks, and without newer ones."""

import json

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from petrel.metadata import records
from petrel.metadata.cluster import migrations
from petrel.protocol.errors import ApiError
from petrel.protocol.messages import Manifest
from petrel.protocol.settings import Settings, override_settings
from petrel.protocol.signatures import decode_signed

KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
MANIFEST = {
    "cluster_id": "cluster",
    "version": 7,
    "round": 9,
    "parent_version": 6,
    "proxy_set": "proxy",
    "image_count": 1,
    "findings": ["é"],
    "sha256": "a",
    "codes_sha256": "b",
    "delta_sha256": None,
    "coverage": [1],
    "privacy": {"mechanism": "m", "parameters": {}, "rho": 1e-07, "cumulative_rho": 2},
    "published_at": "2026-01-01T00:00:00.500+00:00",
    "removed_field": [1, 2],
}


def test_a_stored_manifest_keeps_its_bytes_through_updates_and_archival():
    message = "Manifest\n" + json.dumps(MANIFEST, sort_keys=True, separators=(",", ":"))
    original = json.dumps(MANIFEST | {"signature": KEY.sign(message.encode()).hex()}).encode()
    stored_round = msgspec.json.decode(b'{"manifest":%s}' % original, type=migrations.Format1Round)

    version = msgspec.structs.replace(stored_round.get_version(), state_sha256=None)
    archived = msgspec.json.decode(msgspec.json.encode(version), type=records.Version)

    assert msgspec.json.encode(archived.manifest_json) == original
    public_key = KEY.public_key().public_bytes_raw().hex()
    assert decode_signed(original, Manifest, [public_key]) == archived.manifest == version.manifest


def test_stored_settings_decode_with_removed_fields_but_overrides_refuse_them():
    stored = {"aggregation": {"min_contributors": 7, "removed": 1}, "round": {"removed": 1}}
    settings = msgspec.json.decode(json.dumps(stored | {"removed": {}}), type=Settings)

    assert settings == override_settings(Settings(), {"aggregation.min_contributors": 7})
    with pytest.raises(ApiError, match=r"unknown setting 'aggregation\.removed'"):
        override_settings(settings, {"aggregation.removed": 1})
