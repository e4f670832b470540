"""One step of a search for the lowest eigenstates: an application of H, and what follows from it.

States are sought in turn, each from its own start. When there are enough, every guess that may
hide a lower one is refined until it is shown not to, or takes the place of the highest.
"""

import math

from qshard.rank.eigen.operators import Estimate, Operators
from qshard.rank.eigen.trips import PSI

from qshard import codec
from qshard.errors import CorruptionError, InputError
from qshard.model.search import CONJUGATE_VECTORS, LANCZOS_VECTORS
from qshard.numerics.tridiagonal import weight_below
from qshard.rank.eigen import lanczos
from qshard.rank.eigen.davidson import Davidson
from qshard.rank.eigen.progress import (
    Application,
    Attempt,
    DavidsonBasis,
    Eigenvalue,
    Recurrence,
    Start,
    Tridiagonal,
)
from qshard.rank.eigen.starts import SAME_ENERGY, guess_overlaps, make_start, next_start, rest
from qshard.rank.requests import Outcome
from qshard.rank.state import LocalState
from qshard.units import counted

_ENERGY_ERROR = 3e-9
"""The squared residual over the gap may be so much, in the search's unit."""
_ROUNDING = 1e-12
"""Of the operator's weight. No smaller residual is asked for."""
_CLEAR_RESIDUAL, _CLEAR_WEIGHT = 0.25, 0.02
"""A guess hides no lower state once its residual is this share of its height above the highest
root, or once at most this weight of it can lie below that root."""
_CLEAR_RANDOM_RESIDUAL = 1e-4
"""That share for a random start, which begins with very little of any one state."""
_UNKNOWN_GAP = 1e-12 / _ENERGY_ERROR
_CROWDED_GAP, _CROWDED_APPLICATIONS = 0.02, 45
"""A gap that the guesses leave open counts as `_UNKNOWN_GAP`. It may be any smaller if they lie so
close together, or if states take so long."""
_IMPURITY = 1e-6
_SURELY_PURE = 100
"""A state is wanted if the start has so many times more of it than of all unwanted ones."""
_REBUILT_RESIDUAL = 2.0
"""A state that was added up from its recurrence may miss the tolerance by this factor."""
_LOOSE_RESIDUAL, _MANY_APPLICATIONS = 1e-6, 1500
"""This residual is enough for such a state, and after so many applications. By then it comes from
far states, which do not change the energy."""
_FIRST_PENALTY, _PENALTY_GROWTH = 0.5, 4.0
_MOST_APPLICATIONS = 5000
"""For one state."""


def take_step(state: LocalState, request: Application) -> Outcome:
    """Apply H once, and return the search's progress as the outcome's data."""
    rest(state)
    estimate, is_trial = _SearchStep(state, request).run()
    data = codec.encode(request.progress)
    if len(set(state.mesh.all_gather(codec.content_hash(data).encode()))) > 1:
        raise CorruptionError("the ranks disagree on the state of the eigensolver")
    return Outcome(
        energy=estimate.energy, gradient_norm=estimate.residual, accepted=not is_trial, data=data
    )


class _SearchStep:
    """Changes the request's progress in place."""

    def __init__(self, state: LocalState, request: Application) -> None:
        assert state.program.plan.search
        self._state, self._search = state, state.program.plan.search
        self._progress, self._params = request.progress, request.params

    def run(self) -> tuple[Eigenvalue, bool]:
        """Return the attempt's estimate, and whether it only tests for a lower state."""
        progress = self._progress
        if progress.is_finished:
            assert progress.recipe
            progress.is_finished, progress.estimate = False, progress.roots.pop()
            self._rebuild(progress.recipe)
        attempt, estimate = self._apply()
        progress.applications += 1
        attempt.applications += 1
        is_trial = len(progress.roots) == self._search.count
        if estimate:
            progress.estimate = Eigenvalue(estimate.energy, estimate.residual)
            self._judge(attempt, estimate)
        if not progress.attempt and not next_start(self._search, progress):
            self._finish()
        assert progress.estimate
        return progress.estimate, is_trial

    @property
    def _operators(self) -> Operators:
        attempt = self._progress.attempt
        weight = attempt.penalty_weight if attempt else 0.0
        return Operators(self._state, self._progress.digests, weight)

    @property
    def _davidson(self) -> Davidson:
        return Davidson(self._operators, self._search, self._progress.roots)

    @property
    def _deflates(self) -> bool:
        """Whether there is room for a basis beside the found states."""
        return len(self._state.vectors) > CONJUGATE_VECTORS

    def _apply(self) -> tuple[Attempt, Estimate | None]:
        """Go on with the attempt, or else begin the next whose start has a part that is new."""
        progress = self._progress
        while True:
            if not (attempt := progress.attempt):
                start = next_start(self._search, progress) or Start(seed=progress.attempts + 1)
                progress.attempts += 1
                self._begin(start)
            elif isinstance(attempt.method, Recurrence):
                return attempt, lanczos.advance(self._operators, attempt.method)
            elif estimate := self._davidson.advance(attempt.method):
                return attempt, estimate
            elif attempt.applications:
                raise self._stalled()
            elif attempt.start.seed:
                raise self._too_few_states()
            else:
                self._end(attempt.weights)

    def _begin(self, start: Start) -> None:
        progress = self._progress
        if make_start(self._operators, self._search, start, self._params):
            vectors = len(self._state.vectors)
            is_lanczos = vectors == LANCZOS_VECTORS or (progress.roots and not self._deflates)
            method = Recurrence([Tridiagonal()]) if is_lanczos else self._davidson.begin()
            weight = progress.penalty_weight or self._search.penalty_weight
            overlaps = guess_overlaps(self._state, self._search)
            progress.attempt = Attempt(start, method, overlaps, weight)
        progress.slots = [slot for slot in progress.slots if slot != PSI]

    def _rebuild(self, attempt: Attempt) -> None:
        """Go along a recurrence again, for its state, from which a new cycle will start."""
        assert isinstance(attempt.method, Recurrence)
        cycles = (cycle for cycle in attempt.method.cycles if len(cycle.alphas) > 1)
        attempt.method = Recurrence([*cycles, Tridiagonal()])
        self._progress.attempt = attempt
        make_start(self._operators, self._search, attempt.start, self._params)

    def _judge(self, attempt: Attempt, estimate: Estimate) -> None:
        if self._is_clear(attempt, estimate):
            self._progress.is_clear = attempt.start.is_broad
            self._end(attempt.weights)
        elif estimate.residual > self._tolerance(attempt, estimate):
            if attempt.applications >= _MOST_APPLICATIONS:
                raise self._stalled()
        elif isinstance(attempt.method, DavidsonBasis):
            self._davidson.gather(attempt.method)
            self._keep_if_wanted(attempt, estimate)
        elif len((cycle := attempt.method.cycles[-1]).alphas) == 1:
            self._keep_if_wanted(attempt, estimate)
        elif (
            len(attempt.method.cycles) == 1
            and lanczos.weight_of_start(cycle) >= _SURELY_PURE * attempt.method.impurity
        ):
            self._keep(attempt, estimate, is_in_psi=False)
        else:
            self._rebuild(attempt)

    def _is_clear(self, attempt: Attempt, estimate: Estimate) -> bool:
        """Tell whether there are enough states, and this attempt will find no lower one."""
        roots = self._progress.roots
        if len(roots) < self._search.count or estimate.energy < roots[-1].energy:
            return False
        height = estimate.energy - roots[-1].energy
        if attempt.start.seed:
            return estimate.residual < _CLEAR_RANDOM_RESIDUAL * height
        share = 1 / max(attempt.start.summed, 1)
        if isinstance(attempt.method, Recurrence):
            cycle = attempt.method.cycles[-1]
            limit = roots[-1].energy - self._operators.constant
            if weight_below(cycle.alphas, cycle.betas, limit) < _CLEAR_WEIGHT * share:
                return True
        return estimate.residual < _CLEAR_RESIDUAL * math.sqrt(share) * height

    def _tolerance(self, attempt: Attempt, estimate: Estimate) -> float:
        """Find the residual that gives an accurate energy, from the smaller of two gaps."""
        least, most = self._search.tolerances
        gap = min(estimate.gap, self._guessed_gap(attempt, estimate))
        needed = math.sqrt(_ENERGY_ERROR * self._search.unit * max(gap, 0.0))
        tolerance = max(min(needed, most), least, _ROUNDING * self._operators.bound)
        is_rebuilt = isinstance(attempt.method, Recurrence) and attempt.method.cycle > 0
        loose = max(tolerance, min(_LOOSE_RESIDUAL * self._search.unit, most))
        if is_rebuilt and estimate.gap == math.inf:
            return _REBUILT_RESIDUAL * loose
        return loose if attempt.applications > _MANY_APPLICATIONS else tolerance

    def _guessed_gap(self, attempt: Attempt, estimate: Estimate) -> float:
        """Tell how near the next state may be. A basis shows none nearer than its residual."""
        if attempt.start.seed or not attempt.weights:
            return 0.0
        guess, unit = self._search.guesses[_largest(attempt.weights)], self._search.unit
        usual = self._progress.applications / self._progress.attempts
        if max(attempt.applications, usual) > _CROWDED_APPLICATIONS:
            return 0.0
        if guess.gap < _CROWDED_GAP * unit:
            return guess.gap - abs(guess.energy - estimate.energy)
        return max(guess.gap - abs(guess.estimate - estimate.energy), _UNKNOWN_GAP * unit)

    def _keep_if_wanted(self, attempt: Attempt, estimate: Estimate) -> None:
        """Keep the state in psi, or begin again with a larger penalty if it has another spin."""
        if (self._operators.mean("penalty") or 0.0) < max(
            _IMPURITY, estimate.residual / self._search.unit / 10
        ):
            self._keep(attempt, estimate, is_in_psi=True)
            return
        if attempt.penalty_weight > 2 * self._state.program.operator_weights["hamiltonian"]:
            raise self._too_few_states()
        raised = _PENALTY_GROWTH * attempt.penalty_weight
        self._progress.penalty_weight = raised or _FIRST_PENALTY * self._search.unit
        self._begin(attempt.start)

    def _keep(self, attempt: Attempt, estimate: Estimate, *, is_in_psi: bool) -> None:
        progress, search, used = self._progress, self._search, attempt.weights
        root = Eigenvalue(estimate.energy, estimate.residual)
        highest = progress.roots[-1].energy if len(progress.roots) == search.count else math.inf
        is_new = root.energy < highest - SAME_ENERGY * search.unit
        progress.is_clear |= attempt.start.is_broad and not is_new
        if is_new and is_in_psi:
            used = guess_overlaps(self._state, search)
        if is_new and used:
            lowering = search.guesses[_largest(used)].energy - root.energy
            progress.lowering = max(progress.lowering, lowering)
        if isinstance(attempt.method, DavidsonBasis):
            self._davidson.keep(attempt.method, root)
            progress.slots = [*self._davidson.root_slots]
        elif is_new:
            progress.roots, progress.recipe = [root], attempt
            progress.slots = [PSI] if is_in_psi else []
        self._end(used)

    def _end(self, used: list[float]) -> None:
        """End the attempt, and forget its vectors."""
        progress = self._progress
        progress.used.append(used)
        kept = self._davidson.found_slots if self._deflates else progress.slots
        progress.attempt, progress.digests = None, {slot: progress.digests[slot] for slot in kept}

    def _finish(self) -> None:
        """Measure the states' spins, and keep only their vectors."""
        progress = self._progress
        for root, slot in zip(progress.roots, progress.slots, strict=False):
            root.spin_squared = self._operators.mean("spin", slot)
        progress.digests = {slot: progress.digests[slot] for slot in progress.slots}
        progress.is_finished = True

    def _too_few_states(self) -> InputError:
        found = counted(len(self._progress.roots), "state")
        return InputError(
            f"there are not {self._search.count} states of that spin and symmetry: the space has "
            f"only {found}. Ask for fewer, with another --run"
        )

    def _stalled(self) -> InputError:
        assert self._progress.estimate
        return InputError(
            f"the residual does not fall below {self._progress.estimate.residual:.1e}. Begin "
            "another run with a larger --tolerance, or with more --vectors"
        )


def _largest(weights: list[float]) -> int:
    return max(range(len(weights)), key=lambda place: abs(weights[place]))
