"""Recognises stored plans in which a constant term under a control may be an X rotation.

Planners 1 and 2 could make that mistake while they folded constants, and a stored plan runs as it
is. The wrong gate may be hidden in a fused matrix, so no such plan is trusted.
"""

from qshard.arithmetic.planner_version import planner_version_of
from qshard.errors import InputError
from qshard.model.circuit import Gate
from qshard.model.problem import Problem


def may_be_miscompiled(plan: bytes) -> bool:
    """Say whether one of the faulty planners made the plan."""
    return planner_version_of(plan) in (1, 2)


def is_miscompiled(start: Problem, plan: bytes) -> bool:
    """Say whether a faulty planner made the plan, for a circuit that has such a term."""
    return any(map(_is_controlled_constant, start.circuit.gates)) and may_be_miscompiled(plan)


def refuse_miscompiled(start: Problem, plan: bytes) -> None:
    if is_miscompiled(start, plan):
        raise InputError(
            "an earlier release may have compiled this run's controlled constant term as an X "
            "rotation, so its energies may be wrong. Start a new run, or go on from its "
            "parameters with qshard resume --replan"
        )


def _is_controlled_constant(gate: Gate) -> bool:
    """Say whether the gate is a rotation about no letter by a constant angle, under one control."""
    is_empty = gate.name == "pauli_rotation" and not gate.qubits
    return is_empty and len(gate.controls) == 1 and isinstance(gate.angles[0], float)
