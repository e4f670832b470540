"""Rotations whose angles can be compared and added: each is a number times a shared base."""

import math
from typing import TypeAlias

from msgspec import Struct

from qshard.model.expression import Angle, Expression, from_linear_form, linear_form
from qshard.planning.circuit.operations import Condition, Flip, Sign, Unitary
from qshard.planning.layout import mask_of

CONSTANT = 0
"""The base whose value is 1."""
QUARTER = math.pi / 2

_ROUNDING = 1e-15
_LARGEST_RESIDUE = 1e-13
_RESIDUE_BUDGET = 1e-12
_LARGEST_SPLIT = 32.0
"""Beyond this, multiples of the double nearest to pi drift too far from those of pi."""


class Turn(Struct, frozen=True, gc=False):
    """A `Rotation` by `scale` times the base numbered `base`."""

    x: int
    z: int
    conditions: tuple[Condition, ...]
    scale: float
    base: int = CONSTANT


Step: TypeAlias = Turn | Flip | Sign | Unitary


def phase_turn(angle: float, conditions: tuple[Condition, ...] = ()) -> Turn:
    """exp(i angle) where the conditions hold."""
    return Turn(0, 0, conditions, -2 * angle)


def support(step: Step) -> int:
    if isinstance(step, Flip):
        return 1 << step.target | step.controls
    if isinstance(step, Sign):
        return step.qubits
    qubits = step.x | step.z if isinstance(step, Turn) else mask_of(step.qubits)
    for mask, _ in step.conditions:
        qubits |= mask
    return qubits


def is_real(step: Step) -> bool:
    if isinstance(step, Turn):
        return (step.x & step.z).bit_count() % 2 == 1
    return not (isinstance(step, Unitary) and step.matrix.imag.any())


def exact_quarters(angle: float) -> int | None:
    """The number of quarter turns, if rounding explains what is left."""
    if not abs(angle) <= _LARGEST_SPLIT:
        return None
    quarters = round(angle / QUARTER)
    return quarters if abs(angle - quarters * QUARTER) <= _ROUNDING else None


class Angles:
    """The bases met so far, the global phase, and the rounding residue that may still go."""

    def __init__(self) -> None:
        self._bases: list[Angle] = [1.0]
        self._numbers: dict[object, int] = {}
        self._phases: dict[int, list[float]] = {}
        self._eighths = 0
        self._budget = _RESIDUE_BUDGET

    def split(self, angle: Angle) -> tuple[int, float, int]:
        """Whole quarter turns, and the scale and base of the rest."""
        offset, atoms = linear_form(angle)
        quarters = self.whole_quarters(offset)
        if not atoms:
            return (0, offset, CONSTANT) if quarters is None else (quarters, 0.0, CONSTANT)
        return quarters or 0, *self._number(offset if quarters is None else 0.0, atoms)

    def whole(self, angle: Angle) -> tuple[float, int]:
        """The scale and the base of all of `angle`."""
        offset, atoms = linear_form(angle)
        return self._number(offset, atoms) if atoms else (offset, CONSTANT)

    def whole_quarters(self, value: float) -> int | None:
        if not abs(value) <= _LARGEST_SPLIT:
            return None
        quarters = round(value / QUARTER)
        return quarters if self.is_residue(value - quarters * QUARTER) else None

    def half_turns(self, value: float) -> int:
        return round(value / math.pi) if abs(value) <= _LARGEST_SPLIT else 0

    def is_residue(self, value: float, roundings: int = 1) -> bool:
        """May `value` be taken for zero? What rounding does not explain is charged to a budget."""
        size = abs(value)
        if size <= roundings * _ROUNDING:
            return True
        if size > min(_LARGEST_RESIDUE, self._budget):
            return False
        self._budget -= size
        return True

    def cancels(self, total: float, addends: list[float], base: int) -> bool:
        """Is `total`, a signed sum of these scales, zero?"""
        if base == CONSTANT:
            return self.is_residue(total, (len(addends) + 1) // 2)
        return abs(total) <= _ROUNDING / 2 * max(map(abs, addends))

    def add_phase(self, scale: float, base: int = CONSTANT) -> None:
        self._phases.setdefault(base, []).append(scale)

    def add_eighths(self, eighths: int) -> None:
        self._eighths += eighths

    def angle(self, scale: float, base: int) -> Angle:
        return scale * self._bases[base]

    def phase(self) -> Angle:
        self.add_phase(self._eighths % 8 * QUARTER / 2)
        self._eighths = 0
        totals = [(math.fsum(scales), base) for base, scales in self._phases.items()]
        terms = [self.angle(total, base) for total, base in totals if total] or [0.0]
        return terms[0] if len(terms) == 1 else Expression("add", tuple(terms))

    def _number(self, offset: float, atoms: dict[Expression, float]) -> tuple[float, int]:
        scale = next(iter(atoms.values()))
        unit = {atom: coefficient / scale for atom, coefficient in atoms.items()}
        number = self._numbers.setdefault((offset / scale, *unit.items()), len(self._bases))
        if number == len(self._bases):
            self._bases.append(from_linear_form(offset / scale, unit))
        return scale, number
