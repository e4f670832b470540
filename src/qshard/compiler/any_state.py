"""Sweeps that are right on any state, and not only on that from which a circuit starts."""

import math
from itertools import pairwise

from msgspec.structs import replace

from qshard.arithmetic.operations import LoweredCircuit, Operation, Rotation, Sign
from qshard.arithmetic.plan import Phase
from qshard.compiler.gates.stages import backwards, plan_stages, stage_starts
from qshard.compiler.gates.tiles import plan_passes
from qshard.compiler.sector.gates import plan_gates
from qshard.numerics.gf2 import units
from qshard.state.layout import Shape


def forward_on_any_state(circuit: LoweredCircuit, shape: Shape) -> Phase:
    """Plan the sweep of a circuit that is `without_signs`."""
    if shape.sector:
        swept = plan_gates(circuit, shape, None, is_pool=True).forward
        changes = (a.global_axes != b.global_axes for a, b in pairwise(swept))
        return Phase("gates", swept, stops=tuple(k for k, own in enumerate(changes, 1) if own))
    passes = plan_passes(plan_stages(circuit.operations, shape), shape, adjoint=False)
    return Phase("gates", passes, stops=stage_starts(passes, shape))


def adjoint_on_any_state(circuit: LoweredCircuit, shape: Shape) -> Phase:
    """Plan the sweep that undoes it."""
    if shape.sector:
        return Phase("adjoint", plan_gates(circuit, shape, None, is_pool=True).adjoint, 2)
    stages = backwards(plan_stages(circuit.operations, shape))
    return Phase("adjoint", plan_passes(stages, shape, adjoint=True), 2)


def without_signs(circuit: LoweredCircuit) -> LoweredCircuit:
    """Make a whole turn of each sign, which a sector's plan would commute into the start."""
    operations, angles = list[Operation](), [*circuit.angles]
    for each in circuit.operations:
        if isinstance(each, Sign):
            conditions = tuple((qubit, 1) for qubit in units(each.qubits))
            operations.append(Rotation(0, 0, conditions, len(angles)))
            angles.append(2 * math.pi)
        else:
            operations.append(each)
    real = circuit.real and len(angles) == len(circuit.angles)
    return replace(circuit, operations=tuple(operations), angles=tuple(angles), real=real)
