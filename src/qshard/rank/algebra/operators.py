"""Applies a plan's repeating operators to psi, and checks both vectors for damage on the way."""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from qshard.errors import CorruptionError
from qshard.numerics.exact import to_float
from qshard.optimizers.scale import energy_factor
from qshard.rank.algebra.grids import restore_row_order
from qshard.rank.algebra.trips import LAM, PSI, HeldVector, VectorTrip
from qshard.rank.evaluation import total, unstored_square
from qshard.rank.health import expect
from qshard.rank.padding import check_padding
from qshard.rank.state import LocalState

_PROJECTION_SEED = -1
_PROJECTION_SCALE = 0.1
"""Turning psi and turning it back moves it by about 1e-15, and 1e-11 is allowed."""
_ROUNDED_SHARE = 0.01
"""Of an operator's weight. Its sums round by that, however short the result is."""


class Staged(NamedTuple):
    """What a trip that wrote psi and lam knows of them, for the checks after an operator."""

    trip: VectorTrip
    projection: Callable[[], float]
    lam_sum: Callable[[], float]


class Operators:
    """The Hamiltonian plus a multiple of the penalty, and the operators that are only measured."""

    def __init__(self, state: LocalState, digests: dict[int, int], penalty_weight: float) -> None:
        self.state, self.digests, self._weight = state, digests, penalty_weight
        program = state.program
        self._sizes = program.operator_weights
        self.bound = self._sizes["hamiltonian"]
        """On the length of what `apply` adds to lam."""
        self.constant = float(program.constants["hamiltonian"][0])
        """The multiple of psi that `apply` leaves out."""
        if penalty_weight:
            self.bound += penalty_weight * self._sizes["penalty"]
            self.constant += penalty_weight * float(program.constants["penalty"][0])
        state.keep("operator's bound and constant", (self.bound, self.constant))

    def trip(self) -> VectorTrip:
        return VectorTrip(self.state, self.digests)

    def stage(self, trip: VectorTrip, psi: HeldVector, lam: HeldVector | None = None) -> Staged:
        """Have a trip write the vectors for `apply`. Without `lam` that is zero."""
        if lam and self._weight:
            lam = trip.combine([(1 / self._weight, lam)], lam.bound / self._weight)
        return _staged(trip, psi, lam)

    def apply(self, staged: Staged) -> VectorTrip:
        """Add the operator times psi to lam. Return the next trip, which checks the result."""
        if self._weight:
            trip = self._run("penalty", staged, self.bound / self._weight)
            lam = trip.combine([(self._weight, trip.read(LAM))], self.bound)
            staged = _staged(trip, trip.read(PSI), lam)
            trip.run()
        return self._run("hamiltonian", staged, self.bound)

    def mean(self, phase: str, slot: int = PSI) -> float | None:
        """Measure an operator, if the plan has it, in a unit vector. That is left in psi."""
        if phase not in self._sizes:
            return None
        return self.state.program.mean_of(phase, self._measure(phase, slot), 1.0)

    def mean_and_spread(
        self, phase: str, slot: int = PSI, *, within_span: bool = True
    ) -> tuple[float, float]:
        """Measure an operator A in a unit vector, and leave (A - mean) times that vector in lam."""
        mean, size = self._measure(phase, slot), self._sizes[phase]
        trip = self.trip()
        lam = trip.combine([(1.0, trip.read(LAM)), (-mean, trip.read(PSI))], size)
        trip.write(LAM, trip.project(lam) if within_span else lam)
        square = trip.dot(lam, lam)
        trip.run()
        return self.state.program.mean_of(phase, mean, 1.0), math.sqrt(square())

    def unstored_length(self) -> float:
        """Measure the part of H psi that lies in other irreps, for one at a time in lam."""
        state = self.state
        if not (leaving := state.program.plan.phases["hamiltonian"].leaving):
            return 0.0
        del self.digests[LAM]
        factor = energy_factor(math.fsum(abs(leaving.coefficients)))  # Sums have a least size.
        square, discrepancies = unstored_square(state, leaving, factor)
        found = state.keep("results", to_float(total(state, square)))
        if discrepancies:  # Rounding would give the same bits again, and damage would not.
            square, again = unstored_square(state, leaving, factor)
            if again != discrepancies or to_float(total(state, square)) != found:
                discrepancies[0].report_damage()
        return math.sqrt(max(found, 0.0)) / factor

    def _measure(self, phase: str, slot: int) -> float:
        """Return the mean of an operator without its constant, whose image is left in lam."""
        trip = self.trip()
        staged = _staged(trip, trip.read(slot), None)
        trip.run()
        trip = self._run(phase, staged, self._sizes[phase])
        mean = trip.dot(trip.read(PSI), trip.read(LAM))
        trip.run()
        return self.state.keep("results", mean())

    def _run(self, phase: str, staged: Staged, bound: float) -> VectorTrip:
        state, plan, work = self.state, self.state.program.plan, self.state.work
        work.energy_sum[:] = work.lam_sum[:] = work.checksum[:] = 0
        state.run(phase, "hamiltonian")
        restore_row_order(state)
        check_padding(state)
        added = to_float(total(state, work.lam_sum))
        kept_up = staged.trip.checksum(PSI, written=True) + int(
            state.mesh.all_reduce(work.checksum)[0]
        )
        del self.digests[LAM]
        if plan.phases[phase].turns_psi:
            del self.digests[PSI]
        trip = self.trip()
        psi, lam = trip.read(PSI), trip.read(LAM, bound)
        after, square = _described(trip, psi, lam), trip.dot(lam, lam)

        def check() -> None:
            if (trip.checksum(PSI, written=False) - kept_up) % (1 << 64):
                raise CorruptionError("the state is damaged: it changed while H was applied to it")
            expect(
                plan, "its projection", after.projection(), staged.projection(), _PROJECTION_SCALE
            )
            length = min(max(math.sqrt(abs(square())), _ROUNDED_SHARE * bound), 2 * bound)
            scale = length * max(1, math.isqrt(plan.shape.stored_doubles) >> 14)
            scale += float(np.abs([added, staged.lam_sum()]).max())
            expect(plan, "the sum of H psi", after.lam_sum(), staged.lam_sum() + added, scale)

        trip.check = check
        return trip


def _staged(trip: VectorTrip, psi: HeldVector, lam: HeldVector | None) -> Staged:
    lam = lam or trip.constant(0.0)
    trip.write(PSI, psi)
    trip.write(LAM, lam)
    return _described(trip, psi, lam)


def _described(trip: VectorTrip, psi: HeldVector, lam: HeldVector) -> Staged:
    return Staged(
        trip, trip.dot(psi, trip.random(_PROJECTION_SEED)), trip.dot(lam, trip.constant(1.0))
    )
