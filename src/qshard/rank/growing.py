"""What rank 0 does between two rounds of ADAPT-VQE: it selects, plans and extends the optimizer.

All of it is a function of the committed run alone, and takes effect only once that is committed.
"""

import math
from collections.abc import Sequence
from functools import cache, partial

import numpy as np
from msgspec.structs import replace

from qshard import codec
from qshard.arithmetic.grid_steps import budget_of
from qshard.arithmetic.plan import Plan
from qshard.arrays import Floats, Ints
from qshard.chemistry.relaxed_problem import in_orbitals
from qshard.compiler.growth import grown_plan
from qshard.model.adaptation import Adaptation, AdaptLimits
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import parameter
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.model.starts import mean_over_starts
from qshard.numerics.custody import Custody
from qshard.numerics.known_answers import made_up, require_answer
from qshard.optimizers.growth import NewParameters, grown
from qshard.optimizers.method import alone, weighted_sum
from qshard.optimizers.noise import without_noise
from qshard.optimizers.settings import OptimizerSettings
from qshard.optimizers.stationary import is_stationary, nudge
from qshard.optimizers.update import begun_at
from qshard.rank.idle_orbitals import for_idle_orbitals
from qshard.rank.insertion import appended, has_singles_last, inserted, inserted_before_singles
from qshard.rank.lone_work import lone_work
from qshard.rank.pool_model import PoolModel
from qshard.rank.queries import States
from qshard.rank.requests import Grow, Grown
from qshard.rank.screening import Screened
from qshard.rank.sector_density import SpinDensities
from qshard.rank.selection import likely_exits, select, without_odd_doubles
from qshard.state.layout import Shape
from qshard.state.sector import Sector
from qshard.state.strings import strings

_LEAST_GAIN_SHARE = 0.1
"""If a round has gained less than this share of what the next promises, the next is appended."""
_SHIFT = 1e-6
"""Of the Hamiltonian's weight."""
_TEST_ANSWER = 221.04122994351914


@lone_work()
def grow(
    request: Grow, plan: Plan, measured: Sequence[tuple[Screened, States]], custody: Custody
) -> Grown:
    """Work out the next round from each start's screening and largest amplitudes."""
    problem = custody.keep("problem's numbers", codec.decode(request.problem, Problem))
    assert problem.adaptation
    screenings, largest = zip(*measured, strict=True)
    gates, energies = problem.adaptation.pool.gates, [found.energy for found in screenings]
    model = PoolModel.of_mean(problem.adaptation, largest, energies)
    slopes = mean_over_starts([model.slopes(one.slopes(gates, plan.shape)) for one in screenings])
    energy, is_estimated = mean_over_starts(energies), screenings[0].is_estimated
    present = replace(problem, hamiltonian=in_orbitals(problem, request.orbitals).hamiltonian)
    level = plan.screening.level if plan.screening else 0
    rounded = budget_of(plan.grid) if plan.grid else 0.0
    answer = next_round(request, present, model, energy, slopes, is_estimated, level, rounded)
    custody.keep("results", answer)
    if answer.optimizer is None:
        return answer
    generators = [*request.chosen.tolist(), *answer.generators.tolist()]
    return replace(answer, plan=codec.encode(grown_plan(plan, problem, generators, answer.layers)))


def next_round(
    request: Grow,
    problem: Problem,
    model: PoolModel,
    energy: float,
    slopes: Floats,
    is_estimated: bool = False,
    level: int = 0,
    rounded: float = 0.0,
) -> Grown:
    """Work out all of the answer but its plan, from the energy's derivative by each generator.

    With the `level` of a plan's screening, a circuit that suits even storage tries to stay so.
    The plan's grid may have `rounded` each derivative by so much.
    """
    require_answer("the choice from a pool", _test_answer(), _TEST_ANSWER)
    adaptation, chosen = problem.adaptation, len(request.chosen)
    assert adaptation and problem.hamiltonian
    limits, weight = adaptation.limits_at(energy), math.fsum(abs(problem.hamiltonian.coefficients))
    if request.state.drops_noise:  # All that is dropped stays below the pool's limit together.
        most = limits.pool_gradient / max(len(slopes), 1)
        slopes = without_noise(slopes, weight, 1.0, most, rounded)
    curvatures = model.curvatures(problem.hamiltonian, energy, slopes)
    choose = partial(select, model, curvatures=curvatures, limits=limits, chosen=chosen)
    selection, is_odd, insert = choose(slopes), model.odd_doubles(level), inserted
    is_even = level and request.layers is not None and not is_odd[request.chosen].any()
    if is_even and has_singles_last(request.layers or (), request.chosen, model):
        selection = without_odd_doubles(selection, choose, slopes, is_odd)
        insert = inserted if is_odd[selection.generators].any() else inserted_before_singles
    answer = Grown(*selection)
    answer = replace(answer, weight=weight, least_gain=limits.pool_gain, is_estimated=is_estimated)
    if (space := problem.relaxation) and not len(answer.generators):
        added = for_idle_orbitals(adaptation, space, request.chosen, slopes)
        answer = replace(answer, generators=added)
    if not len(answer.generators) and _has_no_way_on(request, adaptation, energy, slopes, weight):
        shifted = model.curvatures(problem.hamiltonian, energy - _SHIFT * weight, slopes)
        return _beside_start(request, answer, likely_exits(curvatures, shifted, limits), limits)
    if not len(added := answer.generators):
        return answer
    if request.layers is not None and limits.batch == 1:
        # This batch asks for the shortest circuit, so a gate stands where its slope was measured.
        answer = replace(answer, layers=(np.arange(chosen + 1),))
    elif request.layers is not None:
        promised = math.fsum(slopes[added] * slopes[added] / curvatures[added]) / 2
        is_stuck = request.last_gain < _LEAST_GAIN_SHARE * min(promised, answer.pool_gain)
        generators = np.concatenate([request.chosen, added])
        layers = (appended if is_stuck else insert)(request.layers, generators, model)
        has_inserted = bool(np.concatenate(layers)[chosen:].min() < chosen)
        answer = replace(answer, layers=layers, has_inserted=has_inserted)
    positions = len(request.params) + np.arange(len(added))
    new = NewParameters(
        positions, slopes[added], curvatures[added], answer.has_inserted or is_estimated
    )
    return replace(
        answer,
        is_last=chosen + len(added) == adaptation.limits.max_angles,
        optimizer=grown(request.optimizer, request.state, new),
    )


def _has_no_way_on(
    request: Grow, adaptation: Adaptation, energy: float, slopes: Floats, weight: float
) -> bool:
    """Tell whether neither circuit nor pool has a slope at a start that may not be the lowest."""
    is_low = adaptation.ceiling is not None and energy <= adaptation.ceiling
    if is_low or len(request.chosen) or not request.state.start:
        return False
    return is_stationary(OptimizerSettings("lbfgs"), request.params, slopes, weight, 1.0, alone)


def _beside_start(request: Grow, answer: Grown, added: Ints, limits: AdaptLimits) -> Grown:
    """Make the first round of these generators, whose angles begin beside 0."""
    point = np.append(request.state.point, nudge(len(added), len(request.params), 1.0, alone))
    return replace(
        answer,
        generators=added,
        layers=None if request.layers is None else (np.arange(len(added)),),
        is_last=len(added) == limits.max_angles,
        optimizer=begun_at(request.optimizer, point),
    )


@cache
def _test_answer() -> float:
    """Choose from a small pool for a made-up state, and add up all that the choice gives.

    No other rank chooses, and no later one repeats it.
    """
    singles = [(p + spin, q + spin) for spin in (0, 4) for p in (0, 1) for q in (2, 3)]
    doubles = [(p, r, q, s) for p, q in singles[:4] for r, s in singles[4:]]
    gates = [
        Gate(f"fermionic_{'double' if qubits[2:] else 'single'}", qubits, (parameter(number),))
        for number, qubits in enumerate([*singles, *doubles])
    ]
    pool = Circuit(8, [f"g{number}" for number in range(len(gates))], gates)
    states = (strings(4, 2)[:, None] << 4 | strings(4, 2)).ravel()
    amplitudes = np.append(0.9, made_up(len(states) - 1) / 5).astype(complex)
    model = PoolModel(Adaptation(pool, limits := AdaptLimits()), States(states, amplitudes))
    z = np.unique(1 << np.arange(8)[:, None] | 1 << np.arange(8))
    hamiltonian = PauliSum(0.0, 0 * z, z, made_up(len(z)))
    screened = Screened(-4.0, SpinDensities(made_up(2, 4, 4), made_up(3, 4, 4, 4, 4)))
    slopes = model.slopes(screened.slopes(gates, Shape(8, True, 0, Sector(0xF0, 0x0F, ((2, 2),)))))
    curvatures = model.curvatures(hamiltonian, screened.energy, slopes)
    chosen, norm, gain = select(model, slopes, curvatures, limits, 0)
    parts = slopes, curvatures, chosen, np.array([norm, gain]), *inserted((), chosen, model)
    return weighted_sum(np.concatenate(parts, axis=None), 1.0, 0, alone)
