"""Recognises stored plans in which a constant term under a control became an X rotation.

Planner versions 1 and 2 could do that while they folded constants.
"""

from contextlib import suppress

from msgspec import DecodeError, Struct, field

from qshard import codec
from qshard.model.circuit import Gate
from qshard.model.expression import Angle
from qshard.model.problem import Problem


class _LoweringOutline(Struct, frozen=True):
    """What a stored plan of any release says about its lowered circuit."""

    angles: tuple[Angle, ...] = field(name="angles")
    planner_version: int = field(name="planner_version", default=1)


def is_controlled_constant(gate: Gate) -> bool:
    """A rotation about no letter by a constant angle, under one control."""
    is_empty = gate.name == "pauli_rotation" and not gate.qubits
    return is_empty and len(gate.controls) == 1 and isinstance(gate.angles[0], float)


def may_be_miscompiled(plan: bytes) -> bool:
    """What is no plan at all is not."""
    with suppress(DecodeError):
        return codec.decode(plan, _LoweringOutline).planner_version < 3
    return False


def is_miscompiled(start: Problem, plan: bytes, generators: list[int]) -> bool:
    """Whether the circuit has such a gate, and its plan has other angles than without folding."""
    if not (any(map(is_controlled_constant, start.circuit.gates)) and may_be_miscompiled(plan)):
        return False
    stored = codec.decode(plan, _LoweringOutline)
    # These load Numba.
    from qshard.compiler.closing import lower_problem
    from qshard.compiler.lowering.angles import Rules

    rules = Rules(stored.planner_version)
    # A run that was planned anew has lowered some of its generators along with its start.
    for count in sorted({0, len(generators)}):
        lowered = lower_problem(start.grown(generators[:count]) if count else start, rules)[1]
        own = stored.angles[: len(lowered.angles)]
        is_whole = len(own) == len(stored.angles) or count < len(generators)
        if is_whole and _sizes(own) == _sizes(lowered.angles):
            return False
    return True


def _sizes(angles: tuple[Angle, ...]) -> list[float | None]:
    """Of the constant ones. Tapering changes signs."""
    return [abs(each) if isinstance(each, float) else None for each in angles]
