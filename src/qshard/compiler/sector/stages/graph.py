"""Which gates must wait for which, and which of them leave most of the state zero.

A *constraint* is a parity that holds until a gate breaks it: a qubit keeps its initial value, or
the excitation level stays even. Constraint k is bit k of a mask, and the qubits come first.
"""

from collections.abc import Iterator, Sequence
from functools import cache

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Floats, Ints
from qshard.compiler.gates.footprints import FLIPS, PAULI_X, PAULI_Z, READS
from qshard.kernels.bits import parity, trailing_zeros
from qshard.numerics.gf2 import union
from qshard.numerics.jit import compiled, entry

_USUAL_PREDECESSORS = 16
_CONE_SIZES = 1, 2, 3, 4, 6
_CONE_BEAM = 4
_LEAST_WEIGHT = 1 / 64


class GateGraph:
    """Consecutive gates, from their `footprints` and the constraints that each `breaks`.

    Only `flips` of axes that may be global are given, and a gate without any has little weight.
    `touched` is the share of amplitudes that a direct exchange for each sends, or infinity.
    """

    def __init__(self, footprints: Ints, flips: Ints, breaks: Ints, touched: Floats) -> None:
        self.flips, self.breaks, self.touched = flips, breaks, touched
        self.weights = np.where(flips, 1.0, _LEAST_WEIGHT)
        self.starts = np.zeros(len(flips) + 1, np.int64)
        ancestors = np.zeros((len(flips), -(-len(flips) // 64)), np.int64)
        self.edges = np.empty(_USUAL_PREDECESSORS * len(flips), np.int64)
        while not _find_edges(footprints, ancestors, self.starts, self.edges):
            self.edges = np.empty(4 * len(self.edges), np.int64)
        self._needs = _inherited(self.starts, self.edges, breaks, np.arange(len(flips)))
        self.cones = cache(self._find_cones)

    def __len__(self) -> int:
        return len(self.flips)

    def within(self, kept: int) -> Ints:
        """The *cone* of some constraints: the gates that can run before any of them is broken."""
        return np.flatnonzero(self._needs & kept == 0)

    def with_ancestors(self, flags: NDArray[np.bool_], gates: Ints) -> NDArray[np.bool_]:
        """Flag also all that the flagged ones among these `gates` wait for."""
        for gate in gates[::-1].tolist():
            if flags[gate]:
                flags[self.edges[self.starts[gate] : self.starts[gate + 1]]] = True
        return flags

    def rounds(self, gates: Ints, top: int) -> list[Ints]:
        """A stage's gates, as local ones and ones that flip an axis in `top` by turns."""
        levels = np.zeros(len(self), np.int64)
        for gate, crosses in zip(gates.tolist(), (self.flips[gates] & top).tolist(), strict=True):
            level = levels[self.edges[self.starts[gate] : self.starts[gate + 1]]].max(initial=0)
            levels[gate] = level | 1 if crosses else level + level % 2
        return [gates[levels[gates] == level] for level in range(levels.max(initial=0) + 1)]

    def idlest(self, pending: Ints, choices: Sequence[int], count: int) -> list[int]:
        """Sets of one axis from each of `choices`, without which most `pending` gates can run."""
        needs = _inherited(self.starts, self.edges, self.flips, pending)
        *_, (masks, _) = _heaviest(needs, self.weights[pending], choices, count)
        found: list[int] = masks.tolist()
        return found

    def _find_cones(self, unbroken: int) -> list[tuple[int, float]]:
        """Find for several sizes the constraints to keep whose cone is heaviest, and its weight."""
        choices = [unbroken] * min(unbroken.bit_count(), max(_CONE_SIZES))
        found = enumerate(_heaviest(self._needs, self.weights, choices, _CONE_BEAM), 1)
        return [(int(masks[0]), weight) for size, (masks, weight) in found if size in _CONE_SIZES]


@entry("i8(i8[::1], f8[::1], i8[::1], i8, i8[::1], f8[::1], f8[::1])")
def _widened(
    needs: Ints, weights: Floats, beam: Ints, allowed: int, wider: Ints, gains: Floats, sums: Floats
) -> int:
    """Find the masks with one `allowed` bit more that most weight does not need, and count them.

    They are written to `wider` by falling gain, and ties by rising mask. The weights are multiples
    of a power of two, so any order of adding gives the same `sums`.
    """
    count = 0
    for mask in beam:
        sums[:] = 0.0
        for gate in range(len(needs)):
            free = 0 if needs[gate] & mask else allowed & ~mask & ~needs[gate]
            while free:
                sums[trailing_zeros(free)] += weights[gate]
                free &= free - 1
        free = allowed & ~mask
        while free:
            found, gain, place = mask | (free & -free), sums[trailing_zeros(free)], count
            free &= free - 1
            while place and (gain, -found) > (gains[place - 1], -wider[place - 1]):
                place -= 1
            if place < len(wider) and not (place and wider[place - 1] == found):
                count = min(count + 1, len(wider))
                for later in range(count - 1, place, -1):
                    wider[later], gains[later] = wider[later - 1], gains[later - 1]
                wider[place], gains[place] = found, gain
    return count


def _heaviest(
    needs: Ints, weights: Floats, choices: Sequence[int], width: int
) -> Iterator[tuple[Ints, float]]:
    """A beam search for masks that the most weight does not need, with a bit more at each step."""
    may_count = ~needs & union(choices) != 0
    needs, weights = needs[may_count], weights[may_count]
    beam, gains, sums = np.zeros(1, np.int64), np.empty(width), np.empty(64)
    for allowed in choices:
        wider = np.empty(width, np.int64)
        beam = wider[: _widened(needs, weights, beam, allowed, wider, gains, sums)]
        yield beam, float(gains[0])


@compiled
def _inherited(starts: Ints, edges: Ints, masks: Ints, gates: Ints) -> Ints:
    """Unite each of these gates' masks with those of its ancestors among them."""
    unions = np.zeros(len(masks), np.int64)
    for gate in gates:
        unions[gate] = masks[gate]
        for edge in range(starts[gate], starts[gate + 1]):
            unions[gate] |= unions[edges[edge]]
    return unions[gates]


@entry("b1(i8[:, ::1], i8[:, ::1], i8[::1], i8[::1])")
def _find_edges(table: Ints, ancestors: Ints, starts: Ints, edges: Ints) -> bool:
    """List each gate's predecessors, but for those that others imply. False if they do not fit."""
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
                implied[other >> 6] |= 1 << (other & 63)
                for word in range(1 + (other >> 6)):
                    implied[word] |= ancestors[other, word]
        starts[gate + 1] = count
    return True
