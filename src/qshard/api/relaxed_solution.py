"""Judges a run with optimised orbitals in the orbitals that it has reached."""

from msgspec.structs import replace

from qshard.api.casscf import STATIONARY_ORBITALS, gradient_of_run
from qshard.api.connection import Resources, log
from qshard.api.orbitals import ORBITAL_SADDLE, orbitals_of
from qshard.api.solution import Solution
from qshard.api.wanted import Question
from qshard.arrays import Floats
from qshard.chemistry import Molecule, OrbitalBasis
from qshard.chemistry.molecule import SYMMETRY_TOLERANCE
from qshard.chemistry.symmetry import asymmetry
from qshard.cluster.client.client import RunSnapshot
from qshard.errors import InputError, RefusedError
from qshard.model.problem import Problem


def in_final_orbitals(question: Question, problem: Problem) -> Question:
    """Ask the same question in the orbitals that a run's result has reached.

    Orbitals that have left the point group no longer have its labels.
    """
    asked = question.system
    if not (problem.orbitals and isinstance(asked, Molecule)):
        return question
    terms, group = problem.orbitals.integrals, asked.point_group
    molecule = replace(
        Molecule.from_integrals(terms.constant, terms.one_body, terms.coulomb(), asked.electrons),
        occupied=asked.occupied,
        point_group=group,
        target=asked.target,
        orbital_basis=orbitals_of(problem),
    )
    if group and asked.target.irrep is None and asymmetry(molecule, group) > SYMMETRY_TOLERANCE:
        molecule = replace(molecule, point_group=None)
    return question._replace(system=molecule)


def saddle_doubt(problem: Problem) -> str | None:
    """Say so if a run's orbitals were found to relax to a saddle."""
    if ORBITAL_SADDLE not in problem.notes:
        return None
    return (
        "the point group holds its orbitals at a saddle, and ones of less symmetry have a lower "
        "energy. Choose another active space, or give --irrep to ask for the symmetric state"
    )


def judged_in_orbitals(
    solution: Solution, run: RunSnapshot, saddle: str | None, resources: Resources
) -> Solution:
    """Doubt a solution whose orbitals are at no minimum. Give a stationary one its gradient."""
    orbitals = run.entry.manifest and run.entry.manifest.orbitals
    if orbitals and solution.status.converged and orbitals.gradient_norm >= STATIONARY_ORBITALS:
        doubt = f"the gradient by its orbitals is still {orbitals.gradient_norm:.1e}"
        log.warning("warning: the run has not converged: %s.", doubt)
        return replace(solution, converged=False, doubt=solution.doubt or doubt)
    if saddle and solution.status.converged:
        log.warning("warning: the run has not converged to a minimum: %s.", saddle)
        solution = replace(solution, converged=False, doubt=solution.doubt or saddle)
    gradient = any_nuclear_gradient(run, solution.orbital_basis, resources)
    return replace(solution, nuclear_gradient=gradient)


def any_nuclear_gradient(
    run: RunSnapshot, basis: OrbitalBasis | None, resources: Resources
) -> Floats | None:
    """Compute a run's nuclear gradient, if its orbitals have atoms. Say why if that fails."""
    if not (basis and basis.mole):
        return None
    try:
        return gradient_of_run(run, None, resources, True)
    except (InputError, RefusedError) as error:
        log.warning("warning: the nuclear gradient is left out: %s.", error)
        return None
