"""The placement of fragments, checked against a direct count of the fragments that survive."""

import random
from dataclasses import replace
from itertools import combinations, pairwise

import pytest

from petrel.placement.geometry import Geometry
from petrel.placement.membership import Membership, create_first_membership, get_fault_tolerance
from petrel.placement.placement import Placement
from petrel.protocol.vote_formats import VOTE_FORMATS
from petrel.storage.fragment_store import RECORD_HEADER_SIZE
from petrel.storage.layout import Layout

# 29 shards: each of 27 nodes owns one, the last is short, and no k up to 13 divides the count.
GEOMETRY = Geometry(image_count=283, finding_count=3, shard_image_count=10, sample_image_count=16)

for_each_redundancy = pytest.mark.parametrize("redundancy", ["replicated", "coded"])


def create_layout(redundancy, node_count, holders, geometry=GEOMETRY):
    placement = Placement(create_first_membership(node_count))
    data_fragment_count = placement.choose_data_fragment_count(redundancy, len(holders))
    return Layout(geometry, placement, tuple(holders), data_fragment_count)


def list_layouts(redundancy, node_count):
    """Return the layout of every set of holders that a gateway may choose."""
    return [
        create_layout(redundancy, node_count, holders)
        for holder_count in range(get_fault_tolerance(node_count) + 1, node_count + 1)
        for holders in combinations(range(node_count), holder_count)
    ]


def is_recoverable(layout, surviving_nodes):
    return all(
        len(surviving_nodes.intersection(stripe.nodes)) >= stripe.code.data_fragment_count
        for stripe in layout.stripes
    )


def check_durability_against_every_minority(layout):
    membership = layout.placement.membership
    # Either disk of two nodes must suffice, although one node is no minority.
    lost_count = 1 if membership.node_count == 2 else membership.fault_tolerance
    minorities = list(combinations(membership.node_ids, lost_count))
    for synced_count in range(len(layout.holders) + 1):
        for synced in map(set, combinations(layout.holders, synced_count)):
            expected = all(is_recoverable(layout, synced.difference(lost)) for lost in minorities)
            assert layout.is_durable(synced) == expected, (layout, synced)


@for_each_redundancy
@pytest.mark.parametrize("node_count", range(1, 7))
def test_upload_is_durable_exactly_if_it_survives_every_minority(redundancy, node_count):
    for layout in list_layouts(redundancy, node_count):
        check_durability_against_every_minority(layout)


@for_each_redundancy
@pytest.mark.parametrize("holders", [range(9), [0, 1, 2, 4, 5, 6, 7, 8], [1, 2, 3, 5, 6, 8]])
def test_upload_on_nine_nodes_is_durable_exactly_if_it_survives_any_four(redundancy, holders):
    check_durability_against_every_minority(create_layout(redundancy, 9, holders))


@for_each_redundancy
def test_upload_on_27_nodes_survives_the_loss_of_13_nodes_of_one_stripe(redundancy):
    generator = random.Random(0)
    for _ in range(50):
        holders = sorted(generator.sample(range(27), generator.randint(15, 27)))
        layout = create_layout(redundancy, 27, holders)
        synced = set(generator.sample(holders, len(holders) - 1))
        assert layout.is_durable(synced)
        for stripe in layout.stripes:
            lost = generator.sample(sorted(synced.intersection(stripe.nodes)), 13)
            assert is_recoverable(layout, synced.difference(lost))


@for_each_redundancy
@pytest.mark.parametrize("node_count", [1, 3, 4, 9])
def test_fragments_are_on_distinct_holders_and_slices_on_their_owners(redundancy, node_count):
    for layout in list_layouts(redundancy, node_count):
        for stripe in layout.stripes:
            assert len(set(stripe.nodes).intersection(layout.holders)) == len(stripe.nodes)
        for shard_index in range(GEOMETRY.shard_count):
            stripe, position = layout.locate_slice(shard_index)
            owner = shard_index % node_count
            assert (stripe.nodes[position] == owner) == (owner in layout.holders)
        sample_stripe, _ = layout.locate_slice(GEOMETRY.shard_count)
        assert all(sample_stripe.has_fragment(holder, 0) for holder in layout.holders)


@for_each_redundancy
def test_records_of_a_file_do_not_overlap(redundancy):
    extents = [stripe.extent for stripe in create_layout(redundancy, 9, range(9)).stripes]
    for first, second in pairwise(extents):
        assert first.offset + RECORD_HEADER_SIZE + first.size <= second.offset


@pytest.mark.parametrize(("code_table_version", "sample_size"), [(1, 64), (2, 88)])
def test_placement_of_stored_uploads_is_unchanged(code_table_version, sample_size):
    """A saved upload records only its holders and k, so a change needs a new format version."""
    geometry = replace(GEOMETRY, vote_format=VOTE_FORMATS[code_table_version])
    stripes = create_layout("coded", 7, [0, 1, 3, 4, 5, 6], geometry).stripes
    assert [(stripe.nodes, stripe.extent) for stripe in [*stripes[:3], stripes[-1]]] == [
        ((0, 1, 3, 4, 5, 6), (0, 144)),
        ((4, 3, 5, 6, 0, 1), (160, 144)),
        ((4, 5, 6, 0, 1, 3), (320, 144)),
        ((0, 1, 3, 4, 5, 6), (2400, sample_size)),
    ]


@for_each_redundancy
def test_node_ids_are_not_ring_positions(redundancy):
    node_ids = (40, 2, 17, 9, 31)
    placement = Placement(Membership(3, node_ids))
    for layout in list_layouts(redundancy, 5):
        holders = tuple(node_ids[position] for position in layout.holders)
        renamed = Layout(GEOMETRY, placement, holders, layout.data_fragment_count)
        assert [stripe.nodes for stripe in renamed.stripes] == [
            tuple(node_ids[position] for position in stripe.nodes) for stripe in layout.stripes
        ]
    assert placement.list_shards(17, 13) == [2, 7, 12]
    assert [placement.get_assignee(index, [2, 9, 40]) for index in (0, 2, 4, 7)] == [40, 9, 40, 40]


@pytest.mark.parametrize("region_names", ["abc" * 9, "a" * 9 + "b" * 9 + "c" * 9, "aabbc"])
def test_lost_region_leaves_each_shard_its_standby_and_the_survivors_equal_shares(region_names):
    regions, shards = dict(enumerate(region_names)), range(172)
    placement = Placement(Membership(1, tuple(regions)), regions, len(shards))
    for lost_region in "abc":
        live_nodes = [node for node in regions if regions[node] != lost_region]
        lost_shards = [shard for shard in shards if placement.get_owner(shard) not in live_nodes]
        assignees = [placement.get_assignee(shard, live_nodes) for shard in lost_shards]
        assert assignees == list(map(placement.get_standby, lost_shards))
        counts = list(map(assignees.count, live_nodes))
        assert max(counts) - min(counts) <= 1


@pytest.mark.parametrize("regions", [{}, dict.fromkeys(range(27), "a")])
def test_standbys_are_spread_without_regions(regions):
    placement = Placement(Membership(1, tuple(range(27))), regions, 172)
    standbys = list(map(placement.get_standby, range(172)))
    assert all(standby != placement.get_owner(shard) for shard, standby in enumerate(standbys))
    assert max(map(standbys.count, range(27))) <= 9


def test_shards_partition_the_images():
    ranges = map(GEOMETRY.get_image_range, range(GEOMETRY.shard_count))
    assert [image for images in ranges for image in images] == list(range(GEOMETRY.image_count))
