"""An observable's eigenbasis, and its eigenvalue for each sampled state.

PennyLane lists all 2^n eigenvalues, which no memory holds for a wide observable. Here only the
factors and terms that are true matrices are listed.
"""

import math
from collections.abc import Callable, Hashable, Mapping
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import pennylane as qml
from pennylane.exceptions import DeviceError
from scipy.linalg import schur

from qshard.adapters.pennylane.autodiff import as_array
from qshard.adapters.pennylane.constants import with_constants_on_wires
from qshard.adapters.pennylane.observables import Moment, pauli_terms
from qshard.adapters.pennylane.recording import unrecorded
from qshard.arrays import Ints

WireBits: TypeAlias = Mapping[Hashable, Ints]
"""For each wire, its bit in each state."""

_MOST_DIAGONALISED_WIRES = 14
_ROUNDING = 1e-12
_PAULIS = {"X": qml.X, "Y": qml.Y, "Z": qml.Z}


class Eigenbasis(NamedTuple):
    """The `gates` that make an observable diagonal, and its eigenvalues.

    A constant's `values` are one number.
    """

    gates: list[Any]
    values: Callable[[WireBits], Any]


def spectrum_of(observable: Any) -> Eigenbasis:
    if isinstance(observable, Moment):
        base, centre, power = observable.hyperparameters.values()
        inner = spectrum_of(base)
        return Eigenbasis(inner.gates, lambda bits: (np.real(inner.values(bits)) - centre) ** power)
    if (found := _in_one_pauli_basis(observable)) is not None:
        return found
    if isinstance(observable, qml.ops.SProd):
        inner, scalar = spectrum_of(observable.base), as_array(observable.scalar)
        return Eigenbasis(inner.gates, lambda bits: scalar * inner.values(bits))
    if isinstance(observable, qml.ops.Adjoint | qml.ops.Pow | qml.ops.Controlled):
        return _through_modifier(observable, spectrum_of(observable.base))
    if isinstance(observable, qml.ops.Exp):
        inner, factor = spectrum_of(observable.base), as_array(observable.coeff)
        return Eigenbasis(inner.gates, lambda bits: np.exp(factor * inner.values(bits)))
    if isinstance(observable, qml.ops.Sum | qml.ops.Prod):
        is_sum = isinstance(observable, qml.ops.Sum)
        parts = [_of_overlapping(group, is_sum) for group in observable.overlapping_ops]
        join: Any = sum if is_sum else math.prod
        gates = [gate for part in parts for gate in part.gates]
        return Eigenbasis(gates, lambda bits: join(part.values(bits) for part in parts))
    wires = observable.wires
    if isinstance(observable, qml.Projector) and len(observable.data[0]) == len(wires):
        state = dict(zip(wires, as_array(observable.data[0]), strict=True))
        return Eigenbasis([], lambda bits: 1.0 * math.prod(bits[w] == b for w, b in state.items()))
    gates, listed = observable.diagonalizing_gates(), as_array(observable.eigvals())
    return Eigenbasis(gates, lambda bits: listed[index_of(bits, wires)])


def _of_overlapping(operands: list[Any], is_sum: bool) -> Eigenbasis:
    """Diagonalise the operands' sum or product.

    PennyLane's eigenvectors are orthogonal only for some of those.
    """
    if len(operands) == 1:
        return spectrum_of(operands[0])
    with unrecorded():
        whole = (qml.ops.Sum if is_sum else qml.ops.Prod)(*operands)
    if (width := len(wires := whole.wires)) > _MOST_DIAGONALISED_WIRES:
        raise DeviceError(
            f"sampling this observable needs the eigenvectors of a matrix on {width} wires, "
            f"and the limit is {_MOST_DIAGONALISED_WIRES}; take its expval, or use no shots"
        )
    matrix = as_array(with_constants_on_wires(whole).matrix())
    rounding = _ROUNDING * abs(matrix).max()
    if whole.is_verified_hermitian or abs(matrix - matrix.conj().T).max() <= rounding:
        listed, vectors = np.linalg.eigh(matrix)
    else:
        triangle, vectors = schur(matrix, output="complex")
        listed = triangle.diagonal()
        if abs(np.triu(triangle, 1)).max() > rounding:
            raise DeviceError(f"{whole} cannot be sampled, since it has no orthogonal eigenbasis")
    gates = [qml.QubitUnitary(vectors.conj().T, wires)]
    return Eigenbasis(gates, lambda bits: listed[index_of(bits, wires)])


def _through_modifier(observable: Any, inner: Eigenbasis) -> Eigenbasis:
    """PennyLane's eigenvalues of a controlled operator ignore its control values."""

    def values(bits: WireBits) -> Any:
        own = inner.values(bits)
        if isinstance(observable, qml.ops.Adjoint):
            return np.conj(own)
        if isinstance(observable, qml.ops.Pow):
            return np.emath.power(own, observable.z)
        pairs = zip(observable.control_wires, observable.control_values, strict=True)
        return np.where(math.prod(bits[wire] == value for wire, value in pairs), own, 1.0)

    return Eigenbasis(inner.gates, values)


def index_of(bits: WireBits, wires: Any) -> Any:
    """Combine the wires' bits into an index, with the first wire as the highest bit."""
    return sum(bits[wire] << place for place, wire in enumerate(reversed(wires.labels)))


def _in_one_pauli_basis(observable: Any) -> Eigenbasis | None:
    if (terms := pauli_terms(observable)) is None:
        return None
    letters = dict.fromkeys(pair for word in terms for pair in word.items())
    if len(letters) > len({wire for wire, _ in letters}):
        return None
    gates = [gate for wire, p in letters for gate in _PAULIS[p].compute_diagonalizing_gates(wire)]
    weights = np.real_if_close(np.array([*terms.values()]) + 0.0)

    def values(bits: WireBits) -> Any:
        signs = (1 - 2 * (sum(bits[wire] for wire in word) & 1) for word in terms)
        return sum(weight * sign for weight, sign in zip(weights, signs, strict=True))

    return Eigenbasis(gates, values)
