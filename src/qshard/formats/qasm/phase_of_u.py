"""Tells from a file's own definition of X or CX which phase it gives `U`.

The specification's `U(pi, 0, pi)` is iX, and Qiskit's is X. A gate that is named CX is a CNOT.
"""

import math
from collections.abc import Mapping

from qshard.formats.qasm.inlining import GateCall, GateDefinition, Inliner
from qshard.model.circuit import Gate

_NAMES_OF_CX = "cx", "CX", "cnot", "CNOT"
_FLIP = math.pi, 0.0, math.pi


def as_named(name: str, body: list[GateCall]) -> list[GateCall]:
    """Return a definition's body, with a CNOT for the `ctrl @ U(pi, 0, pi)` of one named so."""
    is_cnot = name in _NAMES_OF_CX and body == [GateCall("U", _FLIP, (1,), ((0, 1),))]
    return [GateCall("u", _FLIP, (1,), ((0, 1),))] if is_cnot else body


def has_specified_phase(definitions: Mapping[str, GateDefinition | None]) -> bool | None:
    """Tell whether the file's X or CX needs the specification's phase, if either shows it."""
    for name in *_NAMES_OF_CX, "x", "X":
        qubits, controls = ((0, 1), ()) if name in _NAMES_OF_CX else ((1,), ((0, 1),))
        if (gate := definitions.get(name)) and (gate.angles, gate.qubits) == (0, len(qubits)):
            call = GateCall(gate, (), qubits, controls)
            fitting = [each for each in (True, False) if _is_cnot(call, each)]
            if fitting == [True] or (fitting == [False] and not controls):  # Either U is a NOT.
                return fitting[0]
    return None


def _is_cnot(call: GateCall, specified_phases: bool) -> bool:
    inliner = Inliner(specified_phases)
    inliner.add(call)
    others = [gate for gate in inliner.gates if gate.name != "gphase"]
    phases = [gate.angles[0] for gate in inliner.gates if gate.name == "gphase" and gate.controls]
    return others == [Gate("U", (1,), _FLIP, controls=((0, 1),))] and sum(phases) == 0
