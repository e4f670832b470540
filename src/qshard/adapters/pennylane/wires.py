"""Which wires a tape has, and in which order. That is settled before any gate is decomposed."""

from collections.abc import Iterable, Iterator
from copy import copy
from typing import Any

import pennylane as qml
from pennylane.devices import default_qubit, preprocess
from pennylane.devices.preprocess import null_postprocessing

from qshard.adapters.pennylane.recording import unrecorded


class SettledTape(qml.tape.QuantumScript):  # type: ignore[misc]
    """Derived from a tape whose wires were checked, so it may have some that the device lacks."""


@qml.transform  # type: ignore[untyped-decorator]
def settle_wires(tape: Any, wires: Any = None) -> Any:
    """Allocates wires, defers measurements, and gives "all wires" to measurements that name none.

    The wires that deferring adds need not be among the device's.
    """
    if isinstance(tape, SettledTape):
        return (tape,), null_postprocessing
    [tape], _ = allocate_wires(tape, wires)
    [tape], _ = preprocess.validate_device_wires(tape, wires, name="qshard.qubit")
    with unrecorded():
        return qml.defer_measurements(_with_all_wires(tape), allow_postselect=False)


@qml.transform  # type: ignore[untyped-decorator]
def allocate_wires(tape: Any, wires: Any = None) -> Any:
    if any(op.name == "Allocate" for op in tape.operations):
        with unrecorded():
            return preprocess.device_resolve_dynamic_wires(tape, wires, allow_resets=False)
    return (tape,), null_postprocessing


def _with_all_wires(tape: Any) -> Any:
    if not any(map(names_no_wire, tape.measurements)):
        return tape
    wires = all_wires(tape.operations, tape.measurements)
    wanted = [copy(each) if names_no_wire(each) else each for each in tape.measurements]
    for each in filter(names_no_wire, wanted):
        each._wires = wires
    return type(tape)(tape.operations, wanted, tape.shots, tape.trainable_params)


def all_wires(operations: Iterable[Any], measurements: Iterable[Any]) -> Any:
    """In the order that `default.qubit` gives them if it has none of its own."""
    with unrecorded():
        kept = list(_as_on_default_qubit(operations, is_start=True))
        [seen], _ = allocate_wires(qml.tape.QuantumScript(kept, measurements))
        places = dict(zip(seen.wires, seen.map_to_standard_wires().wires, strict=True))
    return qml.wires.Wires(sorted(places, key=places.__getitem__))


def names_no_wire(measurement: Any) -> bool:
    return measurement.obs is None and not measurement.wires


def _as_on_default_qubit(operations: Iterable[Any], is_start: bool = False) -> Iterator[Any]:
    """It reads the wires from what is left of a circuit once its templates are decomposed."""
    for place, op in enumerate(operations):
        is_state = is_start and place == 0 and isinstance(op, qml.operation.StatePrepBase)
        is_whole = is_state or isinstance(op, qml.ops.Pow) or default_qubit.stopping_condition(op)
        if is_whole or isinstance(op, qml.Snapshot) or not op.has_decomposition:
            yield op
        else:
            yield from _as_on_default_qubit(op.decomposition())
