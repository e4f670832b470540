"""The calls through PennyLane, Qiskit, PySCF, ffsim and OpenFermion."""

from functools import partial

import ffsim
import pennylane as qml
from pyscf import mcscf

import qshard
from benchmarks.calls.yardsticks import (
    NODES,
    SAMPLED,
    SAMPLED_NODES,
    Row,
    energy_of,
    estimate,
    gradient,
    has_energy,
    is_hamiltonian,
    is_spin_circuit,
    known,
    local,
    node_gradient,
    node_value,
    share_of_ones,
    solved_by,
)
from qshard.adapters import operators, pennylane, qiskit
from qshard.adapters.ffsim import to_ansatz
from qshard.adapters.pyscf import FciSolver


def with_fci_solver(kind, i):
    with FciSolver(**i.on) as solver:
        return solved_by(i, kind, solver)


ROWS = {
    **{
        f"PennyLane {name}": Row(partial(call, "qshard.qubit"), f"Lightning {name}")
        for name, call in NODES.items()
    },
    **{
        f"PennyLane {name}": Row(partial(call, "qshard.qubit"), f"Lightning {name}", None, SAMPLED)
        for name, call in SAMPLED_NODES.items()
    },
    "PennyLane vn_entropy": Row(
        partial(node_value, lambda i: qml.vn_entropy([1, 4]), "qshard.qubit"),
        "Lightning density_matrix",  # Its own entropy forms the density matrix of all wires.
        lambda i, found: (found, qml.math.vn_entropy(known("Lightning density_matrix", i), [0, 1])),
    ),
    "PennyLane gradient, molecule": Row(
        lambda i: node_gradient("qshard.qubit", i, lambda i: qml.expval(i.many_terms[1])),
        "gradient, Python",
    ),
    "PennyLane gradient, FixedHamiltonian": Row(
        lambda i: node_gradient(
            "qshard.qubit", i, lambda i: qml.expval(pennylane.FixedHamiltonian(i.many_terms[0]))
        ),
        "gradient, Python",
    ),
    "PennyLane convert": local(
        lambda i: pennylane.convert(i.qnode("lightning.qubit", energy_of), i.angles),
        "Lightning gradient",
        lambda i, found: (gradient(i, found).gradient, known("Lightning gradient", i)),
    ),
    "Qiskit Estimator": Row(lambda i: estimate(i, qiskit.Estimator(**i.on)), "Aer estimator"),
    "Qiskit Estimator, 8 sets": Row(
        lambda i: estimate(i, qiskit.Estimator(**i.on), sets=8), "Aer, 8 sets"
    ),
    "Qiskit Estimator, each term": Row(
        lambda i: estimate(i, qiskit.Estimator(**i.on), list(i.qiskit_operator)), "Aer, each term"
    ),
    "Qiskit Sampler": Row(
        lambda i: share_of_ones(i, qiskit.Sampler(**i.on)), "Aer sampler", None, SAMPLED
    ),
    "Qiskit EstimatorGradient": Row(
        lambda i: (
            qiskit.EstimatorGradient(**i.on)
            .run([i.qiskit_circuit], [i.qiskit_operator], [i.angles])
            .result()
            .gradients[0]
        ),
        "Lightning gradient",
    ),
    "Qiskit to_circuit": local(
        lambda i: qiskit.to_circuit(i.qiskit_circuit), "Qiskit writer", is_spin_circuit
    ),
    "Qiskit to_pauli_sum": local(
        lambda i: qiskit.to_pauli_sum(known("Qiskit operator", i)),
        "Qiskit operator",
        is_hamiltonian,
    ),
    "PySCF CASCI": Row(partial(with_fci_solver, mcscf.CASCI), "PySCF CASCI", None, 1e-4),
    "PySCF CASSCF": Row(partial(with_fci_solver, mcscf.CASSCF), "PySCF CASSCF", None, 1e-4),
    "ffsim to_ansatz": local(
        lambda i: to_ansatz(i.operators[0], i.sector[1]),
        "ffsim circuit",
        lambda i, found: has_energy(i, gradient(i, (found.circuit, i.hamiltonian, found.params))),
    ),
    "ffsim from_fermionic": local(
        lambda i: qshard.from_fermionic(
            ffsim.fermion_operator(i.ffsim_hamiltonian), "interleaved", i.size.orbitals
        ),
        "ffsim mapping",
        is_hamiltonian,
    ),
    "OpenFermion from_openfermion": local(
        lambda i: operators.from_openfermion(i.qubit_operator), "ffsim mapping", is_hamiltonian
    ),
}
