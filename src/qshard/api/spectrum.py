"""What `solve` found for several states: their energies and transitions."""

import numpy as np
from msgspec.structs import replace

from qshard.api.connection import Connection, Resources, options_of
from qshard.api.exact_yardstick import ExactYardstick
from qshard.api.notes import ChemistryNotes
from qshard.api.orbitals import orbitals_of, with_orbitals
from qshard.api.solution import Solution, analyses_of, solution_from
from qshard.api.subspace import subspace_of
from qshard.api.wanted import Question
from qshard.arrays import Floats
from qshard.chemistry import OrbitalBasis
from qshard.cluster.client.client import RunSnapshot


def solution_of_several(
    connection: Connection,
    run: RunSnapshot,
    question: Question,
    basis: OrbitalBasis | None,
    exact: bool | None,
    resources: Resources,
) -> Solution:
    """Diagonalise among the states of a run that has ended, and analyse and judge each."""
    client = connection.client
    problem, params = client.result(run)
    problem = with_orbitals(problem, basis)  # An older run may have stored none.
    notes, options = ChemistryNotes.of(problem), options_of(resources)
    subspace = subspace_of(connection, options, client.shape(run), problem, params)
    (energies, *others), basis = subspace.means, orbitals_of(problem)
    analyses = analyses_of(run, question, notes, resources)
    dipole = lengths = strengths = None
    if basis and basis.dipole:
        dipole, moments = subspace.means[-3:, 0], subspace.matrices[-3:, 0, 1:]
        squares = (moments.real * moments.real + moments.imag * moments.imag).sum(axis=0)
        lengths, strengths = np.sqrt(squares), 2 / 3 * (energies[1:] - energies[0]) * squares
    lowest = replace(analyses[0], energy=float(energies[0]), dipole_au=dipole, orbital_basis=basis)
    found = ExactYardstick(connection, options, exact).energies(run, question, is_last_resort=True)
    variances = [analysis.variance for analysis in analyses]
    return replace(
        solution_from(question, notes, client.status(run), [lowest, *analyses[1:]], found),
        energies=energies,
        exact_energies=np.array(found) if found else None,
        variances=None if None in variances else np.array(variances),
        spins_squared=others[0] if notes.restricted else None,
        transition_dipoles_au=lengths,
        oscillator_strengths=strengths,
        run=run.name,
    )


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
