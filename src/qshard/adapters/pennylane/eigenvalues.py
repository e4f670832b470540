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

from qshard.adapters.pennylane.autodiff import as_array
from qshard.adapters.pennylane.observables import Moment, pauli_terms
from qshard.arrays import Ints

WireBits: TypeAlias = Mapping[Hashable, Ints]
"""For each wire, its bit in each state."""

_MOST_DIAGONALISED_WIRES = 14
_PAULIS = {"X": qml.X, "Y": qml.Y, "Z": qml.Z}


class Spectrum(NamedTuple):
    """After `gates`, the observable is diagonal. A constant's `values` are one number."""

    gates: list[Any]
    values: Callable[[WireBits], Any]


def spectrum_of(observable: Any) -> Spectrum:
    if isinstance(observable, Moment):
        base, centre, power = observable.hyperparameters.values()
        inner = spectrum_of(base)
        return Spectrum(inner.gates, lambda bits: (np.real(inner.values(bits)) - centre) ** power)
    if (found := _in_one_pauli_basis(observable)) is not None:
        return found
    if isinstance(observable, qml.ops.SProd):
        inner, scalar = spectrum_of(observable.base), as_array(observable.scalar)
        return Spectrum(inner.gates, lambda bits: scalar * inner.values(bits))
    if isinstance(observable, qml.ops.Adjoint | qml.ops.Pow | qml.ops.Controlled):
        return _through_modifier(observable, spectrum_of(observable.base))
    wires = observable.wires
    if isinstance(observable, qml.ops.Sum | qml.ops.Prod):
        if not observable.has_overlapping_wires:
            parts = list(map(spectrum_of, observable.operands))
            join: Any = sum if isinstance(observable, qml.ops.Sum) else math.prod
            gates = [gate for part in parts for gate in part.gates]
            return Spectrum(gates, lambda bits: join(part.values(bits) for part in parts))
        groups = [{w for op in group for w in op.wires} for group in observable.overlapping_ops]
        if (width := max(map(len, groups))) > _MOST_DIAGONALISED_WIRES:
            raise DeviceError(
                f"sampling this observable needs the eigenvectors of a matrix on {width} wires, "
                f"and the limit is {_MOST_DIAGONALISED_WIRES}; take its expval, or use no shots"
            )
    if isinstance(observable, qml.Projector) and len(observable.data[0]) == len(wires):
        state = dict(zip(wires, as_array(observable.data[0]), strict=True))
        return Spectrum([], lambda bits: 1.0 * math.prod(bits[w] == b for w, b in state.items()))
    gates, listed = observable.diagonalizing_gates(), as_array(observable.eigvals())
    return Spectrum(gates, lambda bits: listed[index_of(bits, wires)])


def _through_modifier(observable: Any, inner: Spectrum) -> Spectrum:
    """PennyLane's eigenvalues of a controlled operator ignore its control values."""

    def values(bits: WireBits) -> Any:
        own = inner.values(bits)
        if isinstance(observable, qml.ops.Adjoint):
            return np.conj(own)
        if isinstance(observable, qml.ops.Pow):
            return np.emath.power(own, observable.z)
        pairs = zip(observable.control_wires, observable.control_values, strict=True)
        return np.where(math.prod(bits[wire] == value for wire, value in pairs), own, 1.0)

    return Spectrum(inner.gates, values)


def index_of(bits: WireBits, wires: Any) -> Any:
    """With the first wire as the highest bit."""
    return sum(bits[wire] << place for place, wire in enumerate(reversed(wires.labels)))


def _in_one_pauli_basis(observable: Any) -> Spectrum | None:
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

    return Spectrum(gates, values)
