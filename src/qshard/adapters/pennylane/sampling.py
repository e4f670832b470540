"""Measurements with shots: which can share samples, and their results."""

import math
from collections.abc import Hashable, Sequence
from functools import cache
from typing import Any, NamedTuple, TypeAlias, cast

import numpy as np
import pennylane as qml
from pennylane import measurements as kinds
from pennylane.exceptions import DeviceError, DiagGatesUndefinedError

from qshard.adapters.backend import tally_of
from qshard.adapters.pennylane.autodiff import as_array
from qshard.adapters.pennylane.eigenvalues import Eigenbasis, index_of, spectrum_of
from qshard.adapters.pennylane.gates import GATE_TYPES
from qshard.adapters.pennylane.sampled_sums import TermGroup
from qshard.arrays import Ints
from qshard.rank.queries import Tally
from qshard.state.layout import members_of

WireRotation: TypeAlias = tuple[str, Hashable]
"""The name of a rotation, and its wire."""

_TO_X: tuple[object, ...] = ("Hadamard",)
_TO_Y: tuple[object, ...] = "PauliZ", "S", "Hadamard"
_PAULI_BASES: dict[tuple[object, ...], dict[str, float]] = {
    (): {},
    _TO_X: {"ry": -math.pi / 2},
    _TO_Y: {"rz": -math.pi / 2, "ry": -math.pi / 2},
}
_FIXED_NAMES = {name for names in _PAULI_BASES for name in names}
_MOST_LISTED_WIRES = 24


class Sampled(NamedTuple):
    """A measurement, and its observable's spectrum if its result is made of eigenvalues."""

    measurement: Any
    spectrum: Eigenbasis | None

    @classmethod
    def of(cls, measurement: Any) -> "Sampled":
        if measurement.obs is None or isinstance(measurement, kinds.ProbabilityMP):
            return cls(measurement, None)
        try:
            return cls(measurement, spectrum_of(measurement.obs))
        except DiagGatesUndefinedError:
            raise _without_eigenbasis(measurement) from None

    def basis_change(self) -> Any:
        try:
            return self.spectrum.gates if self.spectrum else self.measurement.diagonalizing_gates()
        except DiagGatesUndefinedError:
            raise _without_eigenbasis(self.measurement) from None


def _without_eigenbasis(measurement: Any) -> Exception:
    error: Exception = DeviceError(
        f"{measurement} cannot be sampled, since its eigenbasis is not known; "
        "give the observable as a sum of Pauli strings, or use no shots"
    )
    return error


class BasisGroup(NamedTuple):
    """Measurements that need the same gates on the wires they share."""

    basis: dict[Hashable, tuple[object, ...]]
    gates: list[Any]
    members: list[int]


def rotations_for(group: BasisGroup | TermGroup, wires: Any) -> dict[WireRotation, float] | None:
    """Find the rotations into the group's basis, if that is X, Y or Z on each wire."""
    if isinstance(group, TermGroup):
        flipped = members_of(group.x)
        basis = {wires.labels[k]: _TO_Y if (group.z >> k) & 1 else _TO_X for k in flipped}
    elif all(names in _PAULI_BASES for names in group.basis.values()):
        basis = group.basis
    else:
        return None
    return {
        (name, wire): angle
        for wire, names in basis.items()
        for name, angle in _PAULI_BASES[names].items()
    }


def group_by_basis(wanted: Sequence[Sampled]) -> list[BasisGroup]:
    groups: list[BasisGroup] = []
    everywhere = {wire for each in wanted for wire in each.measurement.wires}
    for number, each in enumerate(wanted):
        gates, measurement = each.basis_change(), each.measurement
        basis: dict[Hashable, tuple[object, ...]] = dict.fromkeys(
            measurement.wires or everywhere, ()
        )
        for gate in gates:
            is_fixed = type(gate) in GATE_TYPES and gate.name in _FIXED_NAMES
            key = gate.name if is_fixed else (gate.wires, as_array(qml.matrix(gate)).tobytes())
            for wire in gate.wires:
                basis[wire] += (key,)
        fitting = (g for g in groups if all(g.basis.get(w, b) == b for w, b in basis.items()))
        if (group := next(fitting, None)) is None:
            groups.append(group := BasisGroup({}, [], []))
        group.gates.extend(gate for gate in gates if gate.wires[0] not in group.basis)
        group.basis.update(basis)
        group.members.append(number)
    return groups


def as_tally(drawn: Ints | Tally) -> Tally:
    return drawn if isinstance(drawn, Tally) else tally_of(drawn)


def results_of(wanted: Sequence[Sampled], drawn: Ints | Tally, wires: Any) -> list[Any]:
    """Compute the results of measurements in one basis.

    They get a tally only if they all follow from one.
    """
    tally = cache(lambda: as_tally(drawn))
    rows = cache(lambda: _as_rows(cast(Ints, drawn), len(wires)))

    def result(measurement: Any, spectrum: Eigenbasis | None) -> Any:
        if follows_from_tally(measurement):
            return _from_tally(measurement, spectrum, tally(), wires)
        if spectrum is None or type(measurement) is not kinds.SampleMP:
            return measurement.process_samples(rows(), wires)
        values = _eigenvalues(measurement, spectrum, cast(Ints, drawn), wires)
        return values.astype(measurement._dtype or values.dtype)

    return [result(*each) for each in wanted]


def _as_rows(states: Ints, qubits: int) -> Ints:
    """A bit for each qubit."""
    octets = states.astype("<i8", copy=False).view(np.uint8).reshape(-1, 8)
    return np.unpackbits(octets, axis=1, count=max(qubits, 1), bitorder="little").astype(np.int64)


def follows_from_tally(measurement: Any) -> bool:
    """Whether the order of the samples does not matter, and PennyLane need not see each."""
    if measurement.mv is not None or not (measurement.wires or measurement.obs is not None):
        return False
    if type(measurement) is kinds.CountsMP:
        return measurement.obs is not None or measurement.eigvals() is None
    return type(measurement) in (kinds.ExpectationMP, kinds.VarianceMP, kinds.ProbabilityMP)


def _from_tally(measurement: Any, spectrum: Eigenbasis | None, tally: Tally, wires: Any) -> Any:
    shots, width = tally.counts.sum(), len(measurement.wires)
    if isinstance(measurement, kinds.CountsMP):
        return _counts(measurement, spectrum, tally, wires)
    if isinstance(measurement, kinds.ProbabilityMP):
        outcomes = _eigenvalues(measurement, None, tally.indices, wires)
        return np.bincount(outcomes, tally.counts, 1 << width) / shots
    values = _eigenvalues(measurement, spectrum, tally.indices, wires)
    if spectrum is None:
        values = np.asarray(measurement.eigvals())[values]
    mean = (values * tally.counts).sum() / shots
    if isinstance(measurement, kinds.ExpectationMP):
        return mean
    return (np.abs(values - mean) ** 2 * tally.counts).sum() / shots


def _counts(measurement: Any, spectrum: Eigenbasis | None, tally: Tally, wires: Any) -> Any:
    values, width = (
        _eigenvalues(measurement, spectrum, tally.indices, wires),
        len(measurement.wires),
    )
    seen, places = np.unique(values, return_inverse=True)
    counts = np.bincount(places, tally.counts, len(seen)).astype(np.int64)
    found = dict(zip(seen, counts, strict=True))
    if measurement.all_outcomes:
        if width > _MOST_LISTED_WIRES:
            raise DeviceError(
                f"all_outcomes lists the states of up to {_MOST_LISTED_WIRES} wires, not {width}"
            )
        backwards = qml.wires.Wires(measurement.wires.labels[::-1])
        possible = _eigenvalues(measurement, spectrum, np.arange(1 << width), backwards)
        found = dict.fromkeys(possible, np.int64(0)) | found
    return found if spectrum else {f"{state:0{width}b}": count for state, count in found.items()}


def _eigenvalues(measurement: Any, spectrum: Eigenbasis | None, states: Ints, wires: Any) -> Any:
    """One for each state. Without a spectrum it is the number that the measured wires spell."""
    bits = {wire: (states >> wires.index(wire)) & 1 for wire in measurement.wires}
    values = spectrum.values(bits) if spectrum else index_of(bits, measurement.wires)
    return np.broadcast_to(values, states.shape)
