"""What a run with optimised orbitals gives: its nuclear gradient, and PySCF's CASSCF object."""

from math import comb
from typing import Any, Unpack

import numpy as np

from qshard.api.analysis import analyze
from qshard.api.ci_matrix import ci_matrix
from qshard.api.connection import Connection, Resources, RunLike, run_ref, started
from qshard.api.notes import ChemistryNotes
from qshard.api.orbitals import orbitals_of
from qshard.arrays import Floats
from qshard.chemistry.pyscf_gradient import casscf_in, nuclear_gradient_of
from qshard.cluster.client.client import RunSnapshot
from qshard.errors import InputError, RefusedError
from qshard.units import size

STATIONARY_ORBITALS = 2e-4
"""The largest norm of the gradient by the orbitals at which they count as optimised."""


def nuclear_gradient(
    run: RunLike, *, mean_field: Any = None, **resources: Unpack[Resources]
) -> Floats:
    """Compute the energy's gradient by each atom's position, in hartree a bohr.

    The run must have optimised its orbitals and converged. Only its density matrices come to this
    process. If it began from a `mean_field` with density fitting, X2C or point charges, give that.
    """
    with started(resources) as (connection, _):
        resources["cluster"] = connection
        snapshot = connection.client.snapshot(run_ref(run))
        cas = _without_vector(connection, snapshot, mean_field)
        if not cas.converged:
            raise InputError("a nuclear gradient needs angles and orbitals that have converged")
        found = analyze(run=snapshot, density_matrices=True, largest=0, **resources)
    assert found.one_rdm is not None and found.two_rdm is not None
    return nuclear_gradient_of(cas, np.array(found.one_rdm.real), np.array(found.two_rdm.real))


def to_casscf(
    run: RunLike,
    *,
    mean_field: Any = None,
    max_memory: float | None = None,
    **resources: Unpack[Resources],
) -> Any:
    """Return a run with optimised orbitals as PySCF's CASSCF object, for NEVPT2 and the like.

    The object has the run's orbitals, energy and whole CI vector, and PySCF's own solver. A vector
    that takes over a quarter of `max_memory` (in MB, by default PySCF's) is refused. If the run
    began from a `mean_field` with density fitting, X2C or a field, give that.
    """
    with started(resources) as (connection, _):
        resources["cluster"] = connection
        snapshot = connection.client.snapshot(run_ref(run))
        cas = _without_vector(connection, snapshot, mean_field)
        cas.max_memory = cas.fcisolver.max_memory = max_memory or cas.max_memory
        needed = 8 * comb(cas.ncas, cas.nelecas[0]) * comb(cas.ncas, cas.nelecas[1])
        if 4 * needed > 1e6 * cas.max_memory:
            raise RefusedError(
                f"refused: PySCF needs the whole CI vector, whose {size(needed)} are over a "
                f"quarter of max_memory={cas.max_memory:g} MB. Raise that if this machine has the "
                "room. qshard.analyze and qshard.nuclear_gradient need no vector"
            )
        cas.ci = ci_matrix(run=snapshot, **resources)
        if np.iscomplexobj(cas.ci):
            raise InputError("PySCF's CASSCF needs a real state, as uccsd and adapt make")
        cas.e_tot = analyze(run=snapshot, largest=0, **resources).energy
    cas.e_cas = cas.e_tot - cas.get_h1eff()[1]
    return cas


def _without_vector(connection: Connection, run: RunSnapshot, mean_field: Any) -> Any:
    problem, _ = connection.client.result(run)
    basis, electrons = orbitals_of(problem), ChemistryNotes.of(problem).electrons
    if not (problem.orbitals and basis and electrons):
        raise InputError(f"the run {run.name} has no step with --optimize-orbitals")
    if problem.starts:
        raise InputError(
            f"the orbitals of {run.name} are optimised for the mean of several states, and this "
            "needs those of one"
        )
    cas = casscf_in(basis, problem.orbitals.integrals, electrons, mean_field)
    is_stationary = problem.orbitals.gradient_norm < STATIONARY_ORBITALS
    cas.converged = is_stationary and connection.client.status(run).converged
    return cas
