"""What `solve` found for several states: their energies and transitions, and a verdict on each."""

from collections.abc import Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from qshard.api.analysis import Analysis
from qshard.api.connection import Connection, Resources, log, options_of
from qshard.api.exact_yardstick import ExactYardstick
from qshard.api.notes import ChemistryNotes
from qshard.api.orbitals import orbitals_of, with_orbitals
from qshard.api.solution import TOLERATED_SPIN_EXCESS, Solution, analysis_of
from qshard.api.subspace import Subspace, subspace_of
from qshard.arrays import Floats
from qshard.chemistry import Molecule, OrbitalBasis, SpinLattice
from qshard.chemistry.states.guesses import lowest_guesses
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.events import RunStatus
from qshard.units import CHEMICAL_ACCURACY, several_of


def solution_of_several(
    connection: Connection,
    run: RunRef,
    asked: Molecule | SpinLattice,
    basis: OrbitalBasis | None,
    exact: bool | None,
    resources: Resources,
) -> Solution:
    """Diagonalise among the states of a run that has ended, and analyse and judge each."""
    client = connection.client
    (problem, params), entry = client.result(run), client.look_up(run)[1]
    assert entry and isinstance(asked, Molecule)
    problem = with_orbitals(problem, basis)  # The run's may be of the molecule in another position.
    subspace = subspace_of(connection, options_of(resources), entry, problem, params)
    analyses = [analysis_of(run, resources, state) for state in range(len(problem.starts))]
    basis = orbitals_of(problem)
    dipole = subspace.means[-3:, 0] if basis and basis.dipole else None
    analyses[0] = replace(analyses[0], dipole_au=dipole, orbital_basis=basis)
    on_ranks = ExactYardstick(connection, options_of(resources), run, exact)
    found = on_ranks.energies(asked, len(analyses), is_last_resort=True)
    exact_energies = np.array(found) if found else None
    notes, status = ChemistryNotes.of(problem), client.status(run)
    return replace(_judged(notes, status, subspace, analyses, asked, exact_energies), run=run.name)


def as_one_of_several(solution: Solution) -> Solution:
    """Give a single state's solution the lists that several have."""

    def listed(value: float | None) -> Floats | None:
        return None if value is None else np.array([value])

    sector, no_transitions = solution.analysis.sector, np.zeros(0)
    return replace(
        solution,
        energies=listed(solution.energy),
        exact_energies=listed(solution.exact_energy),
        variances=listed(solution.variance),
        spins_squared=listed(sector.spin_squared if sector else None),
        transition_dipoles_au=no_transitions,
        oscillator_strengths=no_transitions,
    )


def _judged(
    notes: ChemistryNotes,
    status: RunStatus,
    subspace: Subspace,
    analyses: Sequence[Analysis],
    asked: Molecule,
    exact: Floats | None,
) -> Solution:
    """Judge the states by the `exact` energies of the target's lowest, or else by a selected CI."""
    assert notes.state
    (energies, *others), lowest = subspace.means, analyses[0]
    spins = others[0] if notes.restricted else None
    variances = [analysis.variance for analysis in analyses]
    known_variances = None if None in variances else np.array(variances)
    if any(analysis.sector and analysis.sector.has_left for analysis in analyses):
        doubt: str | None = "a state has other numbers of electrons"
    else:
        tolerance = CHEMICAL_ACCURACY * asked.energy_unit
        doubt = next(doubts_about(asked, energies, spins, known_variances, exact, tolerance), None)
    if doubt and status.converged:
        log.warning(
            "warning: the run has not converged to the lowest %s: %s.",
            *(several_of(notes.state.name, len(energies)), doubt),
        )
    elif spins is not None and (impure := next(_spin_doubts(asked, spins), None)):
        log.warning("warning: spin contamination: %s.", impure)
    lengths = strengths = None
    if lowest.dipole_au is not None:
        moments = subspace.matrices[-3:, 0, 1:]
        squares = (moments.real * moments.real + moments.imag * moments.imag).sum(axis=0)
        lengths, strengths = np.sqrt(squares), 2 / 3 * (energies[1:] - energies[0]) * squares
    return Solution(
        float(energies[0]),
        notes.reference_energy,
        None if exact is None else float(exact[0]),
        status,
        lowest,
        error=None if exact is None else float(energies[0] - exact[0]),
        variance=lowest.variance,
        spin_contamination=None if spins is None else float(spins.max()) - _pure_spin(asked),
        state=notes.state.name,
        converged=status.converged and not doubt,
        doubt=doubt,
        dipole_au=lowest.dipole_au,
        energies=energies,
        exact_energies=exact,
        variances=known_variances,
        spins_squared=spins,
        transition_dipoles_au=lengths,
        oscillator_strengths=strengths,
    )


def doubts_about(
    asked: Molecule,
    energies: Floats,
    spins: Floats | None,
    variances: Floats | None,
    exact: Floats | None,
    tolerance: float,
) -> Iterator[str]:
    """Yield the reasons why these may not be the target's lowest states, within `tolerance`."""
    if spins is not None:
        yield from _spin_doubts(asked, spins)
    if exact is not None:
        if abs(error := (errors := energies - exact)[worst := abs(errors).argmax()]) > tolerance:
            side = "above" if error > 0 else "below"
            yield f"state {worst} is {1000 * abs(error):.3g} mHa {side} the exact one"
        return
    count, unit = len(energies), asked.energy_unit
    guesses = lowest_guesses(asked, count, "blocked")
    ceilings = sorted(guess.energy for guess in guesses)
    for number, (energy, ceiling) in enumerate(zip(energies, ceilings, strict=False)):
        if energy - ceiling > tolerance:
            yield f"state {number} is at least {1000 * (energy - ceiling):.3g} mHa too high"
    if variances is None:
        yield "the variances are not known"
    elif variances[worst := variances.argmax()] > tolerance * unit:
        yield (
            f"the variance of state {worst}, {variances[worst]:.2g}, is too large to show its "
            "accuracy; --exact decides"
        )
    if any(guess.energy - guess.doubt < energies[-1] - tolerance for guess in guesses[count:]):
        yield (
            "another state lies too close for the selected CI to show that none was skipped; "
            "--exact decides"
        )


def _spin_doubts(asked: Molecule, spins: Floats) -> Iterator[str]:
    if spins[worst := spins.argmax()] - _pure_spin(asked) > TOLERATED_SPIN_EXCESS:
        yield (
            f"S^2 of state {worst} is {spins[worst]:.4g}, not {_pure_spin(asked):g}; a larger "
            "--spin-penalty holds it"
        )


def _pure_spin(molecule: Molecule) -> float:
    """Return the least S^2 that the molecule's Sz allows."""
    spin = abs(molecule.electrons[0] - molecule.electrons[1]) / 2
    return spin * (spin + 1)
