"""Qiskit's circuits and operators as qshard's, and qshard as Qiskit's primitives."""

from qshard.adapters.qiskit.circuits import to_circuit
from qshard.adapters.qiskit.estimator import Estimator
from qshard.adapters.qiskit.export import to_bit_array, to_qiskit
from qshard.adapters.qiskit.gradient import EstimatorGradient
from qshard.adapters.qiskit.observables import to_pauli_sum
from qshard.adapters.qiskit.sampler import Sampler

__all__ = [
    "Estimator",
    "EstimatorGradient",
    "Sampler",
    "to_bit_array",
    "to_circuit",
    "to_pauli_sum",
    "to_qiskit",
]
