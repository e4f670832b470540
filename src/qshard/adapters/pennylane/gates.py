"""PennyLane's operations as a circuit whose parameters are the operations' numbers.

The circuit then depends on a tape's structure alone, so one plan serves every training step.
"""

import math
from collections.abc import Callable, Container, Hashable, Iterable, Mapping
from typing import Any

import numpy as np
import pennylane as qml

from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import Angle, parameter
from qshard.model.gates import MAX_UNITARY_QUBITS, modified

# fmt: off
_SAME_CONVENTION = {
    "PauliX": "x", "PauliY": "y", "PauliZ": "z", "Hadamard": "h", "S": "s", "T": "t", "SX": "sx",
    "RX": "rx", "RY": "ry", "RZ": "rz", "PhaseShift": "p", "U1": "p", "U2": "u2", "U3": "u3",
    "CNOT": "cx", "CY": "cy", "CZ": "cz", "CH": "ch", "SWAP": "swap", "ISWAP": "iswap",
    "CSWAP": "cswap", "Toffoli": "ccx", "CCZ": "ccz", "CRX": "crx", "CRY": "cry", "CRZ": "crz",
    "ControlledPhaseShift": "cp", "IsingXX": "rxx", "IsingYY": "ryy", "IsingZZ": "rzz",
    "SingleExcitation": "single_excitation", "DoubleExcitation": "double_excitation",
}
# fmt: on

_Qubits = tuple[int, ...]
_Rule = Callable[[Any, _Qubits, tuple[Angle, ...]], list[Gate]]


def _rotation(paulis: str, qubits: _Qubits, angles: tuple[Angle, ...]) -> list[Gate]:
    return [Gate("pauli_rotation", qubits, angles, paulis=paulis)]


def _phased_excitation(qubits: _Qubits, angle: Angle, rate: float) -> list[Gate]:
    """The states that the excitation leaves alone gain the phase `rate * angle`."""
    half = len(qubits) // 2
    name = "single_excitation" if half == 1 else "double_excitation"
    moved = [tuple((q, side ^ k // half) for k, q in enumerate(qubits)) for side in (0, 1)]
    undone = [Gate("gphase", (), (-rate * angle,), state) for state in moved]
    return [Gate(name, qubits, (angle,)), Gate("gphase", (), (rate * angle,)), *undone]


def _fermionic_excitation(angle: Angle, *spans: _Qubits) -> list[Gate]:
    """Between the ends of each span. The parity of the qubits inside them sets the sign."""
    ends = tuple(qubit for span in spans for qubit in (span[0], span[-1]))
    signs = [Gate("cz", (qubit, ends[0])) for span in spans for qubit in span[1:-1]]
    name = "single_excitation" if len(spans) == 1 else "double_excitation"
    return [*signs, Gate(name, ends, (angle,)), *signs]


def _fermionic_double(op: Any, qubits: _Qubits, angles: tuple[Angle, ...]) -> list[Gate]:
    split = len(op.hyperparameters["wires1"])
    return _fermionic_excitation(angles[0], qubits[:split], qubits[split:])


_RULES: dict[str, _Rule] = {
    "Identity": lambda *_: [],
    "GlobalPhase": lambda _, __, a: [Gate("gphase", (), (-a[0],))],
    "Rot": lambda _, q, a: [Gate("rz", q, a[:1]), Gate("ry", q, a[1:2]), Gate("rz", q, a[2:])],
    "IsingXY": lambda _, q, a: [Gate("xx_plus_yy", q, (-a[0], 0.0))],
    "MultiRZ": lambda _, q, a: _rotation("Z" * len(q), q, a),
    "PauliRot": lambda op, q, a: _rotation(op.hyperparameters["pauli_word"], q, a),
    "FermionicSingleExcitation": lambda _, q, a: _fermionic_excitation(-a[0], q),
    "FermionicDoubleExcitation": _fermionic_double,
    "OrbitalRotation": lambda _, q, a: [
        *_fermionic_excitation(a[0], q[:3]),
        *_fermionic_excitation(a[0], q[1:]),
    ],
    "SingleExcitationPlus": lambda _, q, a: _phased_excitation(q, a[0], 0.5),
    "SingleExcitationMinus": lambda _, q, a: _phased_excitation(q, a[0], -0.5),
    "DoubleExcitationPlus": lambda _, q, a: _phased_excitation(q, a[0], 0.5),
    "DoubleExcitationMinus": lambda _, q, a: _phased_excitation(q, a[0], -0.5),
}
GATE_NAMES = {*_SAME_CONVENTION, *_RULES}
PACKABLE_NAMES = GATE_NAMES - {"GlobalPhase", "PauliRot", "FermionicDoubleExcitation"}
"""Those that their wires and numbers describe fully."""


class Gates(qml.operation.Operation):  # type: ignore[misc]
    """Each of `gates` is a name, places among the wires, and how many of the numbers it takes."""

    batch_size = None

    def __init__(
        self, *numbers: Any, wires: Any, gates: tuple[tuple[str, _Qubits, int], ...]
    ) -> None:
        super().__init__(*numbers, wires=wires)
        self.hyperparameters["gates"] = gates


@qml.ops.functions.bind_new_parameters.register(Gates)  # type: ignore[untyped-decorator]
def _rebound(op: Gates, numbers: Any) -> Gates:
    """PennyLane would otherwise make a deep copy of the list."""
    return Gates(*numbers, wires=op.wires, gates=op.hyperparameters["gates"])


def is_native(op: Any) -> bool:
    """PennyLane decomposes the others. A fixed matrix is taken as it is only as a last resort."""
    if op.name == "FermionicDoubleExcitation":
        return set(op.hyperparameters["wires1"]).isdisjoint(op.hyperparameters["wires2"])
    if op.name in GATE_NAMES or isinstance(op, Gates):
        return True
    if isinstance(op, qml.ops.Controlled | qml.ops.Adjoint):
        return is_native(op.base)
    return (
        op.has_matrix
        and (op.name == "QubitUnitary" or not op.has_decomposition)
        and len(op.wires) <= MAX_UNITARY_QUBITS
        and not any(map(is_differentiated, op.data))
    )


def is_differentiated(number: Any) -> bool:
    """Autograd marks arrays as trainable even when nothing is differentiating them."""
    autograd = qml.math.get_interface(number) == "autograd"
    return bool(qml.math.in_backprop(number) if autograd else qml.math.requires_grad(number))


class Translation:
    """`slots[k]` is the position, among the operations' numbers, of the circuit's parameter k."""

    def __init__(self, qubit_of: Mapping[Hashable, int], trainable: Container[int]) -> None:
        self.circuit = Circuit(max(len(qubit_of), 1), [], [])
        self.values: list[float] = []
        self.slots: list[int] = []
        self.numbers_seen = 0
        self._qubit_of, self._trainable = qubit_of, trainable

    def extend(self, operations: Iterable[Any]) -> None:
        for op in operations:
            self.circuit.gates += self._gates(op)

    def add_rotation(self, name: str, wire: Hashable) -> None:
        """By a further parameter, whose value the caller puts after `values`."""
        names = self.circuit.parameters
        self.circuit.gates.append(Gate(name, (self._qubit_of[wire],), (parameter(len(names)),)))
        names.append(f"basis_{len(names)}")

    def _gates(self, op: Any) -> list[Gate]:
        name, qubit_of = op.name, self._qubit_of
        if name in GATE_NAMES:
            qubits = () if name == "GlobalPhase" else tuple([qubit_of[w] for w in op.wires.labels])
            return _named(name, op, qubits, tuple(map(self._angle, op.data)))
        if isinstance(op, Gates):
            return self._unpacked(op)
        if not isinstance(op, qml.ops.Controlled | qml.ops.Adjoint):
            self.numbers_seen += len(op.data)
            lowest_first = tuple(qubit_of[wire] for wire in reversed(op.wires.labels))
            return [Gate("unitary", lowest_first, matrix=np.array(op.matrix(), complex))]
        gates = self._gates(op.base)
        if isinstance(op, qml.ops.Adjoint):
            return [modified(gate, (), invert=True) for gate in reversed(gates)]
        pairs = zip(op.control_wires, op.control_values, strict=True)
        controls = tuple((qubit_of[wire], int(value)) for wire, value in pairs)
        return [modified(gate, controls, invert=False) for gate in gates]

    def _unpacked(self, op: Gates) -> list[Gate]:
        own = [self._qubit_of[wire] for wire in op.wires.labels]
        rows, angles = op.hyperparameters["gates"], tuple(map(self._angle, op.data))
        qubits = {places: tuple([own[k] for k in places]) for places in {row[1] for row in rows}}
        gates, first = [], 0
        for name, places, count in rows:
            gates += _named(name, None, qubits[places], angles[first : first + count])
            first += count
        return gates

    def _angle(self, number: Any) -> Angle:
        """Fixed quarter turns stay constants, which the planner folds into their neighbours."""
        slot, self.numbers_seen = self.numbers_seen, self.numbers_seen + 1
        value = float(number)
        if slot not in self._trainable and value and (value / (math.pi / 2)).is_integer():
            return value
        self.values.append(value)
        self.slots.append(slot)
        self.circuit.parameters.append(f"number_{slot}")
        return parameter(len(self.values) - 1)


def _named(name: str, op: Any, qubits: _Qubits, angles: tuple[Angle, ...]) -> list[Gate]:
    if name in _SAME_CONVENTION:
        return [Gate(_SAME_CONVENTION[name], qubits, angles)]
    return _RULES[name](op, qubits, angles)
