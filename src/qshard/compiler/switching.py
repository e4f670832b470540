"""Joins two circuits into one, whose last parameter chooses whose state it prepares.

Both states then come from one plan, in one storage and layout, which is what a transition between
them needs. The joint circuit conserves whatever both do. See journal/transitions.md.
"""

import math
from collections.abc import Iterator

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.operations import Flip, LoweredCircuit, Operation, Rotation, Sign, Unitary
from qshard.arithmetic.plan import Phase, Plan
from qshard.compiler.lowering.conservation import conserved_sets
from qshard.model.expression import Angle
from qshard.numerics.gf2 import dot, units

_Switched = Iterator[tuple[Operation, Angle]]
"""Operations, each with the angle that it has if it is a rotation. At 0 they cancel."""


def either(ket: LoweredCircuit, bra: LoweredCircuit, switch: Angle) -> LoweredCircuit:
    """Return a circuit for the ket's state where `switch` is 0, and for the bra's where it is 1."""
    parts = [
        *((step, angle * switch) for step, angle in from_to(ket.initial, bra.initial)),
        *((step, angle * switch) for step, angle in _as_rotations(bra)),
        *((step, angle * (1 - switch)) for step, angle in _as_rotations(ket)),
    ]
    operations, angles = list[Operation](), list[Angle]()
    for step, angle in parts:
        operations.append(replace(step, angle=len(angles)) if isinstance(step, Rotation) else step)
        angles += [angle] if isinstance(step, Rotation) else []
    return replace(
        ket,
        operations=tuple(operations),
        angles=tuple(angles),
        real=all(isinstance(step, Rotation) and dot(step.x, step.z) for step in operations),
        conserved=conserved_sets(operations, ket.qubits),
        phase=ket.phase * (1 - switch) + bra.phase * switch,
        rounding=ket.rounding + bra.rounding,
        hidden=ket.hidden + bra.hidden,
        drift=ket.drift + bra.drift,
    )


def with_room_for_a_bra(plan: Plan) -> Plan:
    """Give the plan of a transition its second vector."""
    if plan.shape.sector and "density" in plan.phases:
        between = replace(plan.phases["density"], vectors=2)
        return replace(plan, phases=plan.phases | {"density": between})
    phases = plan.phases | {"bra": Phase("gates", vectors=2)}
    return replace(plan, phases=phases, analysis=("bra", *plan.analysis))


def from_to(old: int, new: int) -> _Switched:
    """Turn one basis state into another, by a rotation that keeps the counts that they share."""
    if flips := old ^ new:
        first, *others = units(flips)
        conditions = tuple((first | other, dot(first | other, old)) for other in others)
        yield Rotation(flips, first, conditions, 0), -math.pi if old & first else math.pi


def _as_rotations(circuit: LoweredCircuit) -> _Switched:
    for step in circuit.operations:
        match step:
            case Rotation():
                yield step, circuit.angles[step.angle]
            case Sign(qubits):
                yield Rotation(0, 0, tuple((qubit, 1) for qubit in units(qubits)), 0), 2 * math.pi
            case Flip(target, controls):
                conditions = tuple((qubit, 1) for qubit in units(controls))
                yield Rotation(1 << target, 0, conditions, 0), math.pi
                yield Rotation(0, 0, conditions, 0), -math.pi
            case Unitary():
                yield from _as_phases(step)


def _as_phases(step: Unitary) -> _Switched:
    """Write a constant matrix as phases in the basis of its eigenvectors.

    Those are the eigenvectors of its Cayley transform, about a point far from all eigenvalues.
    """
    phases = np.sort(np.angle(np.linalg.eigvals(step.matrix)))
    gaps = np.diff(phases, append=phases[0] + 2 * math.pi)
    pole = np.exp(1j * (phases + gaps / 2)[gaps.argmax()]) * np.eye(len(phases))
    basis = np.linalg.eigh(1j * np.linalg.solve(pole - step.matrix, pole + step.matrix))[1]
    diagonal = basis.conj().T @ step.matrix @ basis
    yield replace(step, matrix=basis.conj().T.copy()), 0.0
    for index, phase in enumerate(np.angle(diagonal.diagonal()).tolist()):
        own = ((1 << qubit, index >> place & 1) for place, qubit in enumerate(step.qubits))
        yield Rotation(0, 0, (*step.conditions, *own), 0), -2 * phase
    yield replace(step, matrix=np.ascontiguousarray(basis)), 0.0
