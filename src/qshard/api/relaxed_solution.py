"""Judges a run with optimised orbitals in the orbitals that it has reached."""

from msgspec.structs import replace

from qshard.api.casscf import STATIONARY_ORBITALS, nuclear_gradient
from qshard.api.connection import Resources, log
from qshard.api.notes import ChemistryNotes
from qshard.api.solution import Solution
from qshard.chemistry import Molecule, SpinLattice
from qshard.chemistry.molecule import SYMMETRY_TOLERANCE
from qshard.chemistry.states.evidence import Expectation
from qshard.chemistry.states.survey import lowest_levels, state_name
from qshard.chemistry.symmetry import asymmetry
from qshard.cluster.client.client import RunSnapshot
from qshard.cluster.protocol.calls import RunRef
from qshard.errors import InputError, RefusedError
from qshard.model.relaxation import RelaxedOrbitals


def in_final_orbitals(
    run: RunRef, asked: Molecule | SpinLattice, notes: ChemistryNotes
) -> tuple[Molecule | SpinLattice, ChemistryNotes]:
    """Return the molecule in the run's orbitals, and what a selected CI expects of it there.

    The orbitals of a linear molecule keep only its Abelian subgroup, so that names the state.
    Orbitals that have left the point group no longer have its labels.
    """
    if not ((orbitals := _orbitals_at(run)) and isinstance(asked, Molecule)):
        return asked, notes
    terms, group, irrep = orbitals.integrals, asked.point_group, asked.target.irrep
    molecule = replace(
        Molecule.from_integrals(terms.constant, terms.one_body, terms.coulomb(), asked.electrons),
        occupied=asked.occupied,
        point_group=group and replace(group.abelian, linear=None),
        target=replace(asked.target, irrep=irrep and irrep % 10),
    )
    if group and irrep is None and asymmetry(molecule, group) > SYMMETRY_TOLERANCE:
        molecule = replace(molecule, point_group=None)
    if not (state := notes.state):
        return molecule, notes
    is_renamed = group and (group.is_linear or not molecule.point_group)
    name = state_name(molecule) if is_renamed else state.name
    expectation = Expectation.of(lowest_levels(molecule)[0])
    return molecule, replace(notes, state=replace(state, name=name, expectation=expectation))


def with_nuclear_gradient(solution: Solution, run: RunRef, resources: Resources) -> Solution:
    """Doubt a solution whose orbitals are not stationary. Give any other its gradient."""
    orbitals, basis = _orbitals_at(run), solution.orbital_basis
    if orbitals and solution.status.converged and orbitals.gradient_norm >= STATIONARY_ORBITALS:
        doubt = f"the gradient by its orbitals is still {orbitals.gradient_norm:.1e}"
        log.warning("warning: the run has not converged: %s.", doubt)
        return replace(solution, converged=False, doubt=solution.doubt or doubt)
    if not (basis and basis.mole):
        return solution
    try:
        return replace(solution, nuclear_gradient=nuclear_gradient(run, **resources))
    except (InputError, RefusedError) as error:
        log.warning("warning: the nuclear gradient is left out: %s.", error)
        return solution


def _orbitals_at(run: RunRef) -> RelaxedOrbitals | None:
    assert isinstance(run, RunSnapshot)
    entry = run.found.entry
    return entry.manifest.orbitals if entry and entry.manifest else None
