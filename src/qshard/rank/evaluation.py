"""Computes and checks the energy and gradient of a prepared state."""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import TypeAlias

import numpy as np

from qshard.arithmetic.grid_steps import NO_GRID, GridSteps
from qshard.arithmetic.terms import Terms
from qshard.arrays import Floats, Ints
from qshard.compiler.halving import NO_VARIANCE
from qshard.errors import CorruptionError, InputError
from qshard.faults import fault_context, memory_fault_point
from qshard.kernels.state.sums import add_residual_squares
from qshard.numerics.exact import (
    are_in_range,
    carry,
    to_float,
    to_floats,
    zero_sums,
)
from qshard.optimizers.scale import energy_factor
from qshard.placement.moves import PassRange
from qshard.rank.arrival import arrive
from qshard.rank.health import Discrepancy, expect
from qshard.rank.last_singles import (
    add_singles_derivatives,
    add_tour_derivatives,
    turned_leaving_terms,
)
from qshard.rank.measuring import measuring
from qshard.rank.outside_parities import square_of_other_parities
from qshard.rank.outside_sector import Images, square_outside
from qshard.rank.rounding import centre_lam
from qshard.rank.state import Digest, LocalState
from qshard.state.ownership import even_bounds

_SMALL_WEIGHT = 1e-3

Relax: TypeAlias = Callable[[float], float | None]
"""Suits the orbitals to psi, given its norm. With exact density matrices it returns <H>."""


@dataclass
class CheckedEvaluation:
    """The results of one evaluation that has passed the checks for damage."""

    energy: float
    variance: float | None = None
    gradient: Floats | None = None
    """For this rank's block of parameters."""
    discrepancies: tuple[Discrepancy, ...] = ()
    steps: GridSteps = NO_GRID
    """Those of its grids, with the bound on what they have changed."""


def total(state: LocalState, rows: Ints) -> Ints:
    """Add exact sums over all ranks."""
    carry(rows)
    return state.mesh.all_reduce(rows)


def evaluate_energy(
    state: LocalState, prepared: Digest, relax: Relax | None = None
) -> CheckedEvaluation:
    """Measure the energy from psi alone, which the forward sweep left with the digest `prepared`.

    With no adjoint sweep to reveal damage, psi is compared before and after.
    """
    digest = _change_basis(state, prepared)
    if relax:
        relax(prepared.norm)
    else:
        state.skip("singles")
    with measuring(state, digest, ["hamiltonian"]):
        plan = state.program.plan
        part = plan.before_adjoint if plan.doubles_own_terms else slice(None)
        state.run("hamiltonian", part=part, known=digest)
    expectation = to_float(total(state, state.work.energy_sum))
    energy = state.program.mean_of("hamiltonian", expectation, prepared.norm)
    return state.keep("results", CheckedEvaluation(energy, steps=state.work.steps))


def _change_basis(state: LocalState, prepared: Digest) -> Digest:
    """Change the basis without rounding: a full vector is permuted, and a sector changes signs."""
    plan = state.program.plan
    changes = bool(plan.phases["basis"].passes)
    values = state.digest(by_place=False) if changes and not plan.shape.sector else None
    state.run("basis", "hamiltonian")
    digest = state.digest_after_gates() if changes else prepared
    if digest.exact_norm != prepared.exact_norm or (
        values and state.whole_digest(values) != state.whole_digest(state.digest(by_place=False))
    ):
        raise CorruptionError("the state is damaged: its values changed with its basis")
    return digest


def evaluate_gradient(
    state: LocalState,
    prepared: Digest,
    params: Floats | None,
    variance: bool,
    relax: Relax | None = None,
) -> CheckedEvaluation:
    """The energy and gradient by the adjoint method, which needs a second vector, lam = H psi.

    The forward sweep left psi with the digest `prepared`. Without `params` no gradient is formed,
    so the angles need have no derivatives.
    """
    plan, work, norm = state.program.plan, state.work, prepared.norm
    assert work.lam is not None
    assert not (variance and plan.shape.is_even), "an even tour leaves out half of H psi"
    if variance and plan.last_singles and plan.phases["hamiltonian"].leaving:
        raise InputError(NO_VARIANCE)
    factor = _variance_factor(state) if variance else 1.0
    outside, of_images = zero_sums(), tuple[Discrepancy, ...]()
    if variance:
        outside, of_images = unstored_square(state, plan.phases["hamiltonian"].leaving, factor)
    state.run("basis", "hamiltonian")
    if variance and state.integrals:
        leaving, checksum = turned_leaving_terms(state)
        outside, of_images = unstored_square(state, leaving, factor)
        checksum.check()
    by_densities = None
    if plan.shape.is_half and params is not None:
        by_densities = add_singles_derivatives(state, norm)
    elif relax:
        by_densities = relax(norm)
    else:
        state.skip("singles")
    needs_h_psi = variance and plan.doubles_own_terms
    known = None if plan.phases["basis"].passes else prepared
    state.run("hamiltonian", part=slice(None) if needs_h_psi else plan.before_adjoint, known=known)
    if plan.shape.is_even:
        by_densities = add_tour_derivatives(state)
    spread, rest = None, slice(None)
    if variance and not plan.has_late_terms:
        spread = _variance(state, norm, outside, factor)
    lam_before = state.moments(work.lam)
    if variance and plan.has_late_terms:
        rest = _run_through_late_terms(state)
        spread = _variance(state, norm, outside, factor)
    mean = 0.0
    if work.steps.psi or work.steps.lam:
        assert not variance, "a variance is measured with no grid"
        rest = _run_through_late_terms(state) if plan.has_late_terms else rest
        mean, square = _residual(state, norm, zero_sums(), _variance_factor(state))
        centre_lam(state, mean, math.sqrt(square))
    found = gradient_from_lam(state, norm, params, lam_before, rest, by_densities, mean)
    found = replace(found, variance=spread, discrepancies=found.discrepancies + of_images)
    return state.keep("energy and derivatives", found)


def gradient_from_lam(
    state: LocalState,
    norm: float,
    params: Floats | None,
    lam_before: Ints,
    rest: slice = slice(None),
    by_densities: float | None = None,
    shift: float = 0.0,
    *,
    arrival: Callable[[LocalState, Ints], Ints] = arrive,
) -> CheckedEvaluation:
    """Run the `rest` of the adjoint sweep, and return the derivatives of 2 Re <lam|psi> by psi.

    lam may be any vector. It had the moments `lam_before`, and whoever filled it has put its
    overlap with psi into `energy_sum`, and the sum of its entries into `lam_sum`.
    The adjoint sweep undoes the circuit on both vectors. So psi must end as the initial state, and
    lam must keep its length and its overlap with psi. Anything else means damaged memory.
    What drop passes have zeroed on the way counts as if it were still there, and what late
    terms have added as if it had been there from the start. What grids have added does not count.
    If `shift` times psi has been taken out of lam since, the checks put it back.
    """
    plan, work, checks = state.program.plan, state.work, state.program.checks
    assert work.lam is not None
    state.run("backward", part=rest)

    overlap, *of_factors = arrival(state, lam_before[1])
    squares_after = work.dropped_squares + [state.moments(each)[1] for each in (work.psi, work.lam)]
    squares_after += of_factors
    squares_after[1] -= work.rounded_squares[1]
    squares = lam_before[1], lam_before[1] + work.late_square, *squares_after
    rows = np.stack([work.energy_sum, work.lam_sum, overlap, lam_before[0], *squares])
    expectation, added, returned, held, early_square, square, psi_error, square_after = map(
        to_float, total(state, rows)
    )
    square_after += shift * (2 * returned + shift * norm)
    returned += shift * norm
    length = math.sqrt(abs(square))  # If late terms cancel the rest, it is noise of either sign.
    expect(plan, "its distance from the initial state after the adjoint", math.sqrt(psi_error), 0.0)
    discrepancies = (
        *checks.square("the adjoint", square_after, square, early_square),
        *checks.overlap(returned, expectation, length, work.steps.error),
        *checks.sum(held, added, length),
        *(() if by_densities is None else checks.densities(by_densities, expectation, length)),
    )

    found = CheckedEvaluation(
        energy=state.program.mean_of("hamiltonian", expectation, norm),
        gradient=None if params is None else _own_gradient(state, params) * (2 / norm),
        discrepancies=discrepancies,
        steps=work.steps,
    )
    return state.keep("energy and derivatives", found)


def _run_through_late_terms(state: LocalState) -> slice:
    """Run the adjoint sweep until lam is as long as H psi, and return the actions that are left."""
    (stop,) = state.program.plan.phases["backward"].stops
    actions = state.program.placement.phases["backward"].actions
    done = 1 + [isinstance(run, PassRange) and run.stop == stop for run in actions].index(True)
    state.run("backward", part=slice(done))
    return slice(done, None)


def _variance(state: LocalState, norm: float, outside: Ints, factor: float) -> float:
    return state.keep("results", max(_residual(state, norm, outside, factor)[1] / norm, 0.0))


def _residual(state: LocalState, norm: float, outside: Ints, factor: float) -> tuple[float, float]:
    """Measure H's mean, and the squared length of H psi less that times psi. Nothing cancels in it.

    `outside` is this rank's share of what lam lacks. Both are taken times the square of `factor`,
    since squares in a tiny unit would fall below the exact sums.
    """
    work, totals = state.work, zero_sums(state.team.size)
    assert work.lam is not None
    mean = to_float(total(state, work.energy_sum.copy())) / norm
    state.scan(add_residual_squares, work.lam, work.psi, mean, factor, totals)
    square = to_float(total(state, outside + totals.sum(axis=0))) / factor**2
    return state.keep("results", (mean, square))


def unstored_square(
    state: LocalState, leaving: Terms | None, factor: float
) -> tuple[Ints, tuple[Discrepancy, ...]]:
    """Return this rank's share of the square of H psi outside the storage, and how it checked."""
    if not leaving:
        return zero_sums(), ()
    measure = square_of_other_parities if state.program.plan.shape.tapering else square_outside
    outside = measure(state, leaving, images := Images(), factor)
    added, held, square = map(to_float, total(state, images.sums))
    checks = state.program.checks
    return outside, checks.sum_outside(leaving, held, added, math.sqrt(square), factor)


def _variance_factor(state: LocalState) -> float:
    """A power of two that takes a small Hamiltonian to an ordinary size."""
    leaving = state.program.plan.phases["hamiltonian"].leaving
    outside = math.fsum(np.abs(leaving.coefficients).tolist()) if leaving else 0.0
    weight = state.program.checks.weight + outside
    return state.keep("units", energy_factor(weight)) if weight < _SMALL_WEIGHT else 1.0


def own_slopes(state: LocalState, params: Floats) -> Floats:
    """Add up the sizes of the angles' derivatives, for each parameter of this rank's block."""
    tape, mesh = state.program.tape, state.mesh
    first, stop = even_bounds(len(params), mesh.ranks)[mesh.rank : mesh.rank + 2]
    sizes = np.bincount(tape.parameter_of_entry, np.abs(tape.derivatives(params)), len(params))
    slopes = sizes.astype(float)
    slopes[: state.program.starts.shape[-1]] = np.inf  # These choose a start, and never move.
    return state.keep("angles' slopes", slopes[first:stop])


def chain_rule_terms(
    state: LocalState, params: Floats, own: slice, reduce: Callable[[Ints], Ints]
) -> Floats:
    """Multiply the tape's `own` entries by their angles' sums, which `reduce` adds over ranks."""
    state.program.combinations.pass_back(state.work.angle_sums)
    rows = state.work.angle_sums[state.program.tape.angle_of_entry]
    carry(rows)
    terms = to_floats(reduce(rows)) * state.program.tape.derivatives(params)[own]
    memory_fault_point("defect.derivative", terms)
    return terms


def _own_gradient(state: LocalState, params: Floats) -> Floats:
    """Send each angle's sum to the owners of the parameters in it, who apply the chain rule."""
    fault_context(phase="reduction")
    tape, mesh = state.program.tape, state.mesh
    owners = even_bounds(len(params), mesh.ranks)
    bounds = np.searchsorted(tape.parameter_of_entry, owners).tolist()
    if not are_in_range(state.work.angle_sums):
        raise CorruptionError("the state is damaged: a derivative is not finite")
    own = slice(bounds[mesh.rank], bounds[mesh.rank + 1])
    terms = chain_rule_terms(state, params, own, lambda rows: mesh.reduce_scatter(rows, bounds))
    if not np.isfinite(terms).all():
        raise CorruptionError("the state is damaged: a derivative is not finite")
    first, stop = owners[mesh.rank : mesh.rank + 2]
    return np.bincount(tape.parameter_of_entry[own] - first, terms, stop - first).astype(float)
