"""Trains circuits until there is evidence that one prepares a molecule's target state."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cache
from typing import NamedTuple

import numpy as np

from qshard.api.analysis import Analysis, analyze
from qshard.api.choices import Fields
from qshard.api.connection import Connection, Resources, log, started
from qshard.api.evaluation import evaluate
from qshard.api.in_process.analysis import analysed
from qshard.api.in_process.sector import SmallSector, mean_of
from qshard.api.in_process.training import trained as trained_here
from qshard.api.molecules import AnsatzSettings
from qshard.api.pools import with_pool
from qshard.api.runs import follow_to_end, temporary_run
from qshard.api.verdict import doubts
from qshard.api.wanted import Question
from qshard.arrays import Floats
from qshard.chemistry import Ansatz, Molecule, SpinOrder, jordan_wigner
from qshard.chemistry.axial import axial_momentum
from qshard.chemistry.fci import is_cheap, target_energy
from qshard.chemistry.operators import spin_weight, state_penalty
from qshard.chemistry.pools import build_pool
from qshard.chemistry.states.configurations import StartVectors
from qshard.chemistry.states.evidence import TOLERATED_CONTAMINATION, Expectation
from qshard.chemistry.states.start import (
    START_WEIGHT,
    has_symmetry,
    leading_ansatz,
    penalty_shift,
    perturbed_ansatz,
)
from qshard.chemistry.states.survey import DEGENERATE, Level, lowest_levels, settled
from qshard.chemistry.yardsticks import yardstick
from qshard.model.circuit import Circuit
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.optimizers.settings import OptimizerSettings

TOLERANCE = 1e-5
"""In hartree, or in the `energy_unit` of a small model, as are the limits below."""
_GRADIENT_TOLERANCE = 1e-6
_LIMITS, _TIGHT_POOL_GRADIENT = {"pool_gain": 1e-7, "pool_gradient": 1e-5}, 1e-7
RESPONSE_STEPS = 12
"""Between two small orbital steps, the state need only follow roughly."""
REFIT_STEPS = 30
"""Before ADAPT-VQE goes on, so that it adds no gates for what the old ones can do."""
_MOST_LEVELS = 6
_MANY_ANGLES, _STRETCH_STEPS = 2000, 50
"""A circuit of so many angles is judged after each stretch, since its steps gain little and the
pool's limits would take many times as long as the tolerance."""


@dataclass(frozen=True, eq=False)
class TrainedState:
    """A circuit for one state of a molecule."""

    molecule: Molecule
    """With the electrons that the circuit prepares, whose Sz is the state's spin."""
    circuit: Circuit
    params: Floats
    analysis: Analysis
    """With the density matrices."""
    penalty: PauliSum
    """What was added to the Hamiltonian in training."""
    doubt: str | None = None
    """Why the state is not shown to be the target, or None if it is."""
    matrix: Floats | None = None
    """The CI matrix, if the analysis gave it."""
    starts: StartVectors | None = None
    """If the circuit was trained for several states, between which its first parameters choose."""

    @property
    def count(self) -> int:
        """How many states the circuit was trained for."""
        return len(self.starts.amplitudes) if self.starts else 1

    @property
    def energy(self) -> float:
        """The energy without the penalty."""
        assert self.analysis.energy is not None
        return self.analysis.energy


class _Goal(NamedTuple):
    level: Level
    expected: Expectation
    least: float
    """The energy that training could reach."""


@dataclass(frozen=True)
class StateSearch:
    """`steps` bounds each run."""

    ansatz: AnsatzSettings
    steps: int
    least_spin_penalty: float
    connection: Connection
    resources: Resources
    stays_here: bool
    """Whether a small sector is simulated in this process."""
    energy_unit: float
    """That of the molecule."""
    observables: Sequence[PauliSum] = ()
    """Those that the verdict needs."""
    starts: StartVectors | None = None
    """Those of the circuits, if they are for several states."""
    suffices: Callable[["StateSearch", Ansatz], bool] | None = None
    """Tells whether a search's circuit leaves no doubt, and so need not grow."""

    @property
    def spin_order(self) -> SpinOrder:
        return self.ansatz.spin_order

    @property
    def persists(self) -> bool:
        """Whether ADAPT-VQE goes on while the evidence is lacking."""
        return not self.ansatz.limits

    @property
    def tolerance(self) -> float:
        return TOLERANCE * self.energy_unit

    def lowest(self, question: Question, earlier: TrainedState | None) -> TrainedState:
        """Find the lowest state, by training each that the survey cannot rule out.

        That of `earlier` comes first.
        """
        molecule = question.system
        assert isinstance(molecule, Molecule)
        goals = _goals(lowest_levels(molecule))
        goals.sort(key=lambda goal: not (earlier and _has_symmetry_of(goal.level, earlier)))
        best, tried = self._reached(goals[0], earlier), 1
        for goal in goals[1:]:
            is_higher = goal.least > best.energy - self.tolerance
            if is_higher or (best.doubt and goal.level.space.is_exact):
                continue
            if tried == _MOST_LEVELS:
                return replace(best, doubt=best.doubt or "too many other states lie close to it")
            other, tried = self._reached(goal, None), tried + 1
            if other.energy < best.energy - DEGENERATE * self.energy_unit:
                best = other
        if best.doubt:
            return best
        exact = yardstick(molecule, exact=True).exact_energy if is_cheap(molecule) else None
        energies = None if exact is None else [exact]
        tolerance = self.tolerance + DEGENERATE * self.energy_unit
        reasons = doubts(question, [best.analysis], energies, tolerance, best.molecule.occupied)
        return replace(best, doubt=next(reasons, None))

    def followed(self, molecule: Molecule, earlier: TrainedState) -> TrainedState:
        """A few steps on the circuit as it is, for integrals that have changed a little."""
        start = Ansatz(earlier.circuit, earlier.params)
        objective = jordan_wigner(molecule, self.spin_order) + earlier.penalty
        found = self.trained(objective, start, RESPONSE_STEPS)
        return self.analysed(molecule, found, earlier.penalty)

    def analysed(
        self, molecule: Molecule, found: Ansatz, penalty: PauliSum, unit: PauliSum | None = None
    ) -> TrainedState:
        """Analyse a trained ansatz.

        With the mean of a `unit` penalty, the variance is measured too.
        """
        order, own = self.spin_order, [unit, *self.observables] if unit else []
        operators = [jordan_wigner(molecule, order), *own]
        if sector := self._small_sector(found.circuit, operators):
            analysis, matrix = analysed(sector, found.params, molecule, operators, order)
            return TrainedState(
                molecule, found.circuit, found.params, analysis, penalty, None, matrix, self.starts
            )
        analysis = analyze(
            *(found.circuit, molecule, found.params),
            observables=own,
            variance=unit is not None,
            density_matrices=True,
            spin_order=order,
            **self.resources,
        )
        return TrainedState(
            molecule, found.circuit, found.params, analysis, penalty, starts=self.starts
        )

    def _reached(self, goal: _Goal, earlier: TrainedState | None) -> TrainedState:
        """An incomplete survey may not have seen how low an unwanted state lies."""
        level = goal.level
        least = self.least_spin_penalty / spin_weight(level.molecule)
        shift = max(penalty_shift(level, level.space.lowest_unwanted()), least)
        state = self._best_attempt(goal, earlier, shift)
        if _is_contaminated(state) and shift < level.space.shift:
            return self._best_attempt(goal, None, level.space.shift)
        return state

    def _best_attempt(
        self, goal: _Goal, earlier: TrainedState | None, shift: float
    ) -> TrainedState:
        order, (level, expected, _) = self.spin_order, goal
        unit = state_penalty(level.molecule, axial_momentum(level.molecule), order)
        objective, ends = jordan_wigner(level.molecule, order) + shift * unit, []

        @cache
        def expectation(is_large: bool) -> Expectation:
            """The variance asks more of a large circuit than full CI, which is then quicker."""
            if is_large and expected.gaps is not None and is_cheap(level.molecule):
                return Expectation(target_energy(level.molecule), None)
            return expected

        def judged(molecule: Molecule, found: Ansatz) -> tuple[float, TrainedState]:
            state = self.analysed(molecule, found, shift * unit, unit)
            contamination, variance = state.analysis.observables[0], state.analysis.variance
            value = state.energy + shift * contamination
            doubt = expectation(len(found.params) >= _MANY_ANGLES).doubt(
                value, variance, contamination, self.tolerance, level.space.scale
            )
            log.debug("%d angles reach %.8f: %s", len(found.params), value, doubt or "converged")
            return value, replace(state, doubt=doubt)

        search = replace(self, suffices=lambda _, found: not judged(level.molecule, found)[1].doubt)
        for molecule, found in search._attempts(level, objective, earlier):
            value, state = judged(molecule, found)
            if state.doubt is None or (_is_contaminated(state) and shift < level.space.shift):
                return state
            ends.append((value, state))
        return min(ends, key=lambda end: end[0])[1]

    def _attempts(
        self, level: Level, objective: PauliSum, earlier: TrainedState | None
    ) -> Iterator[tuple[Molecule, Ansatz]]:
        """Trained circuits, each with the molecule that has its first determinant."""
        if self.ansatz.name != "adapt":
            yield level.molecule, self._fixed(level.molecule, objective, earlier)
            return
        if earlier and len(earlier.params) and _has_symmetry_of(level, earlier):
            assert earlier.molecule.occupied
            molecule = level.molecule.with_occupation(*earlier.molecule.occupied)
            start = self.trained(objective, Ansatz(earlier.circuit, earlier.params), REFIT_STEPS)
            cold = leading_ansatz(level, self.spin_order, START_WEIGHT)[1]
            if self._energy(objective, start) < self._energy(objective, cold):
                yield from self.grown(molecule, objective, start, is_paired=False)
                if not self.persists:
                    return
        molecule, start = leading_ansatz(level, self.spin_order, START_WEIGHT)
        yield from self.grown(molecule, objective, start, is_paired=not len(start.params))
        if self.persists:
            molecule, start = perturbed_ansatz(level, self.spin_order)
            yield from self.grown(molecule, objective, start, is_paired=False)

    def grown(
        self, molecule: Molecule, objective: PauliSum, start: Ansatz, is_paired: bool
    ) -> Iterator[tuple[Molecule, Ansatz]]:
        """Later runs free the two spins from each other, and have tighter limits."""
        limits = {name: each * self.energy_unit for name, each in _LIMITS.items()}
        limits |= self.ansatz.limits
        for _ in range(3 if self.persists else 1):
            name = self.ansatz.pool or "fermionic"
            pool = build_pool(name, molecule, self.spin_order, is_paired)
            if pool.parameters and not self._is_large_enough(start):
                start = self.trained(objective, start, self.steps, pool, limits)
            yield molecule, start
            limits["pool_gain"] /= 30
            limits["pool_gradient"] = _TIGHT_POOL_GRADIENT * self.energy_unit
            is_paired = False

    def _fixed(
        self, molecule: Molecule, objective: PauliSum, earlier: TrainedState | None
    ) -> Ansatz:
        """The circuit is built anew, since these integrals may allow other excitations."""
        starts = [cold := self.ansatz.build(molecule)]
        if earlier and earlier.molecule.occupied == molecule.occupied:
            known = dict(zip(earlier.circuit.parameters, earlier.params.tolist(), strict=True))
            warm = map(known.get, cold.circuit.parameters, cold.params.tolist())
            starts.append(Ansatz(cold.circuit, np.array([*warm], float)))
            starts.sort(key=lambda start: self._energy(objective, start))
        return self.trained(objective, starts[0], self.steps)

    def _energy(self, objective: PauliSum, ansatz: Ansatz) -> float:
        return self.energy_function(objective, ansatz.circuit)(ansatz.params)

    def energy_function(self, operator: PauliSum, circuit: Circuit) -> Callable[[Floats], float]:
        """Return the operator's mean as a function of the circuit's parameters."""
        if not (sector := self._small_sector(circuit, [operator])):
            return lambda params: evaluate(circuit, operator, params, **self.resources).energy
        matrix = sector.matrix(operator)

        def mean_at(params: Floats) -> float:
            psi = sector.state(sector.circuit, params)
            return operator.constant + mean_of(psi, matrix.times(psi))

        return mean_at

    def trained(
        self,
        objective: PauliSum,
        start: Ansatz,
        steps: int,
        pool: Circuit | None = None,
        limits: Fields | None = None,
    ) -> Ansatz:
        """Train a circuit for at most so many steps, and with a `pool` let it grow."""
        if not (pool or len(start.params)):
            return start
        least = _GRADIENT_TOLERANCE * self.energy_unit
        optimizer = OptimizerSettings("lbfgs", gradient_tolerance=least)
        problem = Problem(
            start.circuit, objective, starts=self.starts.values if self.starts else ()
        )
        problem = with_pool(problem, pool, limits, optimizer) if pool else problem
        if sector := self._small_sector(start.circuit, [objective], pool):
            return trained_here(sector, problem, start.params, optimizer, steps)
        client, stretch = self.connection.client, _STRETCH_STEPS if pool else steps
        with (
            started(self.resources) as (_, options),
            temporary_run(self.connection, "fcisolver") as run,
        ):
            total = min(stretch, steps)
            events = client.train(run, problem, start.params, optimizer, total, "never", options)
            while True:
                status = follow_to_end(self.connection, events, None)
                result, params = client.result(client.snapshot(events.run))
                found = Ansatz(result.circuit, params)
                has_ended = status.converged or status.stalled or not total == status.step < steps
                if has_ended or self._is_large_enough(found):
                    return found
                total = min(total + stretch, steps)
                events = client.resume(run, total, "never", options)

    def _is_large_enough(self, found: Ansatz) -> bool:
        is_judged = self.persists and len(found.params) >= _MANY_ANGLES
        return bool(is_judged and self.suffices and self.suffices(self, found))

    def _small_sector(
        self, circuit: Circuit, operators: list[PauliSum], pool: Circuit | None = None
    ) -> SmallSector | None:
        if not self.stays_here:
            return None
        return SmallSector.of(circuit, operators, pool, self.spin_order, self.starts)


def _goals(levels: list[Level]) -> list[_Goal]:
    """Where full CI takes seconds, it settles what would otherwise take far longer to train."""
    if (exact := settled(levels)) is None:
        return [_Goal(level, Expectation.of(level), level.least) for level in levels]
    lowest = [(level, exact[level.space]) for level in levels if level.space in exact]
    return [_Goal(level, Expectation(energy, None), energy) for level, energy in lowest]


def _is_contaminated(state: TrainedState) -> bool:
    return state.analysis.observables[0] > TOLERATED_CONTAMINATION


def _has_symmetry_of(level: Level, state: TrainedState) -> bool:
    """Whether the state has the level's symmetry, and its gates keep it.

    They may not once the orbitals have changed.
    """
    new, old = level.molecule, state.molecule
    if (new.orbitals, new.electrons) != (old.orbitals, old.electrons):
        return False
    assert state.analysis.sector
    return has_symmetry(state.circuit, new, state.analysis.sector.spin_order, throughout=True)
