"""Which gates must wait for which, and which of them leave most of the state zero.

A *constraint* is a parity that holds until a gate breaks it: a qubit keeps its initial value, or
the excitation level stays even. Constraint k is bit k of a mask, and the qubits come first.
"""

from collections.abc import Sequence
from functools import cache

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.compiler.gates.footprints import FLIPS, PAULI_X, PAULI_Z, READS
from qshard.kernels.bits import parity
from qshard.numerics.gf2 import units
from qshard.numerics.jit import entry

_USUAL_PREDECESSORS = 16
_CONE_SIZES = 1, 2, 3, 4, 6
_CONE_BEAM = 4
_DIAGONAL_WEIGHT = 1 / 64


class GateGraph:
    """Consecutive gates, from their `footprints` and the constraints that each `breaks`.

    `touched` is the share of amplitudes that a direct exchange for each sends, or infinity.
    """

    def __init__(self, footprints: Ints, flips: Ints, breaks: Ints, touched: Floats) -> None:
        self.flips, self.breaks, self.touched = flips, breaks, touched
        self.weights = np.where(flips, 1.0, _DIAGONAL_WEIGHT)
        self.starts, self._needs = np.zeros(len(flips) + 1, np.int64), breaks.copy()
        ancestors = np.zeros((len(flips), -(-len(flips) // 64)), np.int64)
        self.edges = np.empty(_USUAL_PREDECESSORS * len(flips), np.int64)
        while not _find_edges(footprints, ancestors, self.starts, self.edges, self._needs):
            self.edges = np.empty(4 * len(self.edges), np.int64)
        self._kinds, kind_of = np.unique(self._needs, return_inverse=True)
        self._kind_weights = np.bincount(kind_of, self.weights).astype(np.float64)
        self.cones = cache(self._find_cones)

    def __len__(self) -> int:
        return len(self.flips)

    def within(self, kept: int) -> Ints:
        """The *cone* of some constraints: the gates that can run before any of them is broken."""
        return np.flatnonzero(self._needs & kept == 0)

    def rounds(self, gates: Ints, top: int) -> list[Ints]:
        """A stage's gates, as local ones and ones that flip an axis in `top` by turns."""
        levels = np.zeros(len(self), np.int64)
        for gate, crosses in zip(gates.tolist(), (self.flips[gates] & top).tolist(), strict=True):
            level = levels[self.edges[self.starts[gate] : self.starts[gate + 1]]].max(initial=0)
            levels[gate] = level | 1 if crosses else level + level % 2
        return [gates[levels[gates] == level] for level in range(levels.max(initial=0) + 1)]

    def _find_cones(self, unbroken: int) -> list[tuple[int, float]]:
        """For several sizes, the constraints to keep whose cone is heaviest, and its weight."""
        found, beam = [], [0]
        for size in range(1, 1 + max(_CONE_SIZES)):
            wider = sorted({kept | more for kept in beam for more in units(unbroken & ~kept)})
            if not wider:
                break
            weights = _weights_within(wider, self._kinds, self._kind_weights)
            order = np.argsort(-weights, kind="stable")[:_CONE_BEAM]
            beam = [wider[place] for place in order]
            if size in _CONE_SIZES:
                found.append((beam[0], float(weights[order[0]])))
        return found


def _weights_within(kept: Sequence[int], needs: Ints, weights: Floats) -> Floats:
    """The weights are multiples of a power of two, so any order of adding gives the same sum."""
    sums: Floats = (np.array(kept)[:, None] & needs == 0) @ weights
    return sums


@entry("b1(i8[:, ::1], i8[:, ::1], i8[::1], i8[::1], i8[::1])")
def _find_edges(table: Ints, ancestors: Ints, starts: Ints, edges: Ints, needs: Ints) -> bool:
    """List each gate's predecessors, but for those that others imply. False if they do not fit.

    A gate's `needs` also get those of its predecessors.
    """
    count = 0
    for gate in range(len(table)):
        x, z = table[gate, PAULI_X], table[gate, PAULI_Z]
        flips, reads, implied = table[gate, FLIPS], table[gate, READS], ancestors[gate]
        implied[:] = 0
        for other in range(gate - 1, -1, -1):
            if (implied[other >> 6] >> (other & 63)) & 1:
                continue
            row = table[other]
            clash = ((x | flips) & row[READS]) | ((z | reads) & row[FLIPS])
            clash |= (flips & row[PAULI_Z]) | (reads & row[PAULI_X])
            if clash or parity((x & row[PAULI_Z]) ^ (z & row[PAULI_X])):
                if count == len(edges):
                    return False
                edges[count], count = other, count + 1
                needs[gate] |= needs[other]
                implied[other >> 6] |= 1 << (other & 63)
                for word in range(1 + (other >> 6)):
                    implied[word] |= ancestors[other, word]
        starts[gate + 1] = count
    return True
