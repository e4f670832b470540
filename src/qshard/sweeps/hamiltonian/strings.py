"""The occupation strings of one side of a tile, and their link tables, as in full CI."""

from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.compiler.operators.excitations import jordan_wigner_string
from qshard.compiler.operators.products import SideModes, modes_above
from qshard.kernels.hamiltonian.electron_tables import MAX_SIDE
from qshard.kernels.hamiltonian.multiply import ROW
from qshard.numerics.bit_tables import bit_counts, extract_bits, parities


class StringLinks(NamedTuple):
    """A link table: each string's `number`, an excitation that applies, and the `linked` string."""

    number: Ints
    excitation: Ints
    linked: Ints
    odd: Ints
    """1 where the sign is negative."""

    @property
    def signed(self) -> Ints:
        return 2 * self.excitation + self.odd

    def padded(self, multiple: int, idle: int) -> "StringLinks":
        """Give each string a multiple of this many links. The new ones lead back to it."""
        sizes = np.bincount(self.number)
        extra = np.repeat(np.arange(len(sizes)), -sizes % multiple)
        links = np.hstack([self, np.broadcast_arrays(extra, idle, extra, 0)])
        return StringLinks(*links[:, np.argsort(links[0], kind="stable")])


class OccupationStrings:
    """Every occupation of one side, numbered in the order of their electron counts."""

    def __init__(self, side: SideModes) -> None:
        self.side = side
        self.strings = np.argsort(bit_counts(np.arange(1 << len(side))), kind="stable")
        self.numbers = np.argsort(self.strings)
        self.counts = bit_counts(self.strings)
        self.sectors = np.searchsorted(self.counts, np.arange(MAX_SIDE + 2))
        self.rows = np.arange(len(self.strings)) - self.sectors[self.counts]

    def codes(self, lanes: list[SideModes]) -> Ints:
        """Which lanes change their sign when these electrons go before the modes that they flip."""
        above = [np.bitwise_xor.reduce(modes_above(modes, self.side)) for modes in lanes]
        odd = parities(self.strings[:, None] & np.array(above, np.int64))
        codes: Ints = ROW * (odd << np.arange(len(lanes))).sum(axis=1)
        return codes

    def links(self, flips: Ints, patterns: Ints) -> StringLinks:
        """The links of excitations that apply to the strings that show their pattern."""
        number, excitation = np.nonzero(self.strings[:, None] & flips == patterns)
        return self._links(number, excitation, flips, jordan_wigner_string(flips))

    def hop_links(self, hops: Ints, is_imaginary: bool) -> StringLinks:
        """An imaginary hop is negative where it fills its lower mode."""
        masks = extract_bits(hops, self.side)
        diagonal = bit_counts(masks) == 1
        number, excitation = np.nonzero(diagonal | (bit_counts(self.strings[:, None] & masks) == 1))
        return self._links(
            number,
            excitation,
            masks * ~diagonal,
            np.where(
                diagonal, masks, jordan_wigner_string(masks) | (masks & -masks) * is_imaginary
            ),
        )

    def _links(self, number: Ints, excitation: Ints, flips: Ints, signs: Ints) -> StringLinks:
        here = self.strings[number]
        return StringLinks(
            number,
            excitation,
            self.numbers[here ^ flips[excitation]],
            parities(here & signs[excitation]),
        )

    def bounds(self, numbers: Ints) -> Ints:
        return np.searchsorted(numbers, np.arange(len(self.strings) + 1))

    def z_sums(self, amplitudes: Floats) -> Floats:
        """For each hop and string, the part of the amplitude that comes from this side."""
        sums = np.zeros((len(amplitudes), len(self.strings)))
        for bit, axis in enumerate(self.side):
            sums += amplitudes[:, axis, None] * (1 - 2 * ((self.strings >> bit) & 1))
        return sums
