"""The codes that turn k equally long slices into fragments, any k of which recover the rest."""

from functools import cache
from typing import Protocol

import numpy as np
from numpy.typing import NDArray
from pyeclib.ec_iface import ECDriver

Buffer = bytes | memoryview
Slices = bytes | NDArray[np.uint8]
"""pyeclib accepts no memoryview."""


class StripeCode(Protocol):
    """Systematic: after `header_size` bytes, fragment i < k is slice i."""

    data_fragment_count: int
    header_size: int

    def encode(self, slices: Slices) -> list[Buffer]: ...

    def reconstruct(self, fragments: list[Buffer], position: int) -> Buffer: ...


class Repetition:
    """k = 1: every fragment is a full copy."""

    data_fragment_count = 1
    header_size = 0

    def __init__(self, width: int) -> None:
        self._width = width

    def encode(self, slices: Slices) -> list[Buffer]:
        return [slices if isinstance(slices, bytes) else slices.data] * self._width

    def reconstruct(self, fragments: list[Buffer], position: int) -> Buffer:
        return fragments[0]


class ReedSolomon:
    """ISA-L's Cauchy code. Its Vandermonde code cannot decode some subsets of wide stripes.

    Decoding does not detect corruption, so fragments must have passed their checksum.
    """

    header_size = 80

    def __init__(self, data_fragment_count: int, width: int) -> None:
        self.data_fragment_count = data_fragment_count
        self._driver = ECDriver(
            k=data_fragment_count, m=width - data_fragment_count, ec_type="isa_l_rs_cauchy"
        )

    def encode(self, slices: Slices) -> list[Buffer]:
        return list(self._driver.encode(slices))  # type: ignore[arg-type]

    def reconstruct(self, fragments: list[Buffer], position: int) -> Buffer:
        return bytes(self._driver.reconstruct([bytes(part) for part in fragments], [position])[0])


@cache
def get_stripe_code(data_fragment_count: int, width: int) -> StripeCode:
    return (
        Repetition(width) if data_fragment_count == 1 else ReedSolomon(data_fragment_count, width)
    )
