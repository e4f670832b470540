"""Checks the gates and parameter names that a user gave, and gives their fields plain types."""

from collections import Counter
from collections.abc import Iterable, Mapping, Set
from operator import index

import numpy as np
from msgspec.structs import astuple, replace
from numpy.typing import ArrayLike

from qshard.errors import InputError
from qshard.model.expression import (
    Angle,
    Expression,
    as_angle,
    check_angle,
    resolve_names,
)
from qshard.model.gate import Gate
from qshard.model.gates import GATES, MAX_UNITARY_QUBITS, string_qubits
from qshard.model.numbers import number_array

_UNITARY_TOLERANCE = 1e-11
_SINGLE_PRECISION_ERROR = 1e-5


def checked_gates(gates: list[Gate], qubits: int, names: list[str]) -> tuple[list[Gate], bool]:
    """Return valid, plain gates, and whether none of the given ones can be changed in place."""
    indices = {name: number for number, name in enumerate(names)}
    checked, is_immutable = [], True
    for place, gate in enumerate(gates):
        try:
            if not isinstance(gate, Gate):
                raise InputError(f"expected a Gate, not a {type(gate).__name__}")
            is_plain = _is_plain(gate)
            is_immutable &= is_plain and gate.matrix is None
            gate = copied(gate) if is_plain else plain_gate(*astuple(gate))
            check_gate(gate, qubits, len(names))
            checked.append(resolved(gate, indices))
        except InputError as error:
            raise InputError(f"gate {place}: {error}") from None
    return checked, is_immutable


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


def check_names(names: list[str]) -> None:
    for name in names:
        if not isinstance(name, str):
            raise InputError(f"the name of a parameter must be a string, not {name!r:.60}")
    if len(set(names)) < len(names):
        raise InputError(f"two parameters are called {Counter(names).most_common(1)[0][0]!r}")


def copied(gate: Gate) -> Gate:
    """Copy the gate's matrix, which alone can be changed in place."""
    return gate if gate.matrix is None else replace(gate, matrix=gate.matrix.copy())


def resolved(gate: Gate, indices: Mapping[str, int]) -> Gate:
    if not gate.angles:
        return gate
    return replace(gate, angles=tuple(resolve_names(angle, indices) for angle in gate.angles))


def plain_gate(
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
