"""Angles that can be compared and added before the parameters are known.

Each is a `scale` times a `base`, which is a numbered expression: 2t and -t/2 share the base t.
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple, TypeGuard

import numpy as np

from qshard.arithmetic.drift import DriftTerm
from qshard.arithmetic.plan import Plan
from qshard.arrays import Floats
from qshard.compiler.lowering.brackets import cancelling_terms, peeled
from qshard.model.expression import Angle, Expression, add, call, from_linear_form, linear_form
from qshard.model.problem import Problem
from qshard.numerics import softmath

CONSTANT = 0
"""The base whose value is 1."""
QUARTER = math.pi / 2

_QUARTER_SHORTFALL = 6.123233995736766e-17
_ROUNDING = 1e-15
_ROUNDING_BUDGET = 1e-11
_LAST_DIGITS = 2e-14
_LARGEST_RESIDUE = 1e-13
_RESIDUE_BUDGET = 1e-12
MOST_ROUNDING = 2.1e-11
"""Both budgets, and that of an opening."""
_MOST_IN_A_MEAN = 3e-11
"""An error of the state changes an operator's mean by up to twice its spread times as much."""
_LARGE_WEIGHT = 100.0
_LARGEST_SPLIT = 32.0
"""Beyond this, multiples of the double nearest to pi drift too far from those of pi."""
_LARGEST_SUM = 1024.0
_LARGEST_RATIO = 2.0**64
_TERM_ROUNDING = 2.0**-52
_TERMS_A_SUM = 8
_ORDINARY_FACTOR = 4.0


class Graded(NamedTuple):
    """Sums of errors: all, those beyond an angle's last digits, and those beyond rounding."""

    total: float = 0.0
    wide: float = 0.0
    coarse: float = 0.0

    @classmethod
    def of(cls, error: float) -> "Graded":
        return cls(error, error * (error > _LAST_DIGITS), error * (error > _LARGEST_RESIDUE))

    def plus(self, other: "Graded") -> "Graded":
        return Graded(self.total + other.total, self.wide + other.wide, self.coarse + other.coarse)

    def is_within(self, most: "Graded") -> bool:
        return self.total <= most.total and self.wide <= most.wide and self.coarse <= most.coarse


class Rules(NamedTuple):
    """What lowering may do to a circuit."""

    strict: bool = False
    """Whether to make no error that grows with an angle or its slope. Structure may stay hidden."""
    share: float = 1.0
    """Of each budget. A derivative multiplies the state's error by its parameter's factor."""
    most: Graded = Graded(MOST_ROUNDING, MOST_ROUNDING, MOST_ROUNDING)
    """By which what is removed may move the state."""
    repeats: float = 1.0
    """By how much a parameter's factors in all gates together exceed what `share` allows for."""
    proven: float = MOST_ROUNDING
    """The change of the state that no mean shows, whatever the state is."""

    @property
    def budgets(self) -> Graded:
        total, wide, coarse = (self.share * each for each in self.most)
        return Graded(total, wide, coarse / self.repeats)

    def for_problem(self, problem: Problem) -> "Rules":
        """Remove so little that the means of its operators do not show it.

        No state has a larger spread than the sum of the coefficients' sizes, so coarse errors are
        held to that. Those of rounding are held to the spread of a random state, and the smallest
        to that of a typical basis state, which leaves out a molecule's core energies.
        """
        most = self.most
        for each in problem.operators:
            sizes = np.abs(each.coefficients)
            spreads = _length(sizes[each.x != 0]), _length(sizes), math.fsum(sizes.tolist())
            unseen = (_MOST_IN_A_MEAN / (2 * spread) if spread else math.inf for spread in spreads)
            most = Graded(*map(min, most, unseen))
        rules = self._replace(most=most, proven=min(self.proven, most.coarse))
        is_open = problem.loss or problem.evolution or problem.origin
        return rules.for_any_weights() if is_open else rules

    def for_any_weights(self) -> "Rules":
        """For a loss, a spectrum or a stored result. No plan knows what multiplies their errors."""
        most = Graded(self.most.total, self.most.wide / _LARGE_WEIGHT, 0.0)
        return self._replace(most=most, proven=self.proven / _LARGE_WEIGHT)

    def magnified(self, gain: float) -> "Rules":
        """For a circuit whose errors count so many times."""
        most = Graded(*(each / gain for each in self.most))
        return self._replace(most=most, proven=self.proven / gain)

    def without_estimates(self) -> "Rules":
        """Hold errors of every size to the proven bound."""
        total = min(self.most.total, self.proven / self.repeats)
        return self._replace(most=self.most._replace(total=total))

    def after(self, removed: Graded) -> "Rules | None":
        """For the rest of a circuit. None if too much has been removed."""
        if not any(removed):
            return self
        if not removed.is_within(self.budgets):
            return None
        left = zip(self.most, removed, self.budgets, strict=True)
        return self._replace(
            most=Graded(*(most - (used and most * used / of) for most, used, of in left))
        )

    def for_angles(self, angles: Iterable[Angle]) -> "Rules":
        forms = [linear_form(each)[1] for each in angles if isinstance(each, Expression)]
        if self.strict and any(map(_is_curved, forms)):
            return self._replace(share=0.0)
        factor = max([_ORDINARY_FACTOR, *(abs(each) for form in forms for each in form.values())])
        sums: defaultdict[Expression, float] = defaultdict(float)
        for form in forms:
            for atom, each in form.items():
                sums[atom] += abs(each)
        repeats = max([factor, *sums.values()]) / factor
        return self._replace(share=_ORDINARY_FACTOR / factor, repeats=repeats)


USUAL_RULES = Rules()


def _length(sizes: Floats) -> float:
    return math.sqrt(math.fsum((sizes * sizes).tolist()))


def operator_share(plan: Plan, gradient: bool) -> float:
    """The share of its budgets that an operator gets, which is less if it is differentiated."""
    return Rules(strict=plan.strict).for_angles(plan.angles if gradient else ()).share


def curved_angles(angles: Iterable[Angle]) -> tuple[Angle, ...]:
    """The distinct ones that are not linear in the parameters."""
    return tuple(dict.fromkeys(each for each in angles if _is_curved(linear_form(each)[1])))


def steepest_slope(removed: float) -> float:
    """Bound an angle's slope, so that a derivative is off by no more than at an ordinary factor."""
    return _ORDINARY_FACTOR * max(MOST_ROUNDING / removed, 1.0)


def _is_curved(atoms: Iterable[Expression]) -> bool:
    return any(atom.operator != "parameter" for atom in atoms)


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
        self._budgets = rules.share * _ROUNDING_BUDGET, rules.share * _RESIDUE_BUDGET
        self._rounding_left, self._residue_left = self._budgets
        self._spent, self._most = Graded(), rules.budgets

    @property
    def removed(self) -> float:
        """The total of the errors that have been ignored."""
        return (self._budgets[0] - self._rounding_left) + (self._budgets[1] - self._residue_left)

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

    def may_round(self, error: float, parts: Graded | None = None) -> bool:
        """Whether the rounding budget covers this error. If so, the budget is reduced by it.

        A sum of errors comes with its `parts`.
        """
        if not error:
            return True
        if not (error <= self._rounding_left and self._may_spend(parts or Graded.of(error))):
            return False
        self._rounding_left -= error
        return True

    def _may_spend(self, errors: Graded) -> bool:
        if fits := (spent := self._spent.plus(errors)).is_within(self._most):
            self._spent = spent
        return fits

    def is_residue(self, value: float, roundings: int = 1) -> bool:
        """May `value` be taken for zero? What rounding does not explain has a smaller budget."""
        size = abs(value)
        if size <= roundings * _ROUNDING:
            return self.may_round(size)
        if size > min(_LARGEST_RESIDUE, self._residue_left) or not self._may_spend(Graded.of(size)):
            return False
        self._residue_left -= size
        return True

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
