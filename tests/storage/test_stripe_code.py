"""Any k fragments of a stripe recover every other one."""

import random
from itertools import combinations

import pytest

from petrel.placement.membership import create_first_membership
from petrel.placement.placement import Placement
from petrel.provisioning.node_addresses import MAX_NODE_COUNT
from petrel.storage.layout import SLICE_ALIGNMENT
from petrel.storage.stripe_code import get_stripe_code


def encode_random_stripe(data_fragment_count, width):
    slices = random.Random(width).randbytes(data_fragment_count * SLICE_ALIGNMENT)
    code = get_stripe_code(data_fragment_count, width)
    return code, slices, code.encode(slices)


def check_reconstruction(code, fragments, sources, positions):
    available = [memoryview(fragments[source]) for source in sources]
    for position in positions:
        assert code.reconstruct(available, position) == fragments[position], (sources, position)


@pytest.mark.parametrize(("data_fragment_count", "width"), [(1, 3), (2, 5), (3, 8), (4, 9)])
def test_every_subset_of_k_fragments_recovers_every_other_fragment(data_fragment_count, width):
    code, _, fragments = encode_random_stripe(data_fragment_count, width)
    for sources in combinations(range(width), data_fragment_count):
        check_reconstruction(code, fragments, sources, set(range(width)).difference(sources))


def test_every_subset_decodes_at_a_width_where_the_vandermonde_code_fails():
    code, _, fragments = encode_random_stripe(8, 15)
    for sources in combinations(range(15), 8):
        check_reconstruction(code, fragments, sources, [min(set(range(15)).difference(sources))])


def test_stripes_of_every_cluster_size_are_systematic_and_decode_in_any_order():
    generator = random.Random(0)
    for width in range(2, MAX_NODE_COUNT + 1):
        data_fragment_count = Placement(create_first_membership(width)).choose_data_fragment_count(
            "coded", width
        )
        code, slices, fragments = encode_random_stripe(data_fragment_count, width)
        assert [len(part) for part in fragments] == [code.header_size + SLICE_ALIGNMENT] * width
        assert (
            b"".join(part[code.header_size :] for part in fragments[:data_fragment_count]) == slices
        )
        for _ in range(10):
            position, *sources = generator.sample(range(width), data_fragment_count + 1)
            check_reconstruction(code, fragments, sources, [position])
