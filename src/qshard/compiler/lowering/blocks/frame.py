"""The rotations that wait to be rebuilt, with all Clifford gates commuted behind them."""

from collections.abc import Iterator
from functools import cache
from itertools import chain, islice

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Floats, Ints
from qshard.compiler.lowering import row_kinds as kinds
from qshard.compiler.lowering.blocks.axes import CLIFFORD, StringRotation
from qshard.compiler.lowering.blocks.pauli_sums import anticommute, product_power
from qshard.compiler.lowering.tableau import CliffordTableau
from qshard.kernels.bits import bit_count, trailing_zeros
from qshard.numerics.jit import compiled
from qshard.state.layout import members_of

X, Z, BASE = range(3)
_FEWEST_READ = 32


class CliffordFrame:
    """What has been read is the waiting rotations, in order, and then one Clifford gate W.

    `strings` has a row (x, z, base) for each rotation, and `scales` has its scale.
    """

    def __init__(self, wires: int, turns: Iterator[StringRotation]) -> None:
        self.strings, self.scales = np.empty((0, 3), np.int64), np.empty(0)
        self._turns = turns
        self._images, self._signs = np.zeros((2 * wires, 3), np.int64), np.ones(2 * wires)
        """W†XW and W†ZW for each wire."""
        self._images[0::2, X] = self._images[1::2, Z] = 1 << np.arange(wires)
        self._early: list[tuple[int, int, int]] = []
        self._late: list[tuple[int, int, int]] = []
        """The factors of W as (x, z, quarter turns), from its middle to either end."""

    def read(self) -> bool:
        """Let about twice as many rotations wait. False at the end."""
        turns = list(islice(self._turns, max(_FEWEST_READ, len(self.scales))))
        self._late += [(x, z, int(scale)) for x, z, base, scale in turns if base == CLIFFORD]
        strings = np.array([turn[:3] for turn in turns], np.int64).reshape(-1, 3)
        scales = np.array([turn[3] for turn in turns], float)
        _pull_back(self._images, self._signs, strings, scales)
        waiting = strings[:, BASE] != CLIFFORD
        self.strings = np.concatenate([self.strings, strings[waiting]])
        self.scales = np.concatenate([self.scales, scales[waiting]])
        return bool(turns)

    def keep(self, kept: NDArray[np.bool_] | Ints | slice) -> None:
        self.strings, self.scales = self.strings[kept], self.scales[kept]

    def absorb(self, x: int, z: int, quarters: int) -> None:
        """Add to W a Clifford rotation that acts before all waiting ones."""
        self._early.append((x, z, quarters))
        pass_quarter_turns(self._images, self._signs, x, z, quarters)
        pass_quarter_turns(self.strings, self.scales, x, z, quarters)

    def stabilisers(self) -> list[list[int]]:
        """The strings (x, z) that stabilise W†|0...0>, up to sign."""
        strings: list[list[int]] = self._images[1::2, :BASE].tolist()
        return strings

    def image_of_x(self, wire: int) -> tuple[int, int, float]:
        """W†XW, as its string (x, z) and its sign."""
        x, z = self._images[2 * wire, :BASE].tolist()
        return x, z, float(self._signs[2 * wire])

    def start(self) -> tuple[int, int]:
        """The basis state W†|0...0>, if it is one, and its phase in units of pi/4."""
        turns, rows_of = [*reversed(self._late), *self._early], cache(_rows)
        rows = np.fromiter(chain.from_iterable(rows_of(x, z, -k) for x, z, k in turns), np.int64)
        tableau = CliffordTableau(len(self._signs) // 2)
        tableau.absorb(rows.reshape(-1, 4), np.zeros(len(rows) // 4, np.int64))
        state, eighths = tableau.reference.tolist()
        return state, eighths + sum(quarters for *_, quarters in turns)


def _rows(x: int, z: int, quarters: int) -> list[int]:
    """A Clifford rotation as gates, times exp(i pi/4) for each quarter turn."""
    first, *others = members_of(x | z)
    gates = [(kinds.ROOT_Z, wire, 3) for wire in members_of(x & z)]
    gates += [(kinds.HADAMARD, wire, 0) for wire in members_of(x)]
    gates += [(kinds.CX, wire, first) for wire in others]
    undone = [(kind, a, 1 if kind == kinds.ROOT_Z else b) for kind, a, b in reversed(gates)]
    return [
        n for gate in (*gates, (kinds.ROOT_Z, first, quarters % 4), *undone) for n in (*gate, 0)
    ]


@compiled
def pass_quarter_turns(strings: Ints, scales: Floats, x: int, z: int, quarters: int) -> None:
    """Replace each string P by R†PR, where R is this Clifford rotation."""
    for row in range(len(scales)):
        if anticommute(x, z, strings[row, X], strings[row, Z]):
            if quarters & 1:
                scales[row] *= product_power(x, z, strings[row, X], strings[row, Z]) - 2
                strings[row, X] ^= x
                strings[row, Z] ^= z
            if quarters & 2:
                scales[row] = -scales[row]


@compiled
def _pull_back(images: Ints, signs: Floats, strings: Ints, scales: Floats) -> None:
    """Takes each string through W, and multiplies W by the Clifford rotations among them."""
    for row in range(len(scales)):
        x, z, power = 0, 0, bit_count(strings[row, X] & strings[row, Z])
        for side in range(2):
            wires = strings[row, side]
            while wires:
                image = 2 * trailing_zeros(wires) + side
                power += product_power(x, z, images[image, X], images[image, Z])
                power += 2 * (signs[image] < 0)
                x, z, wires = x ^ images[image, X], z ^ images[image, Z], wires & (wires - 1)
        strings[row, X], strings[row, Z] = x, z
        scales[row] *= 1 - (power & 2)
        if strings[row, BASE] == CLIFFORD:
            pass_quarter_turns(images, signs, x, z, int(scales[row]))
