"""P1 against the layout: whatever a commit accepts as durable survives every minority."""

import itertools
import random

import pytest

from petrel.placement.geometry import Geometry
from petrel.placement.membership import create_first_membership
from petrel.placement.placement import Placement
from petrel.storage.layout import Layout

CLUSTERS = list(itertools.product([3, 5, 9], ["replicated", "coded"]))


def create_layout(node_count, redundancy, holders):
    placement = Placement(create_first_membership(node_count))
    data_fragment_count = placement.choose_data_fragment_count(redundancy, len(holders))
    # Enough shards for a stripe to start at every owner.
    geometry = Geometry(node_count * data_fragment_count + 1, 1, 1, 1)
    return Layout(geometry, placement, tuple(holders), data_fragment_count)


def list_subsets(nodes, min_size):
    sizes = range(min_size, len(nodes) + 1)
    return [set(subset) for size in sizes for subset in itertools.combinations(nodes, size)]


@pytest.mark.parametrize(("node_count", "redundancy"), CLUSTERS)
def test_durable_upload_keeps_enough_fragments(node_count, redundancy):
    """Covers every set of live nodes, every set of acknowledgements and every lost minority."""
    fault_tolerance = (node_count - 1) // 2
    minorities = list(itertools.combinations(range(node_count), fault_tolerance))
    for holders in list_subsets(range(node_count), fault_tolerance + 1):
        layout = create_layout(node_count, redundancy, sorted(holders))
        assert layout.is_durable(holders)
        assert all(len(set(stripe.nodes)) == len(stripe.nodes) for stripe in layout.stripes)
        groups = {
            (frozenset(stripe.nodes), stripe.code.data_fragment_count) for stripe in layout.stripes
        }
        for synced_nodes in filter(layout.is_durable, list_subsets(holders, 0)):
            for lost_nodes, (nodes, data_fragment_count) in itertools.product(minorities, groups):
                assert len((nodes & synced_nodes).difference(lost_nodes)) >= data_fragment_count


@pytest.mark.parametrize(("node_count", "redundancy"), CLUSTERS)
def test_any_sufficient_fragments_decode(node_count, redundancy):
    for holder_count in range((node_count + 1) // 2, node_count + 1):
        layout = create_layout(node_count, redundancy, range(holder_count))
        code, size = layout.stripes[0].code, layout.padded_slice_size
        slices = [random.Random(index).randbytes(size) for index in range(code.data_fragment_count)]
        fragments = code.encode(b"".join(slices))
        for survivors in itertools.combinations(fragments, code.data_fragment_count):
            for position, expected_slice in enumerate(slices):
                fragment = fragments[position]
                if fragment not in survivors:
                    fragment = code.reconstruct(list(survivors), position)
                assert fragment[code.header_size :] == expected_slice
