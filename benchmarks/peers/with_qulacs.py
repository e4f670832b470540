"""Qulacs. Its own `backprop` would repeat the forward pass, so the adjoint sweep is here."""

from collections.abc import Callable
from pathlib import Path

import qulacs
from qulacs.circuit import QuantumCircuitOptimizer
from qulacs.state import inner_product

from benchmarks.peers.matrices import gate_matrices, parts
from benchmarks.peers.sectors import molecular_hamiltonian
from benchmarks.recipe import Op, Recipe, probe_indices

_NAMES = {"x": "X", "h": "H", "cx": "CNOT", "cz": "CZ", "swap": "SWAP"}
_NAMES |= {"rx": "RotX", "ry": "RotY", "rz": "RotZ"}


def prepare(folder: Path, recipe: Recipe, threads: int) -> Callable[[], list[float]]:
    circuit, state = qulacs.QuantumCircuit(recipe.qubits), qulacs.QuantumState(recipe.qubits)
    gates = [
        _gate(op, recipe.angles(op), matrix)
        for op, (_, matrix) in zip(recipe.ops, gate_matrices(recipe), strict=True)
    ]
    for gate in gates:
        circuit.add_gate(gate)

    def forward() -> list[float]:
        state.set_zero_state()
        circuit.update_quantum_state(state)
        return parts([state.get_amplitude(index) for index in probe_indices(recipe.qubits)])

    if not recipe.params:
        QuantumCircuitOptimizer().optimize(circuit, 2)
        return forward
    image, apply = state.copy(), _hamiltonian(folder, recipe)
    sweep = [
        (
            op.parameter,
            op.parameter is not None and _pauli(1, op.name[1:], op.qubits),
            gate.get_inverse(),
        )
        for op, gate in zip(recipe.ops, gates, strict=True)
    ]

    def step() -> list[float]:
        forward()
        apply(state, image)
        energy, gradient = inner_product(state, image).real, [0.0] * len(recipe.params)
        for parameter, generator, inverse in reversed(sweep):
            if generator:
                gradient[parameter] += generator.get_transition_amplitude(image, state).imag
            inverse.update_quantum_state(state)
            inverse.update_quantum_state(image)
        return [energy, *gradient]

    return step


def _gate(op: Op, angles: tuple[float, ...], matrix: object) -> qulacs.QuantumGateBase:
    if op.name in _NAMES:
        return getattr(qulacs.gate, _NAMES[op.name])(*op.qubits, *angles)
    if op.name in ("rxx", "ryy", "rzz"):
        return qulacs.gate.PauliRotation(op.qubits, ["ixyz".index(op.name[1])] * 2, -angles[0])
    if op.name != "cp":
        return qulacs.gate.DenseMatrix(op.qubits, matrix)
    gate = qulacs.gate.DenseMatrix(op.qubits[0], matrix[2:, 2:])
    gate.add_control_qubit(op.qubits[1], 1)
    return gate


def _pauli(coefficient: float, letters: str, qubits: tuple[int, ...]) -> qulacs.PauliOperator:
    return qulacs.PauliOperator(" ".join(map("{} {}".format, letters.upper(), qubits)), coefficient)


def _hamiltonian(folder: Path, recipe: Recipe) -> Callable[..., None]:
    if not recipe.terms:
        apply = molecular_hamiltonian(folder, recipe)
        return lambda state, image: image.load(apply(state.get_vector()))
    observable, work = qulacs.Observable(recipe.qubits), qulacs.QuantumState(recipe.qubits)
    for term in recipe.terms:
        observable.add_operator(_pauli(*term))
    return lambda state, image: observable.apply_to_state(work, state, image)
