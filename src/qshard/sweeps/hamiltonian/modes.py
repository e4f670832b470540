"""Where the modes of an electron pass lie in the physical index."""

from qshard.arithmetic.operator_passes import ElectronPass, Frame
from qshard.arrays import Ints
from qshard.compiler.operators.products import SideModes
from qshard.numerics.bit_tables import deposit_bits
from qshard.numerics.gf2 import Basis, union, units
from qshard.state.layout import Layout, bits_of, members_of

_SPARE_BITS = 60, 61
"""No physical index reaches these."""


def mode_masks(frame: Frame, layout: Layout) -> list[int]:
    """Return, for each mode, the bits of the physical index whose parity is its occupation."""
    modes = units((1 << len(layout)) - 1)
    axes = Basis(frame or modes)
    return [bits_of(axes.coordinates(mode), layout) for mode in modes]


class ModeBits:
    """Each mode's occupation is a parity of index bits, and most often one bit.

    A mode of a side that has no bit of its own adds nothing to an offset. The kernel is given its
    occupation in a spare bit, and skips the blocks in which that is not what the index says.
    """

    def __init__(self, each: ElectronPass, layout: Layout) -> None:
        masks = mode_masks(each.frame, layout)
        sides = members_of(each.side_a | each.side_b)
        self.outer = tuple(mode for mode in range(len(layout)) if mode not in sides)
        self.outer_bits = [masks[mode] for mode in self.outer]
        self.lanes = [
            tuple(mode for mode in self.outer if masks[mode] >> bit & 1)
            for bit in range(len(each.lowest))
        ]
        """The modes that each of the lowest bits flips."""
        self._bits = {mode: masks[mode].bit_length() - 1 for mode in sides}
        self.even_bits = [0] * len(_SPARE_BITS)
        implied = [mode for mode in sides if masks[mode].bit_count() > 1]
        for place, mode in enumerate(implied):
            self._bits[mode] = _SPARE_BITS[place]
            self.even_bits[place] = masks[mode] | 1 << _SPARE_BITS[place]
        self.side_bits = union(masks[mode] for mode in sides if mode not in implied)

    def index(self, strings: Ints, side: SideModes) -> Ints:
        """The side's part of a physical index, with the spare bits."""
        return deposit_bits(strings, [self._bits[mode] for mode in side])

    def offsets(self, strings: Ints, side: SideModes) -> Ints:
        return self.index(strings, side) & self.side_bits
