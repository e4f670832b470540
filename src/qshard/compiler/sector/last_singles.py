"""Proves which of a circuit's gates can be moved to its end, and form an orbital rotation there.

The proof reads only masks, so it holds for all angles. See journal/last-singles.md.
"""

from collections import Counter
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.integrals import Single
from qshard.arithmetic.operations import LoweredCircuit, Operation, Rotation
from qshard.arithmetic.terms import Terms
from qshard.compiler.gates.footprints import FLIPS, READS, footprints
from qshard.compiler.sector.mode_order import conjugated
from qshard.model.expression import Angle, linear_form
from qshard.numerics.gf2 import Basis, dot, units
from qshard.state.sector import Sector

_Z_SHIFT = 64
"""A Pauli string is one integer, with its X mask below this bit and its Z mask above."""


def split_last_singles(
    circuit: LoweredCircuit, sector: Sector, exchanged: Sequence[int] = ()
) -> tuple[LoweredCircuit, tuple[Single, ...]]:
    """Return the circuit without its last singles, and those in their order.

    A single is among them if it commutes with every later gate that is not. The singles act after
    the CZ gates of the `exchanged` modes.
    """
    later, staying, singles = Basis(), [], []
    for operation in reversed(circuit.operations):
        factors = _factors_of(operation)
        single = _as_single(operation, circuit, sector, exchanged)
        if single and all(_commute(own, other) for own in factors for other in later.vectors):
            singles.append(single)
        else:
            staying.append(operation)
            later.extend(factors, 2 * circuit.qubits)
    return replace(circuit, operations=tuple(reversed(staying))), tuple(reversed(singles))


def taken_from(circuit: LoweredCircuit, body: LoweredCircuit) -> LoweredCircuit:
    """Return the last singles as a circuit, given the `body` that `split_last_singles` has left."""
    staying, taken = list(body.operations), []
    for operation in reversed(circuit.operations):
        if staying and operation is staying[-1]:
            staying.pop()
        else:
            taken.append(operation)
    return replace(circuit, operations=tuple(reversed(taken)), start=None)


def turns_spins_alike(singles: Sequence[Single], angles: Sequence[Angle]) -> bool:
    """Tell whether both spins have the same singles at all parameters, up to commuting ones."""
    depths, by_spin = Counter[tuple[int, int]](), [dict[object, object]() for _ in range(2)]
    for spin, created, annihilated, angle in singles:
        depth = 1 + max(depths[spin, created], depths[spin, annihilated])
        depths[spin, created] = depths[spin, annihilated] = depth
        upwards = angles[angle] if created > annihilated else -angles[angle]
        by_spin[spin][depth, frozenset((created, annihilated))] = linear_form(upwards)
    return by_spin[0] == by_spin[1]


def _factors_of(operation: Operation) -> list[int]:
    """List Pauli strings of which the operation is a function."""
    if isinstance(operation, Rotation):
        tested = [mask << _Z_SHIFT for mask, _ in operation.conditions]
        return [operation.x | operation.z << _Z_SHIFT, *tested]
    flipped, read = footprints([operation])[0, [FLIPS, READS]].tolist()
    return units(flipped | read << _Z_SHIFT)


def _commute(one: int, other: int) -> bool:
    return dot(one >> _Z_SHIFT, other) == dot(other >> _Z_SHIFT, one)


def _as_single(
    operation: Operation, circuit: LoweredCircuit, sector: Sector, exchanged: Sequence[int]
) -> Single | None:
    """Recognise a real rotation of one electron between two orbitals of a spin.

    Its string of Z may differ from Jordan and Wigner's by whole conserved sets, which are signs.
    """
    if not isinstance(operation, Rotation) or operation.conditions != ((operation.x, 1),):
        return None
    x, z = operation.x, operation.z
    side = sector.row_axes if x & sector.row_axes else sector.column_axes
    if x.bit_count() != 2 or x & ~side or not dot(x, z):
        return None
    term = conjugated(Terms(np.array([x]), np.array([z]), np.ones(1)), exchanged)
    lower, upper = units(x)
    stray, is_negative = int(term.z[0]) ^ (upper - 2 * lower), int(term.coefficients[0] < 0)
    for conserved in circuit.conserved:
        if stray & conserved & ~x:
            stray ^= conserved
            is_negative ^= dot(conserved, circuit.initial)
    if stray & ~x:
        return None
    modes = (lower, upper) if is_negative ^ dot(stray, lower) else (upper, lower)
    created, annihilated = ((side & (mode - 1)).bit_count() for mode in modes)
    return Single(int(side != sector.row_axes), created, annihilated, operation.angle)
