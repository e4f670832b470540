"""A run's problem in the orbitals that it has reached."""

from msgspec.structs import replace

from qshard.chemistry.mapping import integrals_as_paulis
from qshard.chemistry.molecule import qubit_map
from qshard.model.problem import Problem
from qshard.model.relaxation import RelaxedOrbitals


def in_orbitals(problem: Problem, orbitals: RelaxedOrbitals | None) -> Problem:
    """Return an ordinary problem with the Hamiltonian in these orbitals, and the same penalties."""
    if (space := problem.orbital_space) is None:
        return problem
    if orbitals is None:
        return replace(problem, orbital_space=None)
    integrals = orbitals.integrals
    qubits = qubit_map(len(integrals.irreps), space.relaxation.spin_order)
    by_spin = [integrals.one_body] * 2, [integrals.coulomb()] * 3
    hamiltonian = integrals_as_paulis(*by_spin, qubits, integrals.constant) + space.penalty
    return replace(problem, hamiltonian=hamiltonian, orbital_space=None, orbitals=orbitals)
