"""Plans the passes of an operator whose orbitals are rotated anew at every step.

The passes hold stand-ins for their weights. A stand-in is zero only if its weight is zero after
every rotation, and the sizes of all together bound those of the weights. Ranks refill the tables.
"""

import math
from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from qshard.arithmetic.integrals import SPIN_PAIRS, Single, SpinIntegrals
from qshard.arithmetic.operator_passes import ClearPass
from qshard.arithmetic.sector_molecular import MolecularPass
from qshard.arithmetic.terms import Terms
from qshard.arrays import Floats, Ints
from qshard.compiler.operators.integrals import Integrals
from qshard.compiler.sector.molecular.block_planner import tour_passes
from qshard.compiler.sector.molecular.opposite_spins import OppositeTerms
from qshard.compiler.sector.molecular.same_spin import same_spin_pass
from qshard.state.layout import Shape
from qshard.state.sector import Sector

NO_TERMS = Terms(np.zeros(0, np.int64), np.zeros(0, np.int64), np.zeros(0))


def by_spin(integrals: Integrals, sector: Sector) -> SpinIntegrals:
    """Cut real integrals over all axes into the blocks of the two spins."""
    axes, (one_body,), (two_body,) = sector.spin_axes, integrals.one_body, integrals.two_body
    blocks = [
        two_body[np.ix_(*axes[[first, second] * 2])].swapaxes(1, 2) / (1 + (first == second))
        for first, second in SPIN_PAIRS
    ]
    one_by_spin = np.stack([one_body[np.ix_(own, own)] for own in axes])
    return SpinIntegrals(np.array([integrals.constant]), one_by_spin, np.array(blocks, order="C"))


def mixed_orbitals(singles: Iterable[Single], orbitals: int) -> NDArray[np.bool_]:
    """Mark, for each spin, the entries of the singles' rotation that some angles make non-zero."""
    mixed = np.stack([np.eye(orbitals, dtype=bool)] * 2)
    for single in singles:
        rows = single.spin, [single.created, single.annihilated]
        mixed[rows] = mixed[rows].any(axis=0)
    return mixed


def plan_turned(
    integrals: SpinIntegrals,
    mixed: NDArray[np.bool_],
    shape: Shape,
    entry_global_mask: int,
    vectors: int,
) -> tuple[MolecularPass | ClearPass, ...]:
    """Return passes that can apply the integrals after any rotation within the `mixed` entries."""
    assert shape.sector
    stand_ins = _stand_ins(integrals, mixed, shape.sector)
    columns, rows = (same_spin_pass(stand_ins, shape, on_rows=side) for side in (False, True))
    terms = OppositeTerms.of(stand_ins, shape)
    if not len(terms.axes):
        return replace(columns, overwrites=True), rows
    _, passes, _ = tour_passes(terms, (columns, rows), shape, entry_global_mask, vectors)
    return tuple(passes)


def _stand_ins(integrals: SpinIntegrals, mixed: NDArray[np.bool_], sector: Sector) -> Integrals:
    """Give all integrals of a block that can be non-zero, and keep the irrep, one size."""
    axes, qubits = sector.spin_axes, sector.spin_axes.size
    labels = np.array([sector.label_of(1 << axis) for axis in range(qubits)])[axes]
    one_body, two_body = np.zeros((1, *[qubits] * 2)), np.zeros((1, *[qubits] * 4))
    for spin, block in enumerate(integrals.one_body):
        spins = [spin, spin]
        # A pass divides these by a count and adds them to powers of two. That must not give zero.
        sizes = math.sqrt(2) * _block_stand_ins(block, mixed[spins], labels[spins])
        one_body[0][np.ix_(*axes[spins])] = sizes
    for (first, second), block in zip(SPIN_PAIRS, integrals.two_body, strict=True):
        spins = [first, first, second, second]
        weights = block - block.swapaxes(1, 3) if first == second else block
        sizes = _block_stand_ins(weights, mixed[spins], labels[spins])
        two_body[0].swapaxes(1, 2)[np.ix_(*axes[spins])] = sizes
    return Integrals(abs(float(integrals.constant[0])), one_body, two_body, NO_TERMS, 0.0)


def _block_stand_ins(block: Floats, mixed: NDArray[np.bool_], labels: Ints) -> Floats:
    """Use a power of two above the root of the mean square, which no rotation changes."""
    is_possible, label = block != 0, np.zeros((), np.int64)
    for own_mixed, own_labels in zip(mixed, labels, strict=True):
        is_possible = np.tensordot(is_possible, own_mixed, (0, 0))
        label = label[..., None] ^ own_labels
    is_possible &= label == 0
    squares = math.fsum((block * block).ravel().tolist())
    _, exponent = math.frexp(math.sqrt(squares / max(1, int(is_possible.sum()))))
    return np.where(is_possible, math.ldexp(1.0, exponent), 0.0)
