"""`qml.snapshots`, with a circuit for each snapshot that has all the wires of the whole one."""

from copy import copy
from typing import Any

import pennylane as qml
from pennylane.devices.preprocess import null_postprocessing

from qshard.adapters.pennylane.wires import all_wires, names_no_wire


@qml.transform  # type: ignore[untyped-decorator]
def take_snapshots(tape: Any, device: Any) -> Any:
    """The results go to the debugger that PennyLane lends the device during `qml.snapshots`."""
    debugger = device._debugger
    if debugger is None or not any(isinstance(op, qml.Snapshot) for op in tape.operations):
        return (tape,), null_postprocessing
    gates, found = [], dict[Any, list[Any]]()
    for op in tape.operations:
        if not isinstance(op, qml.Snapshot):
            gates.append(op)
            continue
        wanted, shots = copy(op.hyperparameters["measurement"]), op.hyperparameters["shots"]
        if names_no_wire(wanted):
            wanted._wires = device.wires or all_wires(tape.operations, [])
        so_far = qml.tape.QuantumScript(
            gates, [wanted], tape.shots if shots == "workflow" else shots
        )
        found.setdefault(op.tag, []).extend(qml.execute([so_far], device, "best"))
    debugger.snapshots |= {tag: each if each[1:] else each[0] for tag, each in found.items()}
    return (type(tape)(gates, tape.measurements, tape.shots),), null_postprocessing
