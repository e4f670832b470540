"""Builds circuits gate by gate, and checks circuits that were built in other ways."""

import operator
from collections.abc import Callable, Iterable, Mapping
from typing import Any, Self

import numpy as np
from numpy.typing import ArrayLike

from qshard.errors import InputError
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import Angle, Expression, as_angle, check_angle, parameter
from qshard.model.gates import GATES, MAX_UNITARY_QUBITS, string_qubits
from qshard.model.pauli import MAX_QUBITS

_UNITARY_TOLERANCE = 1e-11


class CircuitBuilder:
    """Each gate of the table is a method that takes its angles and then its qubits.

    >>> builder = CircuitBuilder(2)
    >>> theta = builder.parameter("theta")
    >>> circuit = builder.ry(2 * theta, 0).cx(0, 1).build()
    """

    def __init__(self, qubits: int) -> None:
        self._circuit = Circuit(operator.index(qubits), [], [])
        self._names: set[str] = set()
        validate(self._circuit)

    def parameter(self, name: str | None = None) -> Expression:
        """Declare the next parameter. Values are bound in the order of declaration."""
        names = self._circuit.parameters
        name = f"theta_{len(names)}" if name is None else name
        if name in self._names:
            raise InputError(f"the parameter {name!r} is declared twice")
        self._names.add(name)
        names.append(name)
        return parameter(len(names) - 1)

    def add(
        self,
        name: str,
        qubits: Iterable[int],
        angles: Iterable[Angle] = (),
        *,
        controls: Mapping[int, int] | Iterable[tuple[int, int]] = (),
        inverse: bool = False,
        paulis: str = "",
        matrix: ArrayLike | None = None,
    ) -> Self:
        """Append a gate. `controls` gives qubits and the value, 0 or 1, that each must have."""
        pairs = controls.items() if isinstance(controls, Mapping) else controls
        try:
            gate = Gate(
                name,
                tuple(map(operator.index, qubits)),
                tuple(map(as_angle, angles)),
                tuple((operator.index(qubit), operator.index(value)) for qubit, value in pairs),
                bool(inverse),
                paulis,
                None if matrix is None else np.array(matrix, complex),
            )
        except (TypeError, ValueError) as error:
            raise InputError(f"{name} needs whole qubits and real angles: {error}") from None
        check_gate(gate, self._circuit.qubits, len(self._circuit.parameters))
        self._circuit.gates.append(gate)
        return self

    def __getattr__(self, name: str) -> Callable[..., "CircuitBuilder"]:
        if name not in GATES:
            raise AttributeError(f"there is no gate {name!r}")
        count = GATES[name].angles

        def add(*arguments: Any, **options: Any) -> CircuitBuilder:
            return self.add(name, arguments[count:], arguments[:count], **options)

        return add

    def build(self) -> Circuit:
        circuit = self._circuit
        return Circuit(circuit.qubits, list(circuit.parameters), list(circuit.gates))


def validate(circuit: Circuit) -> None:
    """Raise `InputError`, naming the gate, unless the circuit can be run."""
    if not 1 <= circuit.qubits <= MAX_QUBITS:
        raise InputError(f"a circuit has 1 to {MAX_QUBITS} qubits, not {circuit.qubits}")
    for place, gate in enumerate(circuit.gates):
        try:
            check_gate(gate, circuit.qubits, len(circuit.parameters))
        except InputError as error:
            raise InputError(f"gate {place}: {error}") from None


def check_gate(gate: Gate, qubit_count: int, parameter_count: int) -> None:
    name, width = gate.name, len(gate.qubits)
    row = GATES.get(name)
    if row is None:
        raise InputError(f"there is no gate {name!r}")
    if row.qubits not in (None, width) or len(gate.angles) != row.angles:
        raise InputError(
            f"{name} takes {row.angles} angle(s) and {row.qubits or 'its'} qubit(s), "
            f"but got {len(gate.angles)} and {width}"
        )
    used = [*gate.qubits, *(qubit for qubit, _ in gate.controls)]
    if used and not 0 <= min(used) <= max(used) < qubit_count:
        raise InputError(f"{name} is on qubits {used}, but there are only 0 to {qubit_count - 1}")
    if len(set(used)) < len(used):
        raise InputError(f"{name} is given the same qubit twice, in {used}")
    for qubit, value in gate.controls:
        if value not in (0, 1):
            raise InputError(f"a control of {name} must be 0 or 1, not {value}")
        if qubit in string_qubits(gate):
            raise InputError(f"the control {qubit} of {name} lies in its Jordan-Wigner string")
    for angle in gate.angles:
        check_angle(angle, parameter_count)
    letters = width if name == "pauli_rotation" else 0
    if len(gate.paulis) != letters or gate.paulis.strip("IXYZ"):
        raise InputError(f"{name} takes {letters} of the letters IXYZ, not {gate.paulis!r}")
    if name == "unitary":
        _check_unitary(gate)
    elif gate.matrix is not None:
        raise InputError(f"{name} takes no matrix")


def _check_unitary(gate: Gate) -> None:
    matrix, size = gate.matrix, 1 << len(gate.qubits)
    if not 1 <= len(gate.qubits) <= MAX_UNITARY_QUBITS:
        raise InputError(f"a unitary has 1 to {MAX_UNITARY_QUBITS} qubits, not {len(gate.qubits)}")
    if matrix is None or matrix.shape != (size, size):
        raise InputError(f"a unitary on {len(gate.qubits)} qubit(s) needs a {size} x {size} matrix")
    error = np.abs(matrix.conj().T @ matrix - np.eye(size)).max()
    if not error <= _UNITARY_TOLERANCE:
        raise InputError(
            f"the matrix is {error:.1e} from unitary, and {_UNITARY_TOLERANCE:.0e} is allowed; "
            "give it in double precision"
        )
