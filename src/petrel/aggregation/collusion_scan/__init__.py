"""Finds groups of sites that move together on few images, which the secret sample cannot show.

Its result is recorded once per round, so unlike the teacher it may use floating-point arithmetic.
"""

from petrel.aggregation.collusion_scan.scan import ImageSelector, RoundScan
from petrel.aggregation.collusion_scan.selection import Selection

__all__ = ["ImageSelector", "RoundScan", "Selection"]
