"""What a primitive simulates for a circuit: only the qubits that its gates use."""

from copy import deepcopy
from typing import Any

import numpy as np
from msgspec.structs import replace

from qshard.adapters.backend import AdapterBackend
from qshard.adapters.qiskit.angles import UnboundParameterError
from qshard.adapters.qiskit.circuits import CircuitConversion
from qshard.api.connection import Resources
from qshard.arrays import Floats
from qshard.errors import InputError
from qshard.model.circuit import Circuit
from qshard.model.pauli import MAX_QUBITS

_NARROWEST_COMPACTED = 17
"""Idle qubits cost a narrower circuit less than renumbering its gates would."""


class PrimitiveBackend(AdapterBackend):
    """A primitive's cluster, and whether it applies Pauli evolutions as their product formulas."""

    def __init__(self, resources: Resources, product_formulas: bool) -> None:
        super().__init__(resources)
        self.product_formulas = product_formulas


class CompactCircuit:
    """A converted circuit without its idle qubits, of which one transpiled for a device has many.

    Qubit k of `circuit` is qubit `qubits[k]` of the source. `measured` gives, for each classical
    bit that can be 1, the qubit of `circuit` that it reads.
    """

    def __init__(self, source: Any, backend: PrimitiveBackend) -> None:
        converted = CircuitConversion(
            source, as_statevector=True, product_formulas=backend.product_formulas
        )
        whole = converted.circuit
        keeps_all = whole.qubits < _NARROWEST_COMPACTED or backend.has_layout
        self.qubits = sorted(range(whole.qubits) if keeps_all else converted.used_qubits)
        if len(self.qubits) > MAX_QUBITS:
            raise InputError(
                f"the circuit uses {len(self.qubits)} qubits, counting one for each reset, "
                f"and the limit is {MAX_QUBITS}"
            )
        new = {qubit: k for k, qubit in enumerate(self.qubits)}
        self.measured = {bit: new[old] for bit, old in converted.measured.items() if old in new}
        gates = whole.gates
        if len(new) < whole.qubits:
            gates = [
                replace(
                    gate,
                    qubits=tuple([new[qubit] for qubit in gate.qubits]),
                    controls=tuple([(new[qubit], value) for qubit, value in gate.controls]),
                )
                for gate in gates
            ]
        self.circuit = Circuit(max(len(new), 1), whole.parameters, gates)


class ConvertedPub:
    """A pub's circuit and values, apart from the caller's objects, which may change after `run`.

    `parts` has circuits with their sets of values, numbered in the order of `np.ndindex`. One
    circuit serves them all, unless it can be converted only with its parameters bound.
    """

    def __init__(self, pub: Any, backend: PrimitiveBackend) -> None:
        source, bindings = pub.circuit, pub.parameter_values
        self.shape: tuple[int, ...] = bindings.shape
        self.size: int = bindings.size
        self.registers, self.metadata = list(source.cregs), deepcopy(source.metadata)
        points = np.array(bindings.as_array(source.parameters))
        points = points.reshape(bindings.size, source.num_parameters)
        self.parts: list[tuple[CompactCircuit, dict[int, Floats]]]
        try:
            self.parts = [(CompactCircuit(source, backend), dict(enumerate(points)))]
        except UnboundParameterError:
            self.parts = [
                (CompactCircuit(source.assign_parameters(point), backend), {number: np.zeros(0)})
                for number, point in enumerate(points)
            ]
