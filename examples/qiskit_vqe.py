"""Qiskit's VQE on qshard's estimator and gradient, and the same circuit as a saved run."""

import numpy as np
from qiskit.circuit.library import real_amplitudes
from qiskit.quantum_info import SparsePauliOp
from qiskit_algorithms import VQE
from qiskit_algorithms.optimizers import L_BFGS_B

import qshard
from qshard.adapters.qiskit import Estimator, EstimatorGradient, to_circuit, to_pauli_sum

terms = [("ZZ", [k, k + 1], -1.0) for k in range(7)] + [("X", [k], -1.5) for k in range(8)]
operator = SparsePauliOp.from_sparse_list(terms, 8)
ansatz = real_amplitudes(8, reps=2)
start = np.full(ansatz.num_parameters, 0.5)

estimator = Estimator(ranks=4)
gradient = EstimatorGradient(estimator)
solver = VQE(estimator, ansatz, L_BFGS_B(maxiter=60), gradient=gradient, initial_point=start)
result = solver.compute_minimum_eigenvalue(operator)
print(f"through Qiskit {result.eigenvalue:.6f}")

# Qiskit's optimizer keeps its state in this process. A qshard run survives any crash.
problem = to_circuit(ansatz), to_pauli_sum(operator), result.optimal_point
status = qshard.train(*problem, run="runs/qiskit", steps=20, optimizer="lbfgs", ranks=4)
print(f"energy {status.energy:.6f}")
