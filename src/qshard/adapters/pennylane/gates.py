"""PennyLane's operations as a circuit whose parameters are the operations' numbers.

The circuit then depends on a tape's structure alone, so one plan serves every training step.
"""

import math
from collections.abc import Callable, Container, Hashable, Iterable, Mapping
from typing import Any

import numpy as np
import pennylane as qml
from pennylane.allocation import Allocate, Deallocate

from qshard.adapters.synthesis import state_gates, unitary_gates
from qshard.errors import InputError
from qshard.model.circuit import Circuit, Gate, substituted
from qshard.model.expression import Angle, parameter
from qshard.model.gates import modified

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

_EXCITATIONS = {"single_excitation", "double_excitation", "xx_plus_yy"}
_FLIPPING = {"rx", "ry", "crx", "cry", "u2", "u3"}
_IMAGINARY_RESIDUE = 1e-12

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
    """Make an excitation between the ends of each span.

    The parity of the qubits inside them sets the sign.
    """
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
GATE_TYPES = {getattr(qml, name) for name in GATE_NAMES}
"""Gates are recognised by their class, since a user's own may well be named U1 or S."""
PACKABLE_NAMES = GATE_NAMES - {"GlobalPhase", "PauliRot", "FermionicDoubleExcitation"}
"""Those that their wires and numbers describe fully."""


class Gates(qml.operation.Operation):  # type: ignore[misc]
    """A run of plain gates as one operation, which PennyLane handles much faster.

    Each of `gates` is a name, positions among the wires, and how many of the numbers it takes.
    """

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


class FixedState(qml.operation.Operation):  # type: ignore[misc]
    """The preparation of a state that is not differentiated, on wires that are all 0.

    `amplitudes` belong to the rising `indices`, or without those to all basis states.
    """

    num_params = 1
    ndim_params = (1,)

    def __init__(self, amplitudes: Any, wires: Any, indices: Iterable[int] | None = None) -> None:
        super().__init__(amplitudes, wires=wires)
        self.hyperparameters["indices"] = None if indices is None else tuple(map(int, indices))


def is_native(op: Any) -> bool:
    """Whether `TapeTranslation` takes the operation as it is."""
    kind = type(op)
    if kind is qml.FermionicDoubleExcitation:
        return set(op.hyperparameters["wires1"]).isdisjoint(op.hyperparameters["wires2"])
    if kind is qml.MultiRZ:  # It keeps its batch size when it is rebound to a single angle.
        return op.batch_size is None
    if kind in GATE_TYPES or kind in (Gates, FixedState, Allocate, Deallocate):
        return True
    if kind is qml.ControlledQubitUnitary:  # It loses its control values when it is rebound.
        return False
    if isinstance(op, qml.ops.Controlled | qml.ops.Adjoint):
        return is_native(op.base)
    if kind is not qml.QubitUnitary:
        return False
    return bool(op.has_matrix and not qml.math.requires_grad(op.data[0]))


class TapeTranslation:
    """Builds `circuit`, and the `values` of its parameters, from native operations.

    `slots[k]` is the position of parameter k among the operations' numbers, or -1 if it has none.
    """

    def __init__(self, qubit_of: Mapping[Hashable, int], trainable: Container[int]) -> None:
        self.circuit = Circuit(max(len(qubit_of), 1), [], [])
        self.values: list[float] = []
        self.slots: list[int] = []
        self.numbers_seen = 0
        self._qubit_of, self._trainable = qubit_of, trainable

    def extend(self, operations: Iterable[Any]) -> None:
        for op in operations:
            self.circuit.gates += self._gates(op)

    def fix_opening(self) -> None:
        """Rotations that are not trained and precede all excitations get their numbers.

        Only then can the planner see that they prepare a start inside the excitations' sector.
        """
        gates = self.circuit.gates
        first = next((k for k, gate in enumerate(gates) if gate.name in _EXCITATIONS), 0)
        if any(gate.angles and gate.name in _FLIPPING for gate in gates[:first]):
            pairs = enumerate(zip(self.values, self.slots, strict=True))
            known = tuple(parameter(k) if slot in self._trainable else x for k, (x, slot) in pairs)
            gates[:first] = substituted(gates[:first], known)

    def add_rotation(self, name: str, wire: Hashable) -> None:
        """Add a rotation by a further parameter, whose value the caller puts after `values`."""
        names = self.circuit.parameters
        self.circuit.gates.append(Gate(name, (self._qubit_of[wire],), (parameter(len(names)),)))
        names.append(f"basis_{len(names)}")

    def _gates(self, op: Any) -> list[Gate]:
        qubit_of = self._qubit_of
        if type(op) in GATE_TYPES:
            name = op.name
            qubits = () if name == "GlobalPhase" else tuple([qubit_of[w] for w in op.wires.labels])
            return _named(name, op, qubits, tuple(map(self._angle, op.data)))
        if isinstance(op, Gates):
            return self._unpacked(op)
        if not isinstance(op, qml.ops.Controlled | qml.ops.Adjoint):
            self.numbers_seen += len(op.data)
            lowest_first = tuple(qubit_of[wire] for wire in reversed(op.wires.labels))
            if not isinstance(op, FixedState):
                return unitary_gates(op.matrix(), lowest_first, f"a gate on {op.wires.tolist()}")
            indices = np.array(op.hyperparameters["indices"] or range(len(op.data[0])), np.int64)
            return state_gates(indices, op.data[0], lowest_first, self._parameter)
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
        if isinstance(number, complex):
            if abs(number.imag) > _IMAGINARY_RESIDUE:
                raise InputError(f"the angle {number} is not real, so its gate is not unitary")
            number = number.real
        value = float(number)
        if slot not in self._trainable and value and (value / (math.pi / 2)).is_integer():
            return value
        return self._parameter(value, slot)

    def _parameter(self, value: float, slot: int = -1) -> Angle:
        self.circuit.parameters.append(f"number_{len(self.values)}")
        self.values.append(value)
        self.slots.append(slot)
        return parameter(len(self.values) - 1)


def _named(name: str, op: Any, qubits: _Qubits, angles: tuple[Angle, ...]) -> list[Gate]:
    if name in _SAME_CONVENTION:
        return [Gate(_SAME_CONVENTION[name], qubits, angles)]
    return _RULES[name](op, qubits, angles)
