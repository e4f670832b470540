"""Takes a Hamiltonian on qubits apart: its one-electron terms, its repulsion, its bare molecule."""

import numpy as np

from qshard.arrays import Complexes, Ints
from qshard.chemistry.mapping import integrals_as_paulis
from qshard.chemistry.molecule import SpinOrder, qubit_map
from qshard.chemistry.orbital_basis import OrbitalBasis
from qshard.chemistry.pyscf_import import has_pyscf, single_threaded_pyscf
from qshard.model.pauli import PauliSum

_ACCURACY, _ROUNDED = 1e-10, 1e-6


def mean_field_of(operator: PauliSum, qubits: int) -> Complexes:
    """Find the matrix of p†q over the qubits, with the mean repulsion of half-filled orbitals."""
    matrix = np.zeros((qubits, qubits), complex)
    for term in _one_electron_terms(operator):
        x, z, weight = int(operator.x[term]), int(operator.z[term]), operator.coefficients[term]
        if not x:
            matrix[z.bit_length() - 1, z.bit_length() - 1] -= 2 * weight
            continue
        low, high = (x & -x).bit_length() - 1, x.bit_length() - 1
        element = weight * 1j ** (z >> low & 1) * (-1j) ** (z >> high & 1)
        matrix[low, high] += element
        matrix[high, low] += np.conj(element)
    return matrix


def repulsion_of(operator: PauliSum) -> PauliSum:
    """Keep the terms that no one-electron integral adds to."""
    kept = np.delete(np.arange(len(operator.x)), _one_electron_terms(operator))
    return PauliSum(0.0, operator.x[kept], operator.z[kept], operator.coefficients[kept])


def suit_one_basis(first: PauliSum, second: PauliSum, qubits: int) -> bool:
    """Tell by their terms alone whether two Hamiltonians are in the same orbitals.

    A field leaves the repulsion alone. A model's U changes only the repulsion between densities. So
    may an exchange of degenerate orbitals, but that keeps the sum of the terms' squares.
    """
    one, other = map(repulsion_of, (first, second))
    if _is_between_densities(one) and _is_between_densities(other):
        return True  # Only sites repel like that.
    has_same_exchange = _is_between_densities(one - other)
    one, other = (x * (1 / (abs(x.coefficients).max(initial=0) or 1.0)) for x in (one, other))
    if abs((one - other).coefficients).max(initial=0) < _ROUNDED:
        return True
    size, other_size = (np.linalg.norm(each.coefficients) for each in (first, second))
    has_same_hopping = abs(_for_one_electron(first - second, qubits)).max() < _ACCURACY * size
    return bool(has_same_hopping and has_same_exchange and abs(size - other_size) > _ROUNDED * size)


def _is_between_densities(repulsion: PauliSum) -> bool:
    return bool(abs(repulsion.coefficients[repulsion.x != 0]).sum() < _ACCURACY)


def bare_hamiltonian(basis: OrbitalBasis, order: SpinOrder) -> PauliSum | None:
    """Compute the Hamiltonian of the nuclei and electrons alone, if the orbitals are real."""
    if not (basis.mole and np.isrealobj(basis.mo_coeff) and has_pyscf()):
        return None
    core, active = (
        np.broadcast_to(x, (2, *x.shape[-2:])).copy() for x in (basis.core, basis.active)
    )
    count, densities = active.shape[-1], core @ core.mT
    with single_threaded_pyscf("comparing molecules") as pyscf:
        system = pyscf.M(**basis.mole, verbose=0)
        one_body = pyscf.scf.hf.get_hcore(system)
        coulomb, exchange = pyscf.scf.hf.get_jk(system, densities)
        pairs = ([active[a]] * 2 + [active[b]] * 2 for a, b in ((0, 0), (0, 1), (1, 1)))
        two_body = [pyscf.ao2mo.general(system, each, compact=False) for each in pairs]
    fock = one_body + coulomb.sum(axis=0) - exchange
    constant = system.energy_nuc() + ((one_body + fock) * densities).sum() / 2
    by_spin = [each.reshape((count,) * 4) for each in two_body]
    return integrals_as_paulis(
        active.mT @ fock @ active, by_spin, qubit_map(count, order), constant
    )


def _for_one_electron(operator: PauliSum, qubits: int) -> Complexes:
    """Find the operator's matrix among the states of one electron, less its value without any."""
    x, z = operator.x.astype(np.int64), operator.z.astype(np.int64)
    weights = operator.coefficients * 1j ** np.bitwise_count(x & z)
    matrix = np.zeros((qubits, qubits), complex)
    for qubit in range(qubits):
        moved, signs = x ^ 1 << qubit, 1 - 2 * (z >> qubit & 1)
        stays = np.bitwise_count(moved) == 1
        np.add.at(matrix[:, qubit], np.bitwise_count(moved[stays] - 1), (weights * signs)[stays])
    return np.asarray(matrix - weights[x == 0].sum() * np.eye(qubits))


def _one_electron_terms(operator: PauliSum) -> Ints:
    """Find each single Z, and each pair of flips that has Z on just the qubits between them."""
    x, z = operator.x.astype(np.int64), operator.z.astype(np.int64)
    low = x & -x
    is_hop = (np.bitwise_count(x) == 2) & (z & ~x == x - 3 * low)
    return np.flatnonzero(is_hop | ((x == 0) & (np.bitwise_count(z) == 1)))
