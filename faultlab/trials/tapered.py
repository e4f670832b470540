"""Other trials, on a full vector that leaves out a qubit for each of two parities."""

from collections.abc import Callable
from typing import Any

from faultlab.record import Concluded, only
from faultlab.rig.lab import Lab


def on_a_tapered_vector(lab: Lab, trial: Callable[..., None], **options: Any) -> None:
    """The `options` name the workload `parities`. Irrep storage tapers it whatever the forecast."""
    lab.storage = "irrep"
    trial(lab, **options)
    status = only(Concluded, lab.recorder.entries)[-1].found.status
    shape = status["manifest"]["state"]["shape"]
    lab.observe(1, "two qubits are tapered", len(shape.get("tapering", ())) == 2)
