"""Measurements with shots: which can share samples, and their results."""

import math
from collections.abc import Hashable, Mapping, Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from pennylane import measurements as kinds
from pennylane.exceptions import DeviceError, DiagGatesUndefinedError
from pennylane.ops import Prod, X, Y, Z

from qshard.adapters.backend import tally_of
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


class BasisGroup(NamedTuple):
    """Measurements that need the same gates on the wires they share."""

    basis: dict[Hashable, tuple[object, ...]]
    gates: list[Any]
    members: list[int]


def rotations_for(group: BasisGroup | TermGroup, wires: Any) -> dict[WireRotation, float] | None:
    """Those that give the probabilities of the group's basis, if that is X, Y or Z on each wire."""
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


def group_by_basis(wanted: Mapping[int, Any]) -> list[BasisGroup]:
    groups: list[BasisGroup] = []
    everywhere = {wire for each in wanted.values() for wire in each.wires}
    for number, measurement in wanted.items():
        try:
            gates = measurement.diagonalizing_gates()
        except DiagGatesUndefinedError:
            raise DeviceError(
                f"{measurement} cannot be sampled, since its eigenbasis is not known; "
                "give the observable as a sum of Pauli strings, or use no shots"
            ) from None
        basis: dict[Hashable, tuple[object, ...]] = dict.fromkeys(
            measurement.wires or everywhere, ()
        )
        for gate in gates:
            for wire in gate.wires:
                basis[wire] += (gate.name if gate.name in _FIXED_NAMES else hash(gate),)
        fitting = (g for g in groups if all(g.basis.get(w, b) == b for w, b in basis.items()))
        if (group := next(fitting, None)) is None:
            groups.append(group := BasisGroup({}, [], []))
        group.gates.extend(gate for gate in gates if gate.wires[0] not in group.basis)
        group.basis.update(basis)
        group.members.append(number)
    return groups


def as_tally(drawn: Ints | Tally) -> Tally:
    return drawn if isinstance(drawn, Tally) else tally_of(drawn)


def results_of(wanted: Sequence[Any], drawn: Ints | Tally, wires: Any) -> list[Any]:
    """Of measurements in one basis. They get a tally only if they all follow from one."""
    if isinstance(drawn, Tally) or all(map(follows_from_tally, wanted)):
        tally = as_tally(drawn)
        return [_from_tally(each, tally, wires) for each in wanted]
    rows = _as_rows(drawn, len(wires))
    return [each.process_samples(rows, wires) for each in wanted]


def _as_rows(states: Ints, qubits: int) -> Ints:
    """A bit for each qubit."""
    octets = states.astype("<i8", copy=False).view(np.uint8).reshape(-1, 8)
    return np.unpackbits(octets, axis=1, count=max(qubits, 1), bitorder="little").astype(np.int64)


def follows_from_tally(measurement: Any) -> bool:
    """Whether the order of the samples does not matter, and PennyLane need not see each."""
    if measurement.mv is not None or not measurement.wires:
        return False
    if type(measurement) is kinds.CountsMP:
        return measurement.obs is None and measurement.eigvals() is None
    return type(measurement) in (kinds.ExpectationMP, kinds.VarianceMP, kinds.ProbabilityMP)


def _from_tally(measurement: Any, tally: Tally, wires: Any) -> Any:
    outcomes, width = np.zeros_like(tally.indices), len(measurement.wires)
    for qubit in wires.indices(measurement.wires):
        outcomes = (outcomes << 1) | ((tally.indices >> qubit) & 1)
    shots = tally.counts.sum()
    if isinstance(measurement, kinds.ProbabilityMP):
        return np.bincount(outcomes, tally.counts, 1 << width) / shots
    if isinstance(measurement, kinds.CountsMP):
        seen, places = np.unique(outcomes, return_inverse=True)
        if measurement.all_outcomes:
            seen, places = np.arange(1 << width), outcomes
        counts = np.bincount(places, tally.counts, len(seen)).astype(np.int64)
        return dict(zip(map(f"{{:0{width}b}}".format, seen.tolist()), counts, strict=True))
    values = _eigenvalues(measurement, outcomes)
    mean = (values * tally.counts).sum() / shots
    if isinstance(measurement, kinds.ExpectationMP):
        return mean
    return (np.abs(values - mean) ** 2 * tally.counts).sum() / shots


def _eigenvalues(measurement: Any, outcomes: Ints) -> Any:
    """PennyLane lists all of them, which no memory holds for a wide Pauli string."""
    observable = measurement.obs
    factors = observable.operands if isinstance(observable, Prod) else [observable]
    if len(factors) == len(measurement.wires) and all(isinstance(f, X | Y | Z) for f in factors):
        return 1.0 - 2 * (np.bitwise_count(outcomes) & 1)
    return np.asarray(measurement.eigvals())[outcomes]
