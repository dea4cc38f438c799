"""A proxy-set update refuses each spelling of an earlier image ID that the table reader matches."""

import pyarrow as pa
import pytest

from petrel.protocol.errors import ApiError
from petrel.protocol.proxy_set import join_image_ids
from petrel.tables.image_index import ImageIndex
from tests.admin.operator_support import run_command
from tests.admin.small_network import start_small_network
from tests.admin.test_proxy_set_update import OLD_FINDINGS, OLD_IDS, write_table

pytestmark = pytest.mark.slow

NUMBERS = [f"{index:04d}" for index in range(1, 21)]
IMAGE_IDS = [*OLD_IDS, *NUMBERS, "100000", "77", "caf\u00e9.png", "a/b/scan.png", "flat.png"]
IMAGE_IDS += ["0071.png", "1200000", "123456789012"]


def update_proxy_set(network, image_ids, is_preview=False):
    request = network.operator.prepare_proxy_set_update(join_image_ids(image_ids), OLD_FINDINGS)
    return network.operator.update_proxy_set(request, is_preview=is_preview)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with start_small_network(tmp_path_factory.mktemp("respelled"), 1) as network:
        for round_number, image_ids in enumerate([[*IMAGE_IDS, "0555", "old.png"], IMAGE_IDS], 1):
            update_proxy_set(network, image_ids)
            network.operator.abandon_round(round_number)
        yield network


def test_table_without_leading_zeros_is_refused_with_examples(network, tmp_path):
    image_ids = [str(int(each)) if each in NUMBERS else each for each in IMAGE_IDS]
    path = write_table(tmp_path, image_ids, OLD_FINDINGS)
    proxy_set_id = network.operator.get_proxy_set().id

    admin_path = network.cluster.admin_credentials_path
    output = run_command(admin_path, "proxy-set", "update", path, "--yes", exit_code=1)

    assert "20 of the added image IDs" in output and "'1' for '0001', '2' for '0002'" in output
    assert network.operator.get_proxy_set().id == proxy_set_id


@pytest.mark.parametrize(
    ("original", "respelled"),
    [
        ("0003", "3.0"),
        ("0003", "3,0"),
        ("77", "00077"),
        ("100000", "1e+05"),
        ("image-0000005", "IMAGE-0000005"),
        ("image-0000005", "image-0000005\r"),
        ("caf\u00e9.png", "cafe\u0301.png"),
        ("a/b/scan.png", "a\\b\\scan.png"),
        ("a/b/scan.png", "b/scan.png"),
        ("a/b/scan.png", "scan"),
        ("a/b/scan.png", "/data/a/b/scan.dcm"),
        ("flat.png", "flat.JPG"),
    ],
)
def test_each_spelling_that_the_reader_matches_is_refused(network, original, respelled):
    [row_index] = ImageIndex(join_image_ids(IMAGE_IDS)).find_rows(pa.array([respelled.strip()]))
    assert row_index == IMAGE_IDS.index(original)
    image_ids = [respelled if each == original else each for each in IMAGE_IDS]

    with pytest.raises(ApiError, match="1 of the added image IDs") as refusal:
        update_proxy_set(network, [*image_ids, "w/x/y/z/added.png"], is_preview=True)

    assert f"{respelled!r} for {original!r}" in str(refusal.value)


@pytest.mark.parametrize("added_id", ["555", "images/old.jpg", "3", "FLAT.png"])
def test_withdrawn_or_kept_image_is_not_added_in_another_spelling(network, added_id):
    with pytest.raises(ApiError, match="other spellings"):
        update_proxy_set(network, [*IMAGE_IDS, added_id])


@pytest.mark.parametrize(
    ("original", "respelled"),
    [
        ("flat.png", "./flat.png"),
        ("0071.png", "71"),
        ("0071.png", "71.0"),
        ("1200000", "1.2e+06"),
        ("1200000", "1,20E+06"),
        ("123456789012", "1.23457E+11"),
    ],
)
def test_spelling_that_the_reader_does_not_match_withdraws_no_image(network, original, respelled):
    image_ids = [respelled if each == original else each for each in IMAGE_IDS]
    with pytest.raises(ApiError, match="1 of the added image IDs") as refusal:
        update_proxy_set(network, image_ids, is_preview=True)
    assert f"{respelled!r} for {original!r}" in str(refusal.value)


def test_different_files_may_share_a_name(network):
    image_ids = [each for each in IMAGE_IDS if each != "a/b/scan.png"]
    change = update_proxy_set(network, [*image_ids, "a/c/scan.png", "c/flat.png"], is_preview=True)
    assert (change.added_image_count, change.withdrawn_image_count) == (2, 1)


def test_id_that_no_round_has_used_can_be_corrected(network):
    update_proxy_set(network, [*IMAGE_IDS, "21"])
    assert update_proxy_set(network, [*IMAGE_IDS, "0021"]).added_image_count == 1
