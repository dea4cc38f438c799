"""The regions of the nodes. They affect standbys and reports, never where data is stored."""

from collections.abc import Collection, Mapping

from petrel.protocol.operator.nodes import RegionReport


def describe_regions(
    regions: Mapping[int, str], failed_nodes: Collection[int], fault_tolerance: int
) -> list[RegionReport]:
    """Return the named regions. `regions` has that of each voter, or an empty name."""
    failed_voters = regions.keys() & set(failed_nodes)
    reports = []
    for name in sorted(set(regions.values()) - {""}):
        nodes = sorted(index for index, region in regions.items() if region == name)
        survives_loss = len(failed_voters.union(nodes)) <= fault_tolerance
        reports.append(RegionReport(name, nodes, survives_loss))
    return reports
