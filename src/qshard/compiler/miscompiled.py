"""Recognises stored plans in which a constant term under a control became an X rotation.

Planners 1 and 2 could do that while they folded constants. A stored plan runs as it is, so its
run would go on with wrong energies. Their plans are right where they did not fold.
"""

import math

from msgspec import Struct, field

from qshard import codec
from qshard.arithmetic.planner_version import planner_version_of
from qshard.errors import InputError
from qshard.model.circuit import Gate
from qshard.model.expression import Angle
from qshard.model.problem import Problem

_SAME_ANGLE = 1e-13
"""Planners differ in the last bits of the angles of fused gates."""


class _LoweringOutline(Struct, frozen=True):
    """What a stored plan of any release says about its lowered circuit."""

    angles: tuple[Angle, ...] = field(name="angles")


def may_be_miscompiled(plan: bytes) -> bool:
    """Say whether one of the faulty planners made the plan."""
    return planner_version_of(plan) in (1, 2)


def refuse_miscompiled(start: Problem, plan: bytes, generators: list[int]) -> None:
    if is_miscompiled(start, plan, generators):
        raise InputError(
            "an earlier release compiled this run's controlled constant term as an X rotation, "
            "so its energies are wrong. Start a new run, or go on from its parameters with "
            "qshard resume --replan"
        )


def is_miscompiled(start: Problem, plan: bytes, generators: list[int]) -> bool:
    """Say whether the circuit has such a gate, and its plan other angles than without folding."""
    if not (any(map(_is_controlled_constant, start.circuit.gates)) and may_be_miscompiled(plan)):
        return False
    stored = codec.decode(plan, _LoweringOutline).angles
    # These load Numba.
    from qshard.compiler.closing import lower_problem
    from qshard.compiler.lowering.angles import Rules

    # A run that was planned anew has lowered some of its generators along with its start.
    for count in sorted({0, len(generators)}):
        problem = start.grown(generators[:count]) if count else start
        unfolded = lower_problem(problem, Rules(folds=False))[1].angles
        own = stored[: len(unfolded)] if count < len(generators) else stored
        if len(own) == len(unfolded) and all(map(_are_alike, own, unfolded)):
            return False
    return True


def _is_controlled_constant(gate: Gate) -> bool:
    """Say whether the gate is a rotation about no letter by a constant angle, under one control."""
    is_empty = gate.name == "pauli_rotation" and not gate.qubits
    return is_empty and len(gate.controls) == 1 and isinstance(gate.angles[0], float)


def _are_alike(first: Angle, second: Angle) -> bool:
    """Say whether both angles vary, or both are constants of one size. Tapering changes signs."""
    if isinstance(first, float) and isinstance(second, float):
        return math.isclose(abs(first), abs(second), rel_tol=0, abs_tol=_SAME_ANGLE)
    return not (isinstance(first, float) or isinstance(second, float))
