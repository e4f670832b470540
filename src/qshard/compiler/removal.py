"""How much the compiler may remove from a problem's circuit and operators, and what multiplies it.

If the state moves by e, a mean moves by at most 2 e times its operator's *size*, the sum of its
coefficients' sizes. That holds at all parameters, so by Bernstein's inequality a derivative moves
by at most that times the sum of its parameter's slopes in all gates. Nothing here is an estimate.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from qshard.arithmetic.drift import Drift
from qshard.arithmetic.operations import LoweredCircuit
from qshard.arithmetic.plan import Plan
from qshard.bases.budget import CLEANUP_BUDGET
from qshard.model.circuit import Circuit, Gate
from qshard.model.evolution import SHORT_TIME
from qshard.model.expression import Angle, Expression, linear_form, parameter
from qshard.model.gates import primitives
from qshard.model.loss import PLANNED_FIDELITIES
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem

MOST_ROUNDING = 2.1e-11
"""By which what is removed from a circuit may move its state."""
_MOST_IN_A_MEAN = 3e-11
"""By which that may move any mean or derivative."""
_CLEANUP_SLACK = 8.0
"""What is removed from an operator may count so many times."""
_ORDINARY_SIZE = 1e4
"""Taken for an operator or weight that no plan knows. Beyond it doubles round by as much."""
_OWN_ROUNDING = 1e-15
"""The share of an operator's size by which doubles round when they apply it."""


class Rules(NamedTuple):
    """What the compiler may do to a problem. The default suits amplitudes and probabilities."""

    strict: bool = False
    """Whether to make no error that depends on parameters or weights. Structure may stay hidden."""
    most: float = MOST_ROUNDING
    """By which what is removed from a circuit may move the state."""
    size: float = 0.0
    """That of the operator or loss which is differentiated."""
    slopes: float = 1.0
    """The largest sum of one parameter's factors in all gates."""
    curved: tuple[Angle, ...] = ()
    """If some angles are not linear: all with parameters, each times the number of its uses."""
    operator_gain: float = 1.0
    """What multiplies an operator's error in a result, apart from `slopes`."""
    keeps_operators: bool = False
    """Whether more may multiply it than any plan knows, so that only its own rounding may go."""
    has_weights: bool = False
    """Whether requests bring a loss's weights, which may exceed those that are planned for."""

    def for_any_operator(self) -> "Rules":
        """Return those for a state that meets operators or weights which no plan knows."""
        most = _MOST_IN_A_MEAN / (2 * _ORDINARY_SIZE * self.slopes)
        return self._replace(most=0.0 if self.curved else min(self.most, most))

    def repeated(self, times: float) -> "Rules":
        """Return those for a circuit that is applied so many times."""
        return self._replace(most=self.most / times)

    def after(self, removed: float) -> "Rules | None":
        """Return those for the rest of a circuit, or None if too much has been removed."""
        return self._replace(most=self.most - removed) if removed <= self.most else None

    def unit_of(self, operator: PauliSum, gradient: bool) -> float:
        """Return the factor on the budgets for what is removed from an operator."""
        if gradient and self.strict and self.curved:
            return 0.0
        gain = self.operator_gain * (self.slopes if gradient else 1.0)
        own = _OWN_ROUNDING * size_of(operator) / CLEANUP_BUDGET if self.keeps_operators else 0.0
        return min(noise_unit(operator), _CLEANUP_SLACK / gain, own or math.inf)


USUAL_RULES = Rules()


def rules_for(problem: Problem, strict: bool = False) -> Rules:
    """Find everything that multiplies the errors of a problem, and return the rules that follow."""
    hamiltonian, loss, evolution = problem.hamiltonian, problem.loss, problem.evolution
    is_differentiated = hamiltonian is not None and not evolution
    slopes, curved = _slopes_in(problem) if is_differentiated else (1.0, ())
    size, gain = 0.0 if hamiltonian is None else size_of(hamiltonian), 1.0
    if problem.has_variance or (loss and loss.has_variance):
        size, gain = size + 2 * size * size, 1 + 2 * size
    # The metric alone is a loss without parts. It has two slopes, and a drift checks only one.
    has_metric = bool(loss and (loss.products or not (size or loss.targets)))
    if loss:  # A fidelity has the size 1/2, and the metric has two slopes.
        size = max(size + PLANNED_FIDELITIES / 2 * (loss.targets > 0), slopes / 2)
    # Between two states a constant multiplies the error of their overlap.
    constants = (abs(each.constant) * problem.is_transition for each in problem.operators)
    observed = max(map(size_of, problem.observables), default=0.0)
    largest = max(size * slopes, observed) + max(constants, default=0.0)
    most = min(MOST_ROUNDING, _quotient(_MOST_IN_A_MEAN / 2, largest))
    is_exponentiated = bool(evolution and not evolution.step)
    if evolution and is_exponentiated:
        gain = (evolution.duration or SHORT_TIME) * max(1.0, 2 * observed)
    has_any_weights = bool(loss and strict)
    rules = Rules(
        strict=strict,
        most=0.0 if curved and (strict or has_metric) else most,
        size=size,
        slopes=slopes,
        curved=curved,
        operator_gain=gain,
        keeps_operators=is_exponentiated or has_any_weights,
        has_weights=loss is not None,
    )
    is_open = has_any_weights or evolution or problem.origin
    return rules.for_any_operator() if is_open else rules


def with_drift(
    plan: Plan, circuit: LoweredCircuit, rules: Rules, gradient: bool, circuits: int = 1
) -> Plan:
    """Note up to which angles, slopes and weights a finished plan keeps within the budgets.

    Its `circuit` may be made of several `circuits`, each with a budget of its own.
    """
    moved = circuit.rounding + circuit.hidden
    sway = 2 * rules.size / _MOST_IN_A_MEAN
    drift = Drift(circuit.drift, circuits * rules.most - moved, sway=sway)
    steepest = min(
        _quotient(1.0, sway * moved),
        _quotient(_CLEANUP_SLACK * CLEANUP_BUDGET, rules.operator_gain * plan.cleanup),
    )
    if not rules.strict and (drift.terms or steepest < math.inf):
        if gradient and rules.curved:
            drift = replace(drift, curved=rules.curved, steepest=steepest)
        if rules.has_weights:
            is_fixed = not (drift.terms or drift.curved)
            spare = steepest / (rules.slopes if gradient else 1.0) if is_fixed else 1.0
            drift = replace(drift, most_weight=max(spare, 1.0))
    is_limited = drift.terms or drift.curved or drift.most_weight is not UNSET
    return replace(plan, drift=drift if is_limited else None)


def size_of(operator: PauliSum) -> float:
    """Add up the coefficients' sizes, which bounds the distance of any mean from the constant."""
    return math.fsum(np.abs(operator.coefficients).tolist())


def noise_unit(operator: PauliSum) -> float:
    """Return 1, or the size of a smaller operator, such as one in joules. Noise follows that."""
    return min(size_of(operator) or 1.0, 1.0)


def _quotient(budget: float, error: float) -> float:
    return budget / error if error else math.inf


def _slopes_in(problem: Problem) -> tuple[float, tuple[Angle, ...]]:
    """Return the `slopes` and `curved` of `Rules`, for the gates as they were written.

    Removing an error may let gates cancel whose slopes multiply that error.
    """
    uses = defaultdict[Angle, float](float)
    for angle, count in _uses_of_angles(problem.circuit):
        uses[angle] += count
    sums = _summed_factors(uses.items())
    is_curved = any(atom.operator != "parameter" for atom in sums)
    curved = tuple(count * angle for angle, count in uses.items()) if is_curved else ()
    generators = defaultdict[int, float](float)
    for generator, factor in problem.adaptation.terms if problem.adaptation else ():
        generators[generator] += abs(factor)
    return max([1.0, *sums.values(), *generators.values()]), curved


def _summed_factors(uses: Iterable[tuple[Angle, float]]) -> dict[Expression, float]:
    sums = defaultdict[Expression, float](float)
    for angle, count in uses:
        for atom, factor in linear_form(angle)[1].items():
            sums[atom] += count * abs(factor)
    return sums


def _uses_of_angles(circuit: Circuit) -> Iterator[tuple[Angle, float]]:
    for gate in circuit.gates:
        if gate.angles and not gate.is_constant:
            counts = _turns(gate.name, len(gate.qubits), len(gate.angles), gate.paulis)
            for angle, (plain, controlled) in zip(gate.angles, counts, strict=True):
                if isinstance(angle, Expression):
                    yield angle, controlled if gate.controls else plain


@lru_cache(1024)
def _turns(name: str, qubits: int, angles: int, paulis: str) -> list[tuple[float, float]]:
    """For each angle of a gate, bound the frequency of a mean in it, without and with controls.

    A rotation's eigenphases part by its angle. Under a control, a global phase counts too.
    """
    own = [parameter(number) for number in range(angles)]
    parts = list(primitives(Gate(name, tuple(range(qubits)), tuple(own), paulis=paulis)))
    turning = [part for part in parts if part.name != "gphase" or part.controls]
    plain, controlled = (
        _summed_factors((angle, 1) for part in some for angle in part.angles)
        for some in (turning, parts)
    )
    return [(plain[each], controlled[each]) for each in own]
