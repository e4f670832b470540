"""Renumbers the spin orbitals of a circuit, with the signs that fermions need."""

import math
from collections.abc import Iterator, Sequence
from itertools import combinations

from msgspec.structs import replace

from qshard.model.circuit import Circuit, Gate
from qshard.model.gates import GATES, primitives

_DIAGONAL = {"id", "z", "s", "sdg", "t", "tdg", "p", "rz", "cz", "cp", "crz", "rzz", "gphase"}


def with_modes_moved(circuit: Circuit, places: Sequence[int]) -> Circuit:
    """Return a circuit for the same fermionic state, in which mode k is qubit `places[k]`.

    Fermionic and diagonal gates only change their qubits. After the last other gate, each pair of
    modes that changes its order needs a CZ. On a basis state those are just a sign.
    """
    gates = [_moved(gate, places) for gate in circuit.gates]
    head = max((k + 1 for k, gate in enumerate(gates) if not _is_even(gate)), default=0)
    pairs = [(a, b) for a, b in combinations(places, 2) if a > b]
    if all(gate.name == "x" and not gate.controls for gate in gates[:head]):
        filled = set[int]()
        for gate in gates[:head]:
            filled ^= {*gate.qubits}
        is_odd = sum({*pair} <= filled for pair in pairs) % 2
        first = [*gates[:head], *[Gate("gphase", (), (math.pi,))] * is_odd]
    else:
        before = [part for gate in circuit.gates[:head] for part in _with_string_spelled_out(gate)]
        first = [*(_moved(gate, places) for gate in before), *(Gate("cz", x) for x in pairs)]
    return Circuit(circuit.qubits, circuit.parameters, [*first, *gates[head:]])


def _is_even(gate: Gate) -> bool:
    """Tell whether a gate means the same in any order. A control might enter a string."""
    return (GATES[gate.name].fermionic and not gate.controls) or gate.name in _DIAGONAL


def _with_string_spelled_out(gate: Gate) -> Iterator[Gate]:
    """A fermionic gate finds its string from its qubits' numbers, which are about to change."""
    return primitives(gate) if GATES[gate.name].fermionic else iter([gate])


def _moved(gate: Gate, places: Sequence[int]) -> Gate:
    controls = tuple((places[qubit], value) for qubit, value in gate.controls)
    return replace(gate, qubits=tuple(places[qubit] for qubit in gate.qubits), controls=controls)
