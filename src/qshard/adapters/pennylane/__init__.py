"""The PennyLane device `qshard.qubit`, and PennyLane's operators as Pauli sums."""

from qshard.adapters.pennylane.device import QshardDevice
from qshard.adapters.pennylane.observables import to_pauli_sum

__all__ = ["QshardDevice", "to_pauli_sum"]
