"""Shortens a tape on its way to the device.

PennyLane walks every gate and every term several times between preprocessing and execution, which
for a long tape takes longer than the step.
"""

from collections.abc import Iterable, Iterator
from itertools import groupby, islice
from numbers import Number
from typing import Any

import numpy as np
import pennylane as qml
from pennylane.devices.preprocess import null_postprocessing
from pennylane.measurements import ExpectationMP, VarianceMP

from qshard.adapters.pennylane.gates import PACKABLE_NAMES, Gates
from qshard.adapters.pennylane.observables import Moment
from qshard.adapters.pennylane.recording import unrecorded

_PACKABLE_TYPES = {getattr(qml, name) for name in PACKABLE_NAMES}
_SHORTEST_PACKED = 64
"""Shorter runs of gates stay readable in PennyLane's drawings."""


@qml.transform  # type: ignore[untyped-decorator]
def pack_gates(tape: Any) -> Any:
    """Long runs of plain gates become one operation, with the same numbers in the same order."""
    operations: list[Any] = []
    for packable, group in groupby(map(_row, tape.operations), lambda row: row[1] is not None):
        rows = list(group)
        if packable and len(rows) >= _SHORTEST_PACKED:
            operations.append(_packed(rows))
        else:
            operations += [op for op, _ in rows]
    if len(operations) == len(tape.operations):
        return (tape,), null_postprocessing
    return (_with(tape, operations, tape.measurements, tape.trainable_params),), null_postprocessing


@qml.transform  # type: ignore[untyped-decorator]
def hide_terms(tape: Any) -> Any:
    """Pauli sums whose coefficients are plain numbers become observables with no parameters."""
    if tape.shots or not all(map(_has_fixed_terms, tape.measurements)):
        return (tape,), null_postprocessing
    with unrecorded():
        wanted = [_hidden(each) for each in tape.measurements]
    in_gates = sum(len(op.data) for op in tape.operations)
    trainable = [slot for slot in tape.trainable_params if slot < in_gates]
    return (_with(tape, tape.operations, wanted, trainable),), null_postprocessing


def _row(op: Any) -> tuple[Any, tuple[Any, ...] | None]:
    """The operation, and its numbers if it can be packed. A batch of numbers cannot."""
    if type(op) not in _PACKABLE_TYPES:
        return op, None
    numbers = op.data
    for number in numbers:
        if getattr(number, "ndim", 0):
            return op, None
    return op, numbers


def _packed(rows: list[Any]) -> Gates:
    places: dict[Any, int] = {}
    known: dict[tuple[Any, ...], tuple[int, ...]] = {}
    gates, all_numbers = [], []
    for op, numbers in rows:
        # A controlled gate's `wires` are merged anew at every reading, which is slow.
        is_controlled = hasattr(op, "target_wires")
        wires = (
            op.control_wires.labels + op.target_wires.labels if is_controlled else op.wires.labels
        )
        if (own := known.get(wires)) is None:
            own = known[wires] = tuple([places.setdefault(wire, len(places)) for wire in wires])
        gates.append((op.name, own, len(numbers)))
        all_numbers += numbers
    with unrecorded():
        return Gates(*all_numbers, wires=list(places), gates=tuple(gates))


def unpacked(operations: Iterable[Any]) -> Iterator[Any]:
    """The inverse of `pack_gates`."""
    for op in operations:
        if not isinstance(op, Gates):
            yield op
            continue
        numbers, labels = iter(op.data), op.wires.labels
        for name, places, count in op.hyperparameters["gates"]:
            yield getattr(qml, name)(*islice(numbers, count), wires=[labels[k] for k in places])


def _has_fixed_terms(measurement: Any) -> bool:
    if not isinstance(measurement, ExpectationMP | VarianceMP) or measurement.obs is None:
        return False
    if (sentence := measurement.obs.pauli_rep) is None:
        return False
    return all(issubclass(kind, Number | np.ndarray) for kind in set(map(type, sentence.values())))


def _hidden(measurement: Any) -> Any:
    is_sum = len(measurement.obs.pauli_rep) > 1 or measurement.obs.data
    if not is_sum:
        return measurement
    return type(measurement)(Moment(measurement.obs, 0.0, 1))


def _with(tape: Any, operations: Any, measurements: Any, trainable: Any) -> Any:
    return type(tape)(operations, measurements, tape.shots, trainable)
