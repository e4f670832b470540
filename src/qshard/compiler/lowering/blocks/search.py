"""Finds the next block that conserves the number of ones, up to a Clifford gate.

The number is followed in the Heisenberg picture, as the sum of all Z. A rotation that changes it
splits some terms in two. Only rotations that anticommute with a split term can mend that, so those
are taken, with all that they cannot pass, until every term is whole again. This only proposes a
block, at one value of the parameters. Rebuilding it is the proof.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Complexes, Floats, Ints
from qshard.compiler.lowering.angles import CONSTANT
from qshard.compiler.lowering.blocks.frame import BASE, CliffordFrame, X, Z, pass_quarter_turns
from qshard.compiler.lowering.blocks.pauli_sums import anticommute, conjugated
from qshard.compiler.lowering.blocks.rounding import NEGLIGIBLE
from qshard.numerics.gf2 import units
from qshard.numerics.jit import compiled

_MOST_TERMS = 1024
_MOST_ROTATIONS = 2048
_FORGOTTEN = NEGLIGIBLE / 256
"""StringSum that are left out must not add up to one that seems split."""
_GOLDEN = 0.6180339887498949
_WHOLE, _UNMENDED = -1, -2


class ProposedBlock(NamedTuple):
    """Rotations as in `CliffordFrame`. They conserve the number if `corrections` follow them."""

    strings: Ints
    scales: Floats
    corrections: list[tuple[int, int, int]]
    """Clifford rotations (x, z, quarter turns)."""


def take_block(frame: CliffordFrame, qubits: int) -> ProposedBlock | None:
    """The one that begins with the first waiting rotation. It no longer waits then."""
    number = np.zeros((qubits, 2), np.int64), np.ones(qubits, complex)
    number[0][:, Z] = 1 << np.arange(qubits)
    taken, place = np.zeros(len(frame.scales), bool), 0
    while place != _WHOLE:
        if place != _UNMENDED:
            axes, angles = _take(frame.strings, frame.scales, taken, place)
            number = conjugated(number, axes, angles, _FORGOTTEN)
        elif frame.read():
            taken = np.append(taken, np.zeros(len(frame.scales) - len(taken), bool))
        else:
            return None
        if len(number[1]) > _MOST_TERMS or np.count_nonzero(taken) > _MOST_ROTATIONS:
            return None
        place = _first_that_mends(frame.strings, taken, *number)
    whole = np.abs(number[1].real) > 0.5
    if np.count_nonzero(whole) != qubits:
        return None
    number = number[0][whole], number[1][whole]
    block = ProposedBlock(frame.strings[taken], frame.scales[taken], _corrections(*number))
    frame.keep(~taken)
    return block


@compiled
def _take(
    strings: Ints, scales: Floats, taken: NDArray[np.bool_], last: int
) -> tuple[Ints, Floats]:
    """Marks that rotation and those that it cannot pass. Their strings and trial angles."""
    rows, count = np.full(last + 1, last), 1
    for row in range(last - 1, -1, -1):
        for k in range(0 if taken[row] else count):
            later = strings[rows[k]]
            if anticommute(strings[row, X], strings[row, Z], later[X], later[Z]):
                rows[count] = row
                count += 1
                break
    axes, angles = np.empty((count, 2), np.int64), np.empty(count)
    for k in range(count):
        row = rows[count - 1 - k]
        value = 1.0 if strings[row, BASE] == CONSTANT else 0.5 + strings[row, BASE] * _GOLDEN % 1
        axes[k, X], axes[k, Z], angles[k] = strings[row, X], strings[row, Z], scales[row] * value
        taken[row] = True
    return axes, angles


@compiled
def _first_that_mends(
    strings: Ints, taken: NDArray[np.bool_], terms: Ints, values: Complexes
) -> int:
    split, count, every_x, every_z = np.empty(len(values), np.int64), 0, 0, 0
    for term in range(len(values)):
        if NEGLIGIBLE < abs(values[term].real) < 1 - 1e-9:
            split[count], count = term, count + 1
            every_x, every_z = every_x | terms[term, X], every_z | terms[term, Z]
    if not count:
        return _WHOLE
    for row in range(len(strings)):
        x, z = strings[row, X], strings[row, Z]
        for k in range(0 if taken[row] or not (x & every_z or z & every_x) else count):
            if anticommute(x, z, terms[split[k], X], terms[split[k], Z]):
                return row
    return _UNMENDED


def _corrections(strings: Ints, values: Complexes) -> list[tuple[int, int, int]]:
    """Clifford rotations that take these commuting terms to the Z of different qubits."""
    strings = np.column_stack([strings, np.zeros(len(values), np.int64)])
    signs, corrections = np.sign(values.real), list[tuple[int, int, int]]()

    def wrong(strings: Ints, signs: Floats) -> NDArray[np.bool_]:
        is_wrong: NDArray[np.bool_] = (
            (np.bitwise_count(strings[:, Z]) != 1) | (strings[:, X] != 0) | (signs < 0)
        )
        return is_wrong

    def tried(turns: list[tuple[int, int, int]]) -> tuple[Ints, Floats]:
        copies = strings.copy(), signs.copy()
        for x, z, quarters in turns:
            pass_quarter_turns(*copies, x, z, -quarters)
        return copies

    while (is_wrong := wrong(strings, signs)).any():
        row = int(is_wrong.argmax())
        x, z, _ = strings[row].tolist()
        free = ~sum(strings[~is_wrong, Z].tolist())
        if x:
            options = [[(x, z ^ q, k)] for q in units(x) for k in (1, -1)]
        elif z & (z - 1):
            options = [[(q, z ^ q, 1), (q, 0, k)] for q in units(z & free) for k in (1, -1)]
        else:
            options = [[(z, 0, 2)]]
        results = [(wrong(*tried(each)), each) for each in options]
        best = min(results, key=lambda result: (result[0][row], result[0].sum()))[1]
        strings, signs = tried(best)
        corrections += best
    return corrections
