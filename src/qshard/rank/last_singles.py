"""The derivatives of the last singles, which the sweeps leave out."""

from collections.abc import Callable
from functools import cache, partial

import numpy as np

from qshard.arithmetic.integrals import LastSingles, SpinIntegrals
from qshard.arithmetic.terms import Terms, terms_of
from qshard.arrays import Floats, Ints
from qshard.bases.chains import spanning_chains
from qshard.chemistry.mapping import integrals_as_paulis
from qshard.compiler.sector.leaving import leaving_terms
from qshard.numerics.checksums import Checksum, made_twice
from qshard.numerics.exact import accumulate_all, carry, to_floats, zero_sums
from qshard.numerics.known_answers import made_up, require_answer
from qshard.optimizers.method import alone, weighted_sum
from qshard.rank.orbital_rotation import SinglesRotation, energy_from, orbital_gradients
from qshard.rank.sector_density import measure_densities
from qshard.rank.state import LocalState
from qshard.rank.tour_densities import TourTables
from qshard.state.ownership import even_bounds

_TEST_ANSWER = -1.8621642995878813


def add_singles_derivatives(state: LocalState, norm: float) -> float:
    """Measure the density matrices, and add the last singles' derivatives to the angles' sums.

    Return the Hamiltonian's expectation by those matrices, which H psi must confirm.
    """
    integrals = state.integrals
    assert integrals and state.ownership.sector
    electrons = sum(state.ownership.sector.counts[0])
    two = measure_densities(state, "singles").two
    measured = Checksum("density matrices", [two])
    _add_derivatives(state, lambda: orbital_gradients(integrals, traced(two, electrons), two))
    expectation = energy_from(integrals, traced(two, electrons), two, norm)
    measured.check()
    return expectation


def add_tour_derivatives(state: LocalState) -> float:
    """Do the same after an even tour, from what that has measured."""
    integrals, mesh, sums = state.integrals, state.mesh, state.work.density_sums
    assert integrals
    carry(sums)
    own = mesh.reduce_scatter(sums, even_bounds(len(sums), mesh.ranks))
    rounded, of_own = made_twice("density matrices", partial(to_floats, own))
    values = np.frombuffer(b"".join(mesh.all_gather(rounded.tobytes())))
    measured, tables = Checksum("density matrices", [values]), TourTables.of(state.program.plan)
    _add_derivatives(state, lambda: tables.slopes(values, integrals)[0])
    _, expectation = tables.slopes(values, integrals)
    for checksum in of_own, measured:
        checksum.check()
    return expectation


def _add_derivatives(state: LocalState, find_gradients: Callable[[], Floats]) -> None:
    """Turn the `orbital_gradients` into the singles' derivatives, and add those, on rank 0."""
    last, work = state.program.plan.last_singles, state.work
    assert last

    def find_sums() -> Ints:
        derivatives = SinglesRotation(last, work.angles).derivatives(find_gradients())
        sums = zero_sums(len(work.angle_sums))
        for single, derivative in zip(last.singles, derivatives, strict=True):
            accumulate_all(sums[single.angle], np.array([derivative / 2]))  # As the adjoint does.
        return sums

    if state.mesh.rank == 0:
        require_answer("the last singles' derivatives", _test_answer(), _TEST_ANSWER)
        sums, _ = made_twice("last singles' derivatives", find_sums)
        work.angle_sums += sums


@cache
def _test_answer() -> float:
    """Add up the derivatives of a made-up problem. No other rank finds the real ones."""
    two_body, two = made_up(2, 3, 4, 4, 4, 4)
    integrals = SpinIntegrals(np.zeros(1), made_up(2, 4, 4), two_body)
    last = LastSingles(np.array([[0, 2, 0, 0], [1, 3, 1, 1], [0, 3, 2, 2]]), integrals)
    tables = TourTables(list(spanning_chains(4, (15,), parity=3)), (3, 3), 4, (2, 2))
    gradients = orbital_gradients(integrals, traced(two, 4), two)
    gradients += tables.slopes(made_up(tables.sum_count), integrals)[0]
    return weighted_sum(SinglesRotation(last, made_up(3)).derivatives(gradients), 1.0, 0, alone)


def traced(two: Floats, electrons: int) -> Floats:
    """Return each spin's one-particle matrix, from the two-particle ones."""
    up, mixed, down = two
    with_any_other = np.stack([up + mixed, down + mixed.transpose(2, 3, 0, 1)])
    return np.asarray(with_any_other.diagonal(0, 3, 4).cumsum(axis=-1)[..., -1] / (electrons - 1))


def turned_leaving_terms(state: LocalState) -> tuple[Terms, Checksum]:
    """Return the terms of this step's integrals that leave the stored half, for the variance."""
    shape, integrals = state.program.plan.shape, state.integrals
    sector = shape.sector
    assert sector and integrals

    def find_columns() -> tuple[Ints, Ints, Floats]:
        operator = integrals_as_paulis(integrals.one_body, integrals.two_body, sector.spin_axes)
        terms = terms_of(operator, shape)
        return terms.x, terms.z, terms.coefficients

    columns, checksum = made_twice("Hamiltonian's terms", find_columns)
    leaving = leaving_terms(Terms(*columns), sector)
    own_checksum = Checksum("Hamiltonian's terms", (leaving.x, leaving.z, leaving.coefficients))
    checksum.check()
    return leaving, own_checksum
