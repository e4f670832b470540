"""Why a circuit that looks as if it conserved its electrons is not proved to.

Every finding is measured on the user's own gates, so it holds whatever lowering made of them.
"""

import math
from collections.abc import Iterator
from decimal import Decimal
from typing import Literal, NamedTuple

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.operations import LoweredCircuit
from qshard.compiler.diagnosis.rotations import PauliRotations, as_rotations
from qshard.compiler.diagnosis.spread import (
    MOST_STRAY,
    ROUNDING,
    LeakSearch,
    Spread,
    arbitrary_deviation,
    spread_of,
)
from qshard.compiler.diagnosis.tracing import GateTrace
from qshard.compiler.gates.footprints import flipped_qubits
from qshard.compiler.lowering.conservation import spin_up_masks
from qshard.compiler.lowering.lower import lower
from qshard.model.circuit import Circuit
from qshard.model.problem import Problem
from qshard.numerics.bit_tables import parities
from qshard.numerics.gf2 import units

_EIGHTH_TURN = math.pi / 4
_SHORT = range(3, 15)
"""The numbers of decimals of an angle that was rounded when it was printed."""
_MOST_VARIANCE_SHARE = 0.3
"""Of the count, beside one with arbitrary weights. With more, it was not meant to be conserved."""


class Leak(NamedTuple):
    """Why a count is not used, and what could be stored if it were."""

    cause: Literal["unproved", "digits", "gate", "block"]
    """Rounded multiples of pi/4, one stray gate, or gates that cannot be told apart."""
    gates: list[int]
    """The positions of those at fault, or for "block" of one in it or next to it."""
    deviation: float
    """Of the count. If it is small, it is about the amplitude outside the sector."""
    conserving: LoweredCircuit
    """The mended circuit. If there is none, only its counts are meant."""
    is_mended: bool


def find_leak(problem: Problem, lowered: LoweredCircuit) -> Leak | None:
    """None if the circuit conserves each spin's count already, or is nowhere near conserving."""
    rest = (1 << lowered.qubits) - 1 & ~sum(lowered.conserved)
    shared = [mask for mask in lowered.conserved if mask.bit_count() > 1]
    if rest.bit_count() > 1:
        meant = [rest]
    else:
        meant = list(_spins(problem, lowered, shared[0])) if len(shared) == 1 else []
    if not meant or (rotations := as_rotations(problem.circuit)) is None:
        return None
    return next(filter(None, (_leak(problem, lowered, rotations, each) for each in meant)), None)


def _leak(
    problem: Problem, lowered: LoweredCircuit, rotations: PauliRotations, qubits: int
) -> Leak | None:
    spread = spread_of(rotations, qubits)
    deviation = spread.deviation
    if deviation**2 > max(MOST_STRAY**2, _MOST_VARIANCE_SHARE * qubits.bit_count() / 4):
        return None
    if deviation < ROUNDING:
        found = _sector(problem, lowered, rotations, spread)
        return Leak("unproved", [], deviation, found, False) if found else None
    if leak := _mended(problem, lowered, spread, "digits", *_exact_angles(problem.circuit)):
        return leak
    search, circuit = LeakSearch(rotations, spread), problem.circuit
    if (gate := search.stray_gate()) is not None:
        without = replace(circuit, gates=circuit.gates[:gate] + circuit.gates[gate + 1 :])
        return _mended(problem, lowered, spread, "gate", without, [gate])
    found = _sector(problem, lowered, rotations, spread)
    return Leak("block", [search.gate], deviation, found, False) if found else None


def _mended(
    problem: Problem,
    lowered: LoweredCircuit,
    spread: Spread,
    cause: Literal["digits", "gate"],
    circuit: Circuit,
    gates: list[int],
) -> Leak | None:
    """If the changed circuit conserves the count, and still moves its ones."""
    if not gates or (rotations := as_rotations(circuit)) is None:
        return None
    rest = spread_of(rotations, spread.qubits)
    if not spread.is_mended_by(rest):
        return None
    if (counted := _sector(problem, lowered, rotations, rest)) is None:
        return None
    if cause == "digits" and (first := GateTrace(circuit).first_that_flips(gates)) is not None:
        gates = [first, *(each for each in gates if each != first)]
    mended = lower(circuit)
    is_proved = sum(mask for mask in mended.conserved if mask & spread.qubits) == spread.qubits
    return Leak(cause, gates, spread.deviation, mended if is_proved else counted, is_proved)


def _sector(
    problem: Problem, lowered: LoweredCircuit, rotations: PauliRotations, spread: Spread
) -> LoweredCircuit | None:
    """`lowered` with the count, by spin if it can be. None if any other count would do as well."""
    qubits = spread.qubits
    bound = max(ROUNDING, spread.deviation) / _MOST_VARIANCE_SHARE**0.5
    if not (arbitrary := arbitrary_deviation(rotations, qubits)) > bound:
        return None
    whole = next((mask for mask in lowered.conserved if mask & qubits), qubits)
    ones = round(spread.mean)
    counts = {qubits: ones}
    if whole != qubits:
        counts[whole ^ qubits] = (lowered.initial & whole).bit_count() - ones
    else:
        for up in _spins(problem, lowered, qubits):
            if (part := spread_of(rotations, up)).deviation < min(bound, arbitrary / 10, 0.2):
                counts = {up: round(part.mean), qubits ^ up: ones - round(part.mean)}
                break
    initial = sum(sum(units(mask)[: max(0, count)]) for mask, count in counts.items())
    conserved = (*(mask for mask in lowered.conserved if mask != whole), *counts)
    return replace(lowered, initial=initial | lowered.initial & ~whole, conserved=conserved)


def _spins(problem: Problem, lowered: LoweredCircuit, qubits: int) -> Iterator[int]:
    """Which of `qubits` may have spin up: in either order, or as the operators' hopping shows.

    Few bonds of a lattice join its halves too. But its operators have them, and a chain has one
    between its middle qubits.
    """
    flips = np.concatenate(
        [np.zeros(0, np.int64), *(each.x.astype(np.int64) for each in problem.operators)]
    )
    hops = np.unique(flips[(np.bitwise_count(flips) == 2) & (flips & qubits == flips)])
    joined = int(hops[0]) if len(hops) else 0
    for _ in range(qubits.bit_count()):
        joined = int(np.bitwise_or.reduce(hops[hops & joined != 0]))
    flipped, choices = set(map(flipped_qubits, lowered.operations)), []
    for interleaved, blocked in map(spin_up_masks, ((1 << lowered.qubits) - 1, qubits)):
        is_chain = 3 << blocked.bit_length() - 1 in flipped
        choices += [interleaved & qubits, *[blocked & qubits] * (not is_chain)]
    for up in dict.fromkeys([*choices, joined]):
        is_joined = (parities(flips & up) > parities(flips)).any()
        if not is_joined and 1 / 4 < up.bit_count() / qubits.bit_count() < 3 / 4:
            yield up


def _exact_angles(circuit: Circuit) -> tuple[Circuit, list[int]]:
    """With multiples of pi/4 in place of their first few digits, and the gates that changed."""
    exact = {angle: each for angle in short_constants(circuit) if (each := _multiple(angle))}
    gates, changed = list(circuit.gates), []
    for position, gate in enumerate(gates if exact else ()):
        angles = tuple(exact.get(a, a) if isinstance(a, float) else a for a in gate.angles)
        if angles != gate.angles:
            gates[position] = replace(gate, angles=angles)
            changed.append(position)
    return replace(circuit, gates=gates), changed


def constants(circuit: Circuit) -> set[float]:
    return {angle for gate in circuit.gates for angle in gate.angles if isinstance(angle, float)}


def short_constants(circuit: Circuit) -> set[float]:
    return {angle for angle in constants(circuit) if _decimals(angle) in _SHORT}


def _decimals(angle: float) -> int:
    return -int(Decimal(repr(float(angle))).as_tuple().exponent)


def _multiple(angle: float) -> float:
    """0 unless the angle is the first digits of a multiple of pi/4."""
    multiple = round(angle / _EIGHTH_TURN) * _EIGHTH_TURN
    return multiple if abs(angle - multiple) < 10.0 ** -_decimals(angle) else 0.0
