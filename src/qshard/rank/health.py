"""Invariants that a correct evaluation keeps, and that damage in memory breaks.

Unitary sweeps move a vector by about 1e-16 of its length for each operation, far below the damage
that docs/reference/promises.md promises to detect. Sums over H psi have no such margin: their
rounding follows the sizes of H's terms, however short H psi is. So a difference between the
promised size and the bound on rounding is a `Discrepancy`, and the evaluation is repeated.
Rounding then gives the same bits again, and damage does not.
"""

import math
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import NamedTuple, Protocol, TypeVar

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple

from qshard.arithmetic.grid_steps import BUDGET
from qshard.arithmetic.plan import Plan
from qshard.arithmetic.rotated import RotatedBasis
from qshard.arithmetic.terms import Terms
from qshard.arrays import Floats
from qshard.errors import CorruptionError

_LEAST_TOLERANCE = 1e-10
_TOLERANCE_PER_OPERATION = 2e-15
_UNIT_ROUNDOFF = 2.0**-53
_LONGEST_CHAIN = 1 << 15
"""Of floating-point additions in one lane, before a kernel hands its sum to an exact one."""
_EXACT_SUM_RESOLUTION = 2.0**-144
_DENSITY_GRID = 2.0**-49
_MOST_UNSTORED_BITS = 8
"""A sum's tolerance grows with the qubits, but not far beyond what a dilute sector stores."""


class Discrepancy(NamedTuple):
    what: str
    found: float
    wanted: float

    def report_damage(self) -> None:
        raise CorruptionError(
            f"the state is damaged: {self.what} is {self.found!r}, not {self.wanted!r}"
        )


class MissedError(CorruptionError):
    """A value was restored wrongly from a kept state: by damage, or by too small a modulus.

    It `is_partial` if a rank has moved, since the rest of the evaluation then restores nothing.
    """

    def __init__(self, hashes: int, is_partial: bool, widen: Callable[[], None]) -> None:
        super().__init__("the state is damaged: it is too far from the state that was kept")
        self.hashes, self.is_partial, self.widen = hashes, is_partial, widen


class _Checked(Protocol):
    @property
    def discrepancies(self) -> tuple[Discrepancy, ...]: ...


Checked = TypeVar("Checked", bound=_Checked)


def tolerance_of(plan: Plan) -> float:
    """Return the most that a check lets pass, relative to its scale.

    Rounding to a grid may move it by `BUDGET` either way, and so could hide that much damage.
    """
    promised = max(_LEAST_TOLERANCE, _TOLERANCE_PER_OPERATION * plan.operation_count)
    return promised - BUDGET if plan.grid else promised


def expect(
    plan: Plan, what: str, found: float, wanted: float, scale: float = 1.0, rounding: float = 0.0
) -> tuple[Discrepancy, ...]:
    """Compare two values relative to `scale`.

    Return nothing if they agree, and a discrepancy if `rounding` may explain it. Anything else
    raises `CorruptionError`.
    """
    tolerance = scale * tolerance_of(plan)
    difference, discrepancy = abs(found - wanted), Discrepancy(what, found, wanted)
    if not (math.isfinite(scale) and difference <= tolerance + rounding):
        discrepancy.report_damage()
    return () if difference <= tolerance else (discrepancy,)


def confirmed(measure: Callable[[], Checked], prepare_again: Callable[[], None]) -> Checked:
    """What `measure` gives, if it has no discrepancies or gives the same ones a second time."""
    measure = partial(_despite_misses, measure, prepare_again)
    result = measure()
    if result.discrepancies:
        prepare_again()
        if measure().discrepancies != result.discrepancies:
            result.discrepancies[0].report_damage()
    return result


def _despite_misses(measure: Callable[[], Checked], prepare_again: Callable[[], None]) -> Checked:
    """Measure with wider moduli after a miss that comes twice alike. Any other was damage."""
    unexplained: MissedError | None = None
    while True:
        try:
            result = measure()
        except MissedError as miss:
            if miss.is_partial:
                unexplained = unexplained or (miss if miss.hashes else None)
            elif not unexplained or unexplained.is_partial:
                unexplained = miss
            elif miss.hashes == unexplained.hashes:
                miss.widen()
                unexplained = None
            else:
                raise CorruptionError(str(miss)) from None
            prepare_again()
            continue
        if unexplained:
            raise CorruptionError(str(unexplained))
        return result


class HamiltonianChecks:
    """The checks on lam = H psi, with bounds that are read from the plan's own passes."""

    def __init__(self, plan: Plan) -> None:
        phase = plan.phases.get("hamiltonian")
        passes = phase.passes if phase else ()
        self.weight = weight_of(passes)
        """The sizes of H's terms together, without its constant."""
        tables = [table[table != 0] for table in _weights_in(passes)]
        shape = plan.shape
        self._entries = 2 * shape.sector.size if shape.sector else 1 << shape.axes
        bits = min(shape.axes, self._entries.bit_length() + _MOST_UNSTORED_BITS)
        self._plan, self._spread = plan, max(1, (1 << (bits // 2)) >> 16)
        # Each of n additions is off by at most the roundoff times the sum of all addends' sizes.
        # Both sides of a check round, and a stored weight may stand for a term and its adjoint.
        additions = sum(map(len, tables)) + min(self._entries, _LONGEST_CHAIN)
        self._truncation = _EXACT_SUM_RESOLUTION * self._entries * (1 + len(tables))
        self._rounding = 4 * _UNIT_ROUNDOFF * additions * _total_size(tables) + self._truncation

    def sum(self, held: float, added: float, length: float) -> tuple[Discrepancy, ...]:
        """Compare the sum of lam's entries in memory with what the kernels added to it.

        The sizes of a vector's entries add up to at most its length times the root of their number.
        """
        rounding = self._rounding * math.sqrt(self._entries)
        return expect(self._plan, "the sum of H psi", held, added, self._spread * length, rounding)

    def sum_outside(
        self, terms: Terms, held: float, added: float, length: float, factor: float
    ) -> tuple[Discrepancy, ...]:
        """Likewise for the parts of `factor` times H psi that the storage leaves out.

        Each term takes psi to a vector with as many entries, and is applied at most three times.
        """
        weight = 3 * factor * math.fsum(np.abs(terms.coefficients).tolist())
        rounding = 4 * _UNIT_ROUNDOFF * (len(terms) + _LONGEST_CHAIN) * weight
        rounding = rounding * math.sqrt(self._entries) + self._truncation * len(terms)
        what = "the sum of H psi outside the stored states"
        return expect(self._plan, what, held, added, self._spread * length, rounding)

    def overlap(
        self, after: float, before: float, length: float, rounded: float = 0.0
    ) -> tuple[Discrepancy, ...]:
        """Grids may have `rounded` it by so much before lam's length was known."""
        what = "the overlap of psi and H psi after the adjoint"
        return expect(self._plan, what, after, before, length, self._rounding + rounded)

    def densities(self, found: float, wanted: float, length: float) -> tuple[Discrepancy, ...]:
        """Compare the energy by the density matrices, whose products are rounded to a grid."""
        rounding = self._rounding + _DENSITY_GRID * math.sqrt(self._entries) * self.weight
        what = "the energy by its density matrices"
        return expect(self._plan, what, found, wanted, length, rounding)

    def square(
        self, sweep: str, after: float, before: float, early: float = 0.0
    ) -> tuple[Discrepancy, ...]:
        """Compare two sums over the finished lam, in which terms that cancel play no part.

        Only late terms can cancel what the sweep has rounded, while lam's square was `early`.
        """
        what = f"the squared length of H psi after {sweep}"
        rounding = self._truncation + _LEAST_TOLERANCE * max(0.0, early - before)
        return expect(self._plan, what, after, before, before, rounding)


def weight_of(passes: tuple[Struct, ...]) -> float:
    """Add up the sizes of the terms that an operator's passes apply."""
    return _total_size(_weights_in(passes, skipped=RotatedBasis))


def _total_size(tables: Iterable[Floats]) -> float:
    return math.fsum(math.fsum(np.abs(table[table != 0]).tolist()) for table in tables)


def _weights_in(part: object, skipped: type | None = None) -> Iterator[Floats]:
    """Yield the real numbers in an operator's passes. Their sizes bound every partial sum."""
    if isinstance(part, Struct | tuple) and type(part) is not skipped:
        for member in astuple(part) if isinstance(part, Struct) else part:
            yield from _weights_in(member, skipped)
    elif isinstance(part, float) or (isinstance(part, np.ndarray) and part.dtype.kind == "f"):
        yield np.ravel(part)
