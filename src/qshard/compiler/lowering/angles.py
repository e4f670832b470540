"""Angles that can be compared and added before the parameters are known.

Each is a `scale` times a `base`, which is a numbered expression: 2t and -t/2 share the base t.
"""

import math
from typing import TypeGuard

from qshard.arithmetic.drift import DriftTerm
from qshard.compiler.lowering.brackets import cancelling_terms, peeled
from qshard.compiler.removal import USUAL_RULES, Rules
from qshard.model.expression import Angle, Expression, add, call, from_linear_form, linear_form
from qshard.numerics import softmath

CONSTANT = 0
"""The base whose value is 1."""
QUARTER = math.pi / 2

_QUARTER_SHORTFALL = 6.123233995736766e-17
_ROUNDING = 1e-15
_ROUNDING_BUDGET = 1e-11
_LARGEST_RESIDUE = 1e-13
_RESIDUE_BUDGET = 1e-12
_LARGEST_SPLIT = 32.0
"""Beyond this, multiples of the double nearest to pi drift too far from those of pi."""
_LARGEST_SUM = 1024.0
_LARGEST_RATIO = 2.0**64
_TERM_ROUNDING = 2.0**-52
_TERMS_A_SUM = 8


def exact_quarters(angle: float) -> int | None:
    """The number of quarter turns, if rounding explains what is left."""
    if not abs(angle) <= _LARGEST_SPLIT:
        return None
    quarters = round(angle / QUARTER)
    return quarters if abs(angle - quarters * QUARTER) <= _ROUNDING else None


def is_large(angle: Angle) -> TypeGuard[float]:
    """Is it a constant that would swallow digits of those added to it?"""
    return isinstance(angle, float) and abs(angle) > _LARGEST_SPLIT


def wrapped(angle: float) -> float:
    """Modulo 4 pi, which is a period of every gate, and right to the last digits at any size."""
    return 2 * softmath.atan2(softmath.sin(angle / 2), softmath.cos(angle / 2))


def total_of(scales: list[float], base: int = CONSTANT) -> float:
    """A large sum of constants is wrapped before it is rounded."""
    total = math.fsum(scales)
    if base != CONSTANT or abs(total) <= _LARGEST_SUM:
        return total
    return wrapped(total) + math.fsum([*scales, -total])


def _wrapped_sum(terms: list[Angle]) -> Angle:
    """Modulo 2 pi. No partial sum gets large, so the error grows only with the number of terms."""
    level = list(map(_within_a_turn, terms))
    while len(level) > _TERMS_A_SUM:
        firsts = range(0, len(level), _TERMS_A_SUM)
        level = [_within_a_turn(add(level[first : first + _TERMS_A_SUM])) for first in firsts]
    return add(level)


def _within_a_turn(angle: Angle) -> Angle:
    is_small = isinstance(angle, float) and abs(angle) <= _LARGEST_SPLIT
    return angle if is_small else 2.0 * call("atan", call("tan", 0.5 * angle))


def _distance(value: float, quarters: int) -> float:
    """The error in `value` as that many times pi/2. Up to 4 pi, `QUARTER` counts as exact."""
    drift = quarters * _QUARTER_SHORTFALL if abs(quarters) > 8 else 0.0
    return abs(math.remainder(value, QUARTER) - drift)


class AngleTable:
    """One circuit's bases, its global phase, and its budgets for ignoring rounding errors."""

    def __init__(self, rules: Rules = USUAL_RULES) -> None:
        self.rules = rules
        self.noise = 0.0
        """The total of the errors that rebuilding has made beyond those that are `removed`."""
        self.hidden = 0.0
        """A bound on those errors, which needs no measurement."""
        self._drift: dict[tuple[Angle, float], float] = {}
        self._bases: list[Angle] = [1.0]
        self._numbers: dict[object, int] = {}
        self._phases: dict[int, list[float]] = {}
        self._eighths = 0
        self._rounded = self._residues = 0.0

    @property
    def removed(self) -> float:
        """The total of the errors that have been ignored."""
        return self._rounded + self._residues

    @property
    def drift(self) -> tuple[DriftTerm, ...]:
        """What the ignored errors grow by at larger angles."""
        return tuple(DriftTerm(*key, rate) for key, rate in self._drift.items())

    def form(self, angle: Angle, is_phase: bool = False) -> tuple[float, dict[Expression, float]]:
        """Open an angle like `linear_form`.

        Strict rules keep a sum whole if opening it could cost digits. All rules do for a global
        phase, which hides no structure.
        """
        offset, atoms = linear_form(angle)
        if not isinstance(angle, Expression):
            return offset, atoms
        if not math.isfinite(sum(atoms.values(), offset)):
            return 0.0, {angle: 1.0}
        terms = cancelling_terms(angle)
        if terms and (is_phase or self.rules.strict):
            factor, whole = peeled(angle)
            assert isinstance(whole, Expression)
            return 0.0, {whole: factor} if factor else {}
        for each in terms:
            self._add_drift(each, _LARGEST_SPLIT, _TERM_ROUNDING)
        return offset, atoms

    def may_drift(self, rate: float, scale: float, base: int, is_noise: bool) -> bool:
        """Whether an error may be made that is `rate` times an angle.

        The caller charges it for one radian, unless it `is_noise` of the arithmetic in doubles.
        """
        if rate and not self.rules.strict:
            self._add_drift(self.angle(scale, base), _LARGEST_SPLIT if is_noise else 1.0, rate)
        return not (rate and self.rules.strict)

    def _add_drift(self, angle: Angle, free: float, rate: float) -> None:
        self._drift[angle, free] = self._drift.get((angle, free), 0.0) + rate

    def split(self, angle: Angle) -> tuple[int, float, int]:
        """Whole quarter turns, and the scale and base of the rest."""
        offset, atoms = self.form(angle)
        quarters = self.whole_quarters(offset)
        if not atoms:
            return (0, offset, CONSTANT) if quarters is None else (quarters, 0.0, CONSTANT)
        return quarters or 0, *self._number(offset if quarters is None else 0.0, atoms)

    def whole(self, angle: Angle, is_phase: bool = False) -> tuple[float, int]:
        """The scale and the base of all of `angle`."""
        offset, atoms = self.form(angle, is_phase)
        return self._number(offset, atoms) if atoms else (offset, CONSTANT)

    def whole_quarters(self, value: float) -> int | None:
        if not abs(value) <= _LARGEST_SPLIT:
            return None
        quarters = round(value / QUARTER)
        residue = abs(value - quarters * QUARTER)
        if residue <= _ROUNDING:
            return quarters if self.may_round(_distance(value, quarters)) else None
        return quarters if self.is_residue(residue) else None

    def rounded_quarters(self, value: float) -> int | None:
        """Count quarter turns as `exact_quarters` does, while the budget lasts."""
        return None if exact_quarters(value) is None else self.whole_quarters(value)

    def half_turns(self, value: float) -> int:
        """How many times pi may be subtracted from `value` within the rounding budget."""
        halves = round(value / math.pi) if abs(value) <= _LARGEST_SPLIT else 0
        return halves if self.may_round(_distance(halves * math.pi, 2 * halves)) else 0

    def may_round(self, error: float) -> bool:
        """Whether the rounding budget covers this error. If so, the budget is reduced by it."""
        if fits := self._rounded + error <= _ROUNDING_BUDGET and self._may_remove(error):
            self._rounded += error
        return fits

    def _may_remove(self, error: float) -> bool:
        return self.removed + error <= self.rules.most

    def is_residue(self, value: float, roundings: int = 1) -> bool:
        """May `value` be taken for zero? What rounding does not explain has a smaller budget."""
        size = abs(value)
        if size <= roundings * _ROUNDING:
            return self.may_round(size)
        most = min(_LARGEST_RESIDUE, _RESIDUE_BUDGET - self._residues)
        if fits := size <= most and self._may_remove(size):
            self._residues += size
        return fits

    def cancels(self, total: float, addends: list[float], base: int) -> bool:
        """Is `total`, a signed sum of these scales, zero?"""
        if base == CONSTANT:
            return self.is_residue(total, (len(addends) + 1) // 2)
        largest = max(map(abs, addends))
        return (
            abs(total) <= _ROUNDING / 2 * largest
            and self.may_round(abs(total))
            and self.may_drift(total and abs(total) / largest, largest, base, is_noise=True)
        )

    def add_phase(self, scale: float, base: int = CONSTANT) -> None:
        self._phases.setdefault(base, []).append(scale)

    def add_eighths(self, eighths: int) -> None:
        self._eighths += eighths

    def angle(self, scale: float, base: int) -> Angle:
        return scale * self._bases[base]

    def phase(self) -> Angle:
        self.add_phase(self._eighths % 8 * QUARTER / 2)
        self._eighths = 0
        totals = [(total_of(scales, base), base) for base, scales in self._phases.items()]
        terms = [self.angle(total, base) for total, base in totals if total] or [0.0]
        return _wrapped_sum(terms)

    def _number(self, offset: float, atoms: dict[Expression, float]) -> tuple[float, int]:
        scale = next(iter(atoms.values()))
        largest = max(offset, *atoms.values(), key=abs)
        if abs(largest) > _LARGEST_RATIO * abs(scale):
            scale = largest  # Dividing by the first weight could overflow.
        unit = {atom: coefficient / scale for atom, coefficient in atoms.items()}
        number = self._numbers.setdefault((offset / scale, *unit.items()), len(self._bases))
        if number == len(self._bases):
            self._bases.append(from_linear_form(offset / scale, unit))
        return scale, number
