"""Molecules, their qubit Hamiltonians, and circuits to train on them."""

from qshard.chemistry.active_space import Avas, OrbitalList
from qshard.chemistry.amplitudes import ClusterAmplitudes, ccsd_amplitudes, mp2_amplitudes
from qshard.chemistry.ansatz.builder import Ansatz
from qshard.chemistry.ansatz.catalogue import ANSATZE, AmplitudeSource, AnsatzName, build_ansatz
from qshard.chemistry.ansatz.layered import hardware_efficient
from qshard.chemistry.fci import determinant_count, exact_energy
from qshard.chemistry.foreign import from_fermionic
from qshard.chemistry.lattices import SpinLattice, heisenberg, hubbard
from qshard.chemistry.mapping import from_ladder_terms, jordan_wigner
from qshard.chemistry.molecule import Molecule, SpinOrder, qubit_map
from qshard.chemistry.occupation import reference_energy, reference_occupation, reference_qubits
from qshard.chemistry.operators import (
    number_operator,
    penalty_operator,
    spin_squared_operator,
    sz_operator,
)
from qshard.chemistry.orbital_basis import OrbitalBasis
from qshard.chemistry.pyscf_molecules import (
    molecule_from_geometry,
    molecule_from_pyscf,
)
from qshard.chemistry.spinors import molecule_from_spinors
from qshard.chemistry.yardsticks import ccsd_t_energy

__all__ = [
    "ANSATZE",
    "AmplitudeSource",
    "Ansatz",
    "AnsatzName",
    "Avas",
    "ClusterAmplitudes",
    "Molecule",
    "OrbitalBasis",
    "OrbitalList",
    "SpinLattice",
    "SpinOrder",
    "build_ansatz",
    "ccsd_amplitudes",
    "ccsd_t_energy",
    "determinant_count",
    "exact_energy",
    "from_fermionic",
    "from_ladder_terms",
    "hardware_efficient",
    "heisenberg",
    "hubbard",
    "jordan_wigner",
    "molecule_from_geometry",
    "molecule_from_pyscf",
    "molecule_from_spinors",
    "mp2_amplitudes",
    "number_operator",
    "penalty_operator",
    "qubit_map",
    "reference_energy",
    "reference_occupation",
    "reference_qubits",
    "spin_squared_operator",
    "sz_operator",
]
