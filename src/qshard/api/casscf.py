"""What a run with optimised orbitals gives: its nuclear gradient, and PySCF's CASSCF object."""

from functools import partial
from math import comb
from typing import Any, Unpack

import numpy as np

from qshard.api.analysis import analyze
from qshard.api.ci_matrix import ci_matrix
from qshard.api.connection import Connection, Resources, RunLike, run_ref, started
from qshard.api.measured_states import measured_state
from qshard.api.notes import ChemistryNotes
from qshard.api.orbitals import ALL_ORBITALS, ORBITAL_ORDER, OWN_TERMS, noted_orbitals, orbitals_of
from qshard.arrays import Floats
from qshard.chemistry.pyscf_gradient import (
    GIVE_MEAN_FIELD,
    casscf_in,
    has_own_terms,
    nuclear_gradient_of,
    require_known_derivatives,
    require_same_field,
)
from qshard.cluster.client.client import RunSnapshot
from qshard.errors import InputError
from qshard.units import size

STATIONARY_ORBITALS = 2e-4
"""The largest norm of the gradient by the orbitals at which they count as optimised."""
_LARGEST_PENALTY = 1e-6
"""In hartree. Its slope, which the gradient would include, is then about 2e-6 a bohr."""


def nuclear_gradient(
    run: RunLike, *, mean_field: Any = None, **resources: Unpack[Resources]
) -> Floats:
    """Compute the energy's gradient by each atom's position, in hartree a bohr.

    The run must have optimised its orbitals and converged. Only its density matrices come to this
    process. If it began from a `mean_field` with density fitting, X2C or point charges, give that.
    For several states it is the gradient of their mean energy, as in PySCF.
    """
    return gradient_of_run(run, mean_field, resources, is_compared=False)


def gradient_of_run(
    run: RunLike, mean_field: Any, resources: Resources, is_compared: bool
) -> Floats:
    """Do the work of `nuclear_gradient`. A run `is_compared` with its source if `solve` asks."""
    with started(resources) as (connection, _):
        resources["cluster"] = connection
        snapshot = connection.client.snapshot(run_ref(run))
        cas, weights = without_vector(connection, snapshot, mean_field, is_compared)
        if not cas.converged:
            raise InputError("a nuclear gradient needs angles and orbitals that have converged")
        analyses = [
            analyze(run=snapshot, state=state, density_matrices=True, largest=0, **resources)
            for state in range(len(weights))
        ]
        trained = connection.client.status(snapshot).energy
    penalty = trained - np.average([found.energy for found in analyses], weights=weights)
    if snapshot.entry.manifest and penalty > _LARGEST_PENALTY:
        raise InputError(
            f"penalties still add {1000 * penalty:.2g} mHa, so the energy without them is not "
            "stationary, as a nuclear gradient needs. Train an ansatz that reaches a pure spin, "
            "such as adapt with a smaller --pool-gain"
        )
    ones, twos = zip(*((found.one_rdm, found.two_rdm) for found in analyses), strict=True)
    one_rdm, two_rdm = (np.average(np.real(matrices), 0, weights) for matrices in (ones, twos))
    gradient = nuclear_gradient_of(cas, one_rdm, two_rdm)
    if mean_field is not None:
        require_known_derivatives(cas, one_rdm)
    return gradient


def to_casscf(
    run: RunLike,
    *,
    mean_field: Any = None,
    max_memory: float | None = None,
    **resources: Unpack[Resources],
) -> Any:
    """Return a run with optimised orbitals as PySCF's CASSCF object, for NEVPT2 and the like.

    The object has the run's orbitals, energy and whole CI vector, and PySCF's own solver. If the
    vector takes over a quarter of `max_memory` (in MB, by default PySCF's), it has only the density
    matrices, which suffice for MC-PDFT. If the run began from a `mean_field` with density fitting,
    X2C or a field, give that. A run of several states gives a state-averaged object.
    """
    with started(resources) as (connection, _):
        resources["cluster"] = connection
        snapshot = connection.client.snapshot(run_ref(run))
        cas, weights = without_vector(connection, snapshot, mean_field)
        count, allowed_mb = len(weights), max_memory or cas.max_memory
        needed = 8 * count * comb(cas.ncas, cas.nelecas[0]) * comb(cas.ncas, cas.nelecas[1])
        is_large, vectors, energies = 4 * needed > 1e6 * allowed_mb, list[Any](), np.zeros(count)
        cause = (
            f"its {size(needed)} are over a quarter of max_memory={allowed_mb:g} MB. Raise that "
            "if this machine has the room. For MC-PDFT, give its object this one's fcisolver"
        )
        for state in range(count):
            analyze_state = partial(analyze, run=snapshot, state=state, largest=0, **resources)
            found = analyze_state(density_matrices=is_large)
            energies[state] = found.energy
            if is_large:
                vectors.append(measured_state(found, analyze_state, cause))
            elif np.iscomplexobj(matrix := ci_matrix(run=snapshot, state=state, **resources)):
                raise InputError("PySCF's CASSCF needs a real state, as uccsd and adapt make")
            else:
                vectors.append(matrix)
    if is_large:
        from qshard.chemistry.pyscf_densities import SolverOfGivenStates  # It imports PySCF.

        cas.fcisolver = SolverOfGivenStates(cas.mol, vectors[0])
    else:
        cas.max_memory = cas.fcisolver.max_memory = allowed_mb
    cas.ci, cas.e_tot = vectors if count > 1 else vectors[0], float(energies @ weights)
    if count > 1:
        cas.state_average_(weights).fcisolver.e_states = energies
    cas.e_cas = cas.e_tot - cas.get_h1eff()[1]
    return cas


def without_vector(
    connection: Connection, run: RunSnapshot, mean_field: Any, is_compared: bool = False
) -> tuple[Any, list[float]]:
    """Build the run's CASSCF object, and list its states' weights."""
    problem, _ = connection.client.result(run)
    basis, electrons = orbitals_of(problem), ChemistryNotes.of(problem).electrons
    if not (problem.orbitals and basis and electrons):
        raise InputError(f"the run {run.name} has no step with --optimize-orbitals")
    cas = casscf_in(basis, problem.orbitals.integrals, electrons, mean_field)
    if (space := connection.client.problem(run).orbital_space) and space.integrals:
        require_same_field(cas, noted_orbitals(problem, ALL_ORBITALS), space.integrals)
    if OWN_TERMS in problem.notes and not has_own_terms(cas._scf):
        raise InputError(
            "the run began with point charges, a field or another term that the bare molecule "
            f"lacks. {GIVE_MEAN_FIELD}"
        )
    is_noted = is_compared or mean_field is not None or ORBITAL_ORDER in problem.notes
    if not is_noted and _may_hide_charges(cas.mol):
        raise InputError(
            "release 0.4.0 began this run, and did not note point charges or a field, which its "
            "integrals may not show. Give the mean field that it began from as mean_field=, also "
            "if that has none"
        )
    is_stationary = problem.orbitals.gradient_norm < STATIONARY_ORBITALS
    cas.converged = is_stationary and connection.client.status(run).converged
    count = len(problem.starts) or 1
    return cas, [*((problem.search and problem.search.weights) or [1 / count] * count)]


def _may_hide_charges(system: Any) -> bool:
    """Tell whether a term could leave every integral as it is, and still push the atoms.

    That needs a basis with only s functions, which cannot follow a field at their own centre.
    """
    return not any(system.bas_angular(shell) for shell in range(system.nbas))
