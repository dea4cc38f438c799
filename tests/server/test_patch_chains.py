"""Which files an old version needs once its `codes` file is gone."""

import hashlib
from types import SimpleNamespace

import numpy as np
import pytest

from petrel.protocol.teacher_files import encode_patch
from petrel.server.blobs.patch_chains import find_chain, find_child_chain, list_chain_versions
from petrel.server.blobs.teacher_blobs import get_teacher_blobs, list_stored_blobs
from petrel.server.blobs.teacher_codes import compute_codes
from petrel.storage.blob_store import BlobStore

# Version 31 has a new proxy set, and a restore has skipped from 52 to 1000.
NUMBERS = [*range(1, 53), *range(1000, 1004)]


@pytest.fixture(scope="module")
def history(tmp_path_factory):
    """The store has only the files that nodes keep."""
    directory = tmp_path_factory.mktemp("blobs")
    store, generator = BlobStore(directory / "blobs", directory), np.random.default_rng(0)
    versions, parent, parent_codes = {}, None, None
    for number in NUMBERS:
        codes = generator.integers(0, 256, 500, np.uint8)
        patch = None if number in (1, 31) else encode_patch(codes, parent_codes)
        manifest = SimpleNamespace(
            version=number,
            round=number,
            parent_version=parent and parent.manifest.version,
            codes_sha256=store.write_blob("codes", number, codes.data).sha256,
            patch_sha256=patch and store.write_blob("patch", number, patch).sha256,
            provisional_sha256=None,
        )
        if parent and find_child_chain(parent.manifest, manifest):
            parent.has_codes = False
            store.delete_blob(get_teacher_blobs(parent.manifest)["codes"])
        versions[number] = parent = SimpleNamespace(manifest=manifest, has_codes=True)
        parent_codes = codes
    return store, versions


def list_unreachable_versions(history, first_number=1, lost_names=()):
    store, versions = history
    unreachable = []
    for number in (n for n in NUMBERS if n >= first_number and not versions[n].has_codes):
        numbers = versions.keys() & list_chain_versions(number)
        kept = {n: versions[n] for n in numbers if n >= first_number}
        if chain := find_chain(kept, number, lost_names.__contains__):
            assert {chain.base, *chain.patches}.isdisjoint(lost_names)
            name = get_teacher_blobs(versions[number].manifest)["codes"]
            assert compute_codes(store, chain, name, None)
        else:
            unreachable.append(number)
    return unreachable


def test_codes_are_kept_at_intervals_and_on_both_sides_of_each_break(history):
    assert [n for n in NUMBERS if history[1][n].has_codes] == [1, 24, 30, 31, 48, 52, 1000, 1003]


@pytest.mark.parametrize("first_number", [1, 24, 25, 47, 1001])
def test_pruning_breaks_no_chain(history, first_number):
    assert list_unreachable_versions(history, first_number) == []


def test_one_lost_file_loses_no_other_version(history):
    for name in (name for n in NUMBERS for name in list_stored_blobs(history[1][n])):
        assert list_unreachable_versions(history, lost_names={name}) == []


def test_two_lost_patches_lose_only_the_versions_between_them(history):
    lost_names = {get_teacher_blobs(history[1][n].manifest)["patch"] for n in (26, 29)}
    assert list_unreachable_versions(history, lost_names=lost_names) == [26, 27, 28]


def test_chain_that_leads_to_other_codes_is_refused(history, tmp_path):
    store, versions = history
    chain, target = find_chain(versions, 23, lambda name: False), BlobStore(tmp_path, tmp_path)
    other = chain.base._replace(sha256=hashlib.sha256().hexdigest())
    assert not compute_codes(store, chain, other, target)
    assert target.list_blobs() == set()
