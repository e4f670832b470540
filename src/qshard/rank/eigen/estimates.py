"""Measures what a search only estimates: an unfinished state's spin, or a saved one's residual."""

import math

from msgspec.structs import replace

from qshard import codec
from qshard.arrays import Floats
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
from qshard.rank.eigen.starts import make_start
from qshard.rank.relaxation import stay_in_orbitals
from qshard.rank.requests import Outcome
from qshard.rank.state import LocalState

_MOST_IMPURITY = 0.5


def with_variance(state: LocalState, outcome: Outcome, digest: int) -> Outcome:
    """Add the mean E of H in psi, which has this digest, and the square of (H - E) psi."""
    state.keep("results", outcome)
    rest(state)
    energy, residual = Operators(state, {PSI: digest}, 0.0).mean_and_spread("hamiltonian")
    return replace(outcome, energy=energy, variance=residual**2)


def check_estimates(state: LocalState, request: Application) -> Outcome:
    """Find the upper bounds on the sought state that an unfinished search has reached.

    The outcome's data lists them, lowest first. The ranks' vectors are lost.
    """
    rest(state)
    progress, bounds = request.progress, list[Eigenvalue | None]()
    state.custody.watch((request, bounds))
    if progress.round:
        stay_in_orbitals(state, progress.round.orbitals)
    if (attempt := progress.attempt) and attempt.applications and progress.estimate:
        operators = Operators(state, {**progress.digests}, attempt.penalty_weight)
        _make_state(operators, attempt, progress.roots, request.params)
        bounds.append(_upper_bound(operators, progress.estimate))
    if progress.warm_estimate and not progress.roots:
        bounds.append(_warm_bound(state, request))
    return Outcome(data=codec.encode(sorted(filter(None, bounds), key=lambda bound: bound.energy)))


def _warm_bound(state: LocalState, request: Application) -> Eigenvalue | None:
    """Refine the warm start again, since its vectors were forgotten."""
    search, reached, params = (
        state.program.plan.search,
        request.progress.warm_estimate,
        request.params,
    )
    assert search and reached
    operators = Operators(state, {}, search.penalty_weight)
    davidson = Davidson(operators, search, [])
    make_start(operators, search, Start(), params)
    is_lanczos = len(state.vectors) == LANCZOS_VECTORS
    method = Recurrence([Tridiagonal()]) if is_lanczos else davidson.begin()
    for _ in range(request.progress.applications):
        if isinstance(method, Recurrence):
            estimate = lanczos.advance(operators, method)
        else:
            estimate = davidson.advance(method)
        if estimate == reached:
            _make_state(operators, Attempt(Start(), method), [], params)
            return _upper_bound(operators, reached)
    return None


def _make_state(
    operators: Operators, attempt: Attempt, roots: list[Eigenvalue], params: Floats
) -> None:
    """Make psi the state whose energy an attempt has estimated last."""
    search = operators.state.program.plan.search
    assert search
    if isinstance(attempt.method, DavidsonBasis):
        Davidson(operators, search, roots).gather(attempt.method)
        return
    cycles = [cycle for cycle in attempt.method.cycles if len(cycle.alphas) > 1]
    again = Recurrence([*cycles, Tridiagonal()])
    make_start(operators, search, attempt.start, params)
    while again.cycle < len(cycles):
        lanczos.advance(operators, again)


def _upper_bound(operators: Operators, estimate: Eigenvalue) -> Eigenvalue | None:
    """Bound the energy of the wanted part of psi, unless psi is mostly another state.

    The penalty's mean p bounds the other part's weight. Since H does not join the two parts, the
    wanted one lies at most sqrt(p / (1 - p)) times the residual above their mean.
    """
    if (impurity := max(operators.mean("penalty") or 0.0, 0.0)) >= _MOST_IMPURITY:
        return None
    excess = estimate.residual * math.sqrt(impurity / (1 - impurity))
    return Eigenvalue(estimate.energy + excess, estimate.residual)
