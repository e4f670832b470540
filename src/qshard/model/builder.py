"""Builds circuits gate by gate, and checks circuits that were built in other ways."""

from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Set
from operator import index, is_
from typing import Any, Self

import numpy as np
from msgspec.structs import astuple, replace
from numpy.typing import ArrayLike

from qshard.errors import InputError
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import (
    Angle,
    Expression,
    NamedParameter,
    as_angle,
    check_angle,
    resolve_names,
)
from qshard.model.gates import GATES, MAX_UNITARY_QUBITS, string_qubits
from qshard.model.numbers import number_array, whole_number
from qshard.model.pauli import MAX_QUBITS, check_width
from qshard.model.readout import readout_after

_UNITARY_TOLERANCE = 1e-11
_SINGLE_PRECISION_ERROR = 1e-5


class CircuitBuilder:
    """Builds a circuit. Each gate of the table is a method that takes angles and then qubits.

    >>> builder = CircuitBuilder(2)
    >>> theta = builder.parameter("theta")
    >>> circuit = builder.ry(2 * theta, 0).cx(0, 1).build()
    """

    def __init__(self, qubits: int) -> None:
        self._circuit = Circuit(whole_number(qubits, "the number of qubits"), [], [])
        self._indices: dict[str, int] = {}
        self._gates_before_readout = 0
        validate(self._circuit)

    @classmethod
    def from_circuit(cls, circuit: Circuit) -> Self:
        """A builder that extends a copy of `circuit`. `declared` gives its parameters."""
        return cls(circuit.qubits).extend(circuit)

    def extend(
        self, circuit: Circuit, qubits: Iterable[int] | None = None, prefix: str = ""
    ) -> Self:
        """Append a whole circuit, as `Circuit.compose` does."""
        longer = self._measured(self._circuit).compose(circuit, qubits, prefix)
        if longer.qubits > self._circuit.qubits:
            raise InputError(
                f"that needs {longer.qubits} qubits, and the builder has {self._circuit.qubits}"
            )
        self._circuit, self._gates_before_readout = longer, len(longer.gates)
        self._indices = {name: number for number, name in enumerate(longer.parameters)}
        return self

    def declared(self, name: str) -> Expression:
        """The parameter of this name, which the circuit has already."""
        if name not in self._indices:
            raise InputError(f"the circuit has no parameter {name!r}")
        return NamedParameter("parameter", (), self._indices[name], name)

    def parameter(self, name: str | None = None) -> Expression:
        """Declare the next parameter. Values are bound in the order of declaration.

        In another builder, the result stands for that builder's parameter of the same name.
        """
        names = self._circuit.parameters
        name = f"theta_{len(names)}" if name is None else name
        _check_names([name])
        if name in self._indices:
            raise InputError(f"the parameter {name!r} is declared twice")
        self._indices[name] = len(names)
        names.append(name)
        return NamedParameter("parameter", (), len(names) - 1, name)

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
        gate = _plain_gate(name, qubits, angles, controls, inverse, paulis, matrix)
        check_gate(gate, self._circuit.qubits, len(self._circuit.parameters))
        self._circuit.gates.append(_resolved(gate, self._indices))
        return self

    def __getattr__(self, name: str) -> Callable[..., "CircuitBuilder"]:
        if name not in GATES:
            raise AttributeError(f"there is no gate {name!r}")
        count = GATES[name].angles

        def add(*arguments: Any, **options: Any) -> CircuitBuilder:
            return self.add(name, arguments[count:], arguments[:count], **options)

        return add

    def build(self) -> Circuit:
        """The circuit so far. Gates that are added later do not change it."""
        circuit = self._circuit
        gates = [*map(_copied, circuit.gates)]
        built = Circuit(circuit.qubits, list(circuit.parameters), gates)
        return self._measured(built).with_spin_order(circuit.spin_order)

    def _measured(self, circuit: Circuit) -> Circuit:
        """Attach what the gates since the last `extend` have left of its measurements."""
        later = circuit.gates[self._gates_before_readout :]
        touched = (qubit for gate in later for qubit in gate.qubits)
        return circuit.with_readout(readout_after(self._circuit.readout, circuit.qubits, touched))


def checked_circuit(circuit: Circuit) -> Circuit:
    """A valid circuit with plain numbers, from one whose fields were set by hand.

    The circuit remembers its checked gates, so that the calls of a training loop cost little.
    """
    if not isinstance(circuit, Circuit):
        raise InputError(f"expected a Circuit, not a {type(circuit).__name__}")
    qubits = whole_number(circuit.qubits, "the number of qubits")
    result = Circuit(qubits, list(circuit.parameters), []).with_lines(circuit.find_line)
    validate(result.with_junction(circuit.junction))
    gates, key = list(circuit.gates), (qubits, tuple(result.parameters))
    old_key, old_gates, checked = vars(circuit).get("_checked", (None, [], []))
    if old_key != key or len(old_gates) != len(gates) or not all(map(is_, old_gates, gates)):
        checked, is_immutable = _checked_gates(gates, result)
        if is_immutable:
            vars(circuit)["_checked"] = key, gates, checked
    result.gates.extend(checked)
    return result.with_spin_order(circuit.spin_order).with_readout(circuit.readout)


def _checked_gates(gates: list[Gate], circuit: Circuit) -> tuple[list[Gate], bool]:
    """Also says whether none of the given gates can be changed in place."""
    indices = {name: number for number, name in enumerate(circuit.parameters)}
    checked, is_immutable = [], True
    for place, gate in enumerate(gates):
        try:
            if not isinstance(gate, Gate):
                raise InputError(f"expected a Gate, not a {type(gate).__name__}")
            is_plain = _is_plain(gate)
            is_immutable &= is_plain and gate.matrix is None
            gate = _copied(gate) if is_plain else _plain_gate(*astuple(gate))
            check_gate(gate, circuit.qubits, len(circuit.parameters))
            checked.append(_resolved(gate, indices))
        except InputError as error:
            raise InputError(f"gate {place}: {error}") from None
    return checked, is_immutable


def validate(circuit: Circuit) -> None:
    """Raise `InputError`, naming the gate, unless the circuit can be run."""
    check_width(circuit.qubits)
    if circuit.qubits < 1:
        raise InputError(f"a circuit has 1 to {MAX_QUBITS} qubits, not {circuit.qubits}")
    _check_names(circuit.parameters)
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


def _copied(gate: Gate) -> Gate:
    """Only its matrix can be changed in place."""
    return gate if gate.matrix is None else replace(gate, matrix=gate.matrix.copy())


def _resolved(gate: Gate, indices: Mapping[str, int]) -> Gate:
    if not gate.angles:
        return gate
    return replace(gate, angles=tuple(resolve_names(angle, indices) for angle in gate.angles))


def _check_unitary(gate: Gate) -> None:
    matrix, size = gate.matrix, 1 << len(gate.qubits)
    if not 1 <= len(gate.qubits) <= MAX_UNITARY_QUBITS:
        raise InputError(f"a unitary has 1 to {MAX_UNITARY_QUBITS} qubits, not {len(gate.qubits)}")
    if matrix is None or matrix.shape != (size, size):
        raise InputError(f"a unitary on {len(gate.qubits)} qubit(s) needs a {size} x {size} matrix")
    if not np.isfinite(matrix).all():
        raise InputError("an entry of the matrix is not a finite number")
    precise = matrix.astype(complex)
    error = np.abs(precise.conj().T @ precise - np.eye(size)).max()
    if not error <= _UNITARY_TOLERANCE:
        hint = "; it seems to be rounded or in single precision, so give it in double precision"
        raise InputError(
            f"the matrix is {error:.1e} from unitary, and {_UNITARY_TOLERANCE:.0e} is allowed"
            + (hint if error < _SINGLE_PRECISION_ERROR else "")
        )


def _check_names(names: list[str]) -> None:
    for name in names:
        if not isinstance(name, str):
            raise InputError(f"the name of a parameter must be a string, not {name!r:.60}")
    if len(set(names)) < len(names):
        raise InputError(f"two parameters are called {Counter(names).most_common(1)[0][0]!r}")


def _is_plain(gate: Gate) -> bool:
    """Whether the fields have the types that a stored circuit decodes to."""
    return (
        {type(gate.qubits), type(gate.angles), type(gate.controls)} == {tuple}
        and type(gate.name) is type(gate.paulis) is str
        and type(gate.inverse) is bool
        and set(map(type, gate.qubits)) <= {int}
        and set(map(type, gate.angles)) <= {float, Expression}
        and all(map(_is_plain_control, gate.controls))
        and (gate.matrix is None or _is_plain_matrix(gate.matrix))
    )


def _is_plain_control(control: object) -> bool:
    return type(control) is tuple and list(map(type, control)) == [int, int]


def _is_plain_matrix(matrix: object) -> bool:
    return type(matrix) is np.ndarray and matrix.dtype.kind in "ifc"


def _plain_gate(
    name: str,
    qubits: Iterable[int],
    angles: Iterable[Angle],
    controls: Mapping[int, int] | Iterable[tuple[int, int]],
    inverse: bool,
    paulis: str,
    matrix: ArrayLike | None,
) -> Gate:
    if isinstance(qubits, Set) or isinstance(angles, Set):
        raise InputError(f"{name} needs its qubits and angles in order, and a set has none")
    if not isinstance(paulis, str):
        raise InputError(f'`paulis` is one string such as "XZY", not {paulis!r:.60}')
    if not isinstance(inverse, int | np.integer | np.bool_) or inverse not in (False, True):
        raise InputError(f"`inverse` is True or False, not {inverse!r:.60}")
    pairs = controls.items() if isinstance(controls, Mapping) else controls
    try:
        plain_controls = tuple((index(qubit), index(value)) for qubit, value in pairs)
    except (TypeError, ValueError):
        raise InputError(
            f"the controls of {name} are whole qubits with their values, such as {{3: 1}}"
        ) from None
    try:
        plain_qubits, plain_angles = tuple(map(index, qubits)), tuple(map(as_angle, angles))
    except (TypeError, ValueError) as error:
        raise InputError(f"{name} needs whole qubits and real angles: {error}") from None
    if matrix is not None:
        number_array(matrix, "the entries of the matrix")
    entries = None if matrix is None else np.array(matrix, complex)
    return Gate(
        str(name), plain_qubits, plain_angles, plain_controls, bool(inverse), str(paulis), entries
    )
