"""One step of a search for the lowest eigenstates: an application of H, and what follows from it.

States are sought in turn, each from its own random vector and orthogonal to those before it. Such a
start holds the lowest state about as much as any other. So it cannot end on one that lies d higher
with a residual far below d, but by a chance of about that residual over d.
"""

import math

from msgspec.structs import replace

from qshard import codec
from qshard.errors import CorruptionError, InputError
from qshard.model.relaxation import PackedIntegrals
from qshard.model.search import LANCZOS_VECTORS
from qshard.rank.algebra.grids import rest
from qshard.rank.algebra.operators import Operators
from qshard.rank.algebra.trips import PSI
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
from qshard.rank.eigen.rounds import next_round
from qshard.rank.eigen.spins import make_pure
from qshard.rank.eigen.starts import kept_slots, make_start, next_start
from qshard.rank.relaxation import stay_in_orbitals
from qshard.rank.requests import Outcome
from qshard.rank.state import LocalState
from qshard.units import counted

_ROUNDING = 1e-13
"""Of the operator's weight. No smaller residual is asked for."""
_WARM_RESIDUAL, _WARM_APPLICATIONS = 1e-3, 20
"""A warm start is refined so far, for an early estimate. It may lack the lowest state."""
_IMPURITY = 1e-6
_REBUILT_RESIDUAL = 2.0
"""A state that was added up from its recurrence may miss the tolerance by this factor."""
_PROOF_SEED = -2
_FIRST_PENALTY, _PENALTY_GROWTH = 0.5, 4.0
_MOST_APPLICATIONS = 5000
"""For one state."""


def take_step(state: LocalState, request: Application) -> Outcome:
    """Apply H once or move the orbitals, and return the progress as the outcome's data."""
    state.custody.watch(request)
    rest(state)
    if request.is_proof:
        _prove(state, request)
        return Outcome()
    step = _SearchStep(state, request)
    estimate = step.change_round(request.integrals) if request.integrals else step.run()
    data = state.keep("results", codec.encode(request.progress))
    if len(set(state.mesh.all_gather(codec.content_hash(data).encode()))) > 1:
        raise CorruptionError("the ranks disagree on the state of the eigensolver")
    return Outcome(energy=estimate.energy, gradient_norm=estimate.residual, data=data)


def _prove(state: LocalState, request: Application) -> None:
    """Leave in lam the residual of a random vector, which gives every rank its full work."""
    search = state.program.plan.search
    assert search
    operators = Operators(state, {}, search.penalty_weight)
    make_start(operators, replace(search, level=None), Start(_PROOF_SEED), request.params)
    lanczos.advance(operators, Recurrence([Tridiagonal()]))


class _SearchStep:
    """Changes the request's progress in place."""

    def __init__(self, state: LocalState, request: Application) -> None:
        assert state.program.plan.search
        self._state, self._search = state, state.program.plan.search
        self._progress, self._params = request.progress, request.params
        phases, self._polishes = state.program.plan.phases, request.polishes
        self._separates_spins = request.polishes and "spin" in phases and "penalty" not in phases
        is_measured = self._search.measures_leaving or self._search.weights
        self._needs_state = "penalty" in phases or bool(is_measured)
        if self._progress.round:
            stay_in_orbitals(state, self._progress.round.orbitals)

    def run(self) -> Eigenvalue:
        """Return the attempt's estimate."""
        progress = self._progress
        if progress.is_finished:
            assert progress.recipe
            progress.is_finished, progress.estimate = False, progress.roots.pop()
            self._rebuild(progress.recipe)
        attempt, estimate = self._apply()
        progress.applications += 1
        attempt.applications += 1
        if estimate:
            progress.estimate = estimate
            self._judge(attempt, estimate)
        if len(progress.roots) == self._search.count and not progress.round:
            self._finish()
        assert progress.estimate
        return progress.estimate

    def change_round(self, integrals: PackedIntegrals) -> Eigenvalue:
        """Begin the next round, or finish. Return the mean energy and the orbitals' gradient."""
        progress = self._progress
        progress.round, is_last = next_round(self._operators, progress, integrals)
        if not (progress.round.number or is_last):
            stay_in_orbitals(self._state, progress.round.orbitals)
            return self.run()
        progress.applications += 1
        if is_last:
            self._finish()
        else:
            progress.roots, progress.slots = [], []
            progress.recipe = progress.estimate = progress.warm_estimate = None
            self._end()
        return Eigenvalue(progress.round.energy, progress.round.orbitals.gradient_norm)

    @property
    def _operators(self) -> Operators:
        attempt = self._progress.attempt
        weight = attempt.penalty_weight if attempt else 0.0
        return Operators(self._state, self._progress.digests, weight)

    @property
    def _davidson(self) -> Davidson:
        return Davidson(self._operators, self._search, self._progress.roots)

    def _apply(self) -> tuple[Attempt, Eigenvalue | None]:
        """Go on with the attempt, or else begin the next whose start has a part that is wanted."""
        progress = self._progress
        while True:
            if not (attempt := progress.attempt):
                start = next_start(self._search, progress)
                progress.attempts += 1
                self._begin(start)
            elif isinstance(attempt.method, Recurrence):
                estimate = lanczos.advance(self._operators, attempt.method)
                if self._separates_spins and not (estimate or attempt.method.position):
                    make_pure(self._operators)  # A cycle's state has just been added up.
                return attempt, estimate
            elif estimate := self._davidson.advance(attempt.method):
                return attempt, estimate
            elif attempt.start.kept and not attempt.applications:  # It has changed places.
                self._begin(self._random_start())
            else:
                raise self._stalled() if attempt.applications else self._too_few_states()

    def _random_start(self) -> Start:
        self._progress.attempts += 1
        return Start(seed=self._progress.attempts)

    def _begin(self, start: Start) -> None:
        progress = self._progress
        if make_start(self._operators, self._search, start, self._params):
            is_lanczos = len(self._state.vectors) == LANCZOS_VECTORS
            method = Recurrence([Tridiagonal()]) if is_lanczos else self._davidson.begin()
            weight = progress.penalty_weight or self._search.penalty_weight
            progress.attempt = Attempt(start, method, weight)
        elif not start.is_warm:
            raise self._too_few_states()
        progress.slots = [slot for slot in progress.slots if slot != PSI]

    def _rebuild(self, attempt: Attempt) -> None:
        """Go along a recurrence again, for its state, from which a new cycle will start."""
        assert isinstance(attempt.method, Recurrence)
        cycles = (cycle for cycle in attempt.method.cycles if len(cycle.alphas) > 1)
        attempt.method = Recurrence([*cycles, Tridiagonal()])
        self._progress.attempt = attempt
        make_start(self._operators, self._search, attempt.start, self._params)

    def _judge(self, attempt: Attempt, estimate: Eigenvalue) -> None:
        if attempt.start.is_warm:
            is_refined = estimate.residual < _WARM_RESIDUAL * self._search.unit
            if is_refined or attempt.applications >= _WARM_APPLICATIONS:
                self._progress.warm_estimate = estimate
                self._end()
        elif estimate.residual > self._tolerance(attempt):
            if attempt.applications >= _MOST_APPLICATIONS:
                raise self._stalled()
        elif isinstance(attempt.method, DavidsonBasis):
            self._davidson.gather(attempt.method)
            self._keep_if_wanted(attempt, estimate)
        elif len(attempt.method.cycles[-1].alphas) == 1:
            self._keep_if_wanted(attempt, estimate)
        elif len(attempt.method.cycles) == 1 and not self._needs_state:
            self._keep(attempt, estimate, is_in_psi=False)
        else:
            self._rebuild(attempt)

    def _tolerance(self, attempt: Attempt) -> float:
        """Return the residual to reach. Rounding adds far states to one that has been rebuilt."""
        (tolerance, of_rebuilt), method = self._search.tolerances, attempt.method
        if isinstance(method, Recurrence) and method.cycle and len(method.cycles[-1].alphas) == 1:
            tolerance = _REBUILT_RESIDUAL * of_rebuilt
        rough = self._progress.round.residual if self._progress.round else 0.0
        return max(tolerance, rough, _ROUNDING * self._operators.bound)

    def _keep_if_wanted(self, attempt: Attempt, estimate: Eigenvalue) -> None:
        """Keep the state in psi, or begin again with a larger penalty if it has another spin."""
        if self._separates_spins:
            basis = attempt.method if isinstance(attempt.method, DavidsonBasis) else None
            # A state that was just made pure has only the traces that the found ones force on it.
            is_settled = basis and len(basis.state) == 1 < attempt.applications
            if not (is_settled and self._progress.roots) and make_pure(self._operators) and basis:
                attempt.method = self._davidson.begin()  # Its residual may have grown.
                return
            estimate = replace(estimate, spin_squared=self._operators.mean("spin"))
        if (self._operators.mean("penalty") or 0.0) < max(
            _IMPURITY, estimate.residual / self._search.unit / 10
        ):
            self._keep(attempt, self._without_lifted(attempt, estimate), is_in_psi=True)
            return
        if attempt.penalty_weight > 2 * self._state.program.operator_weights["hamiltonian"]:
            raise self._too_few_states()
        raised = _PENALTY_GROWTH * attempt.penalty_weight
        self._progress.penalty_weight = raised or _FIRST_PENALTY * self._search.unit
        self._begin(self._random_start() if attempt.start.kept else attempt.start)

    def _without_lifted(self, attempt: Attempt, estimate: Eigenvalue) -> Eigenvalue:
        """Rid psi of other spins that the penalty lifts to its energy, and so hides.

        Any other such state's part is added to the residual, which is then measured at the end.
        """
        if not (self._polishes and attempt.penalty_weight):
            return estimate
        limit = max(estimate.residual, self._search.resolution) / attempt.penalty_weight
        spread = self._operators.mean_and_spread("penalty")[1]
        if spread > limit and "spin" in self._state.program.plan.phases:
            make_pure(self._operators, limit / 10)
            spread = self._operators.mean_and_spread("penalty")[1]
        hidden = attempt.penalty_weight * spread * (spread > limit)
        return replace(estimate, residual=estimate.residual + hidden)

    def _keep(self, attempt: Attempt, root: Eigenvalue, *, is_in_psi: bool) -> None:
        progress, root = self._progress, replace(root)
        if isinstance(attempt.method, DavidsonBasis):
            self._davidson.keep(attempt.method, root)
            progress.slots = [*self._davidson.root_slots]
        else:
            progress.roots, progress.recipe = [root], attempt
            progress.slots = [PSI] if is_in_psi else []
        self._end()

    def _end(self) -> None:
        """End the attempt, and forget its vectors."""
        progress = self._progress
        kept = progress.slots if progress.recipe else self._davidson.found_slots
        kept = [*kept, *(x for x in kept_slots(self._search, progress) if x in progress.digests)]
        progress.attempt, progress.digests = None, {slot: progress.digests[slot] for slot in kept}

    def _finish(self) -> None:
        """Measure the states' spins and any residual that is a bound. Keep only their vectors."""
        progress = self._progress
        is_bound = self._search.count > 1 or "penalty" in self._state.program.plan.phases
        for root, slot in zip(progress.roots, progress.slots, strict=False):
            root.spin_squared = self._operators.mean("spin", slot)
            if self._search.measures_leaving:
                root.energy, root.residual = self._operators.mean_and_spread(
                    "hamiltonian", slot, within_span=False
                )
                if outside := self._operators.unstored_length():
                    root.residual = math.sqrt(root.residual * root.residual + outside * outside)
            elif self._polishes and is_bound and root.residual > self._search.resolution:
                root.energy, root.residual = self._operators.mean_and_spread("hamiltonian", slot)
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
