"""Finds groups of sites that move together on few images, which the secret sample cannot show.

Its result is recorded once per round, so unlike the teacher it may use floating-point arithmetic.
"""

from petrel.aggregation.collusion_scan.model import ScanModel
from petrel.aggregation.collusion_scan.scan import FindingScan, FoundGroup, plan_scans
from petrel.aggregation.collusion_scan.selection import Selection, merge_selections

__all__ = ["FindingScan", "FoundGroup", "ScanModel", "Selection", "merge_selections", "plan_scans"]
