"""One circuit that is trained on several orthogonal starts, for the mean of their energies.

The circuit's first parameters choose its start, and are not trained. So each start, and each
mixture of them, is the same circuit and plan at another point.
"""

from collections.abc import Sequence
from itertools import takewhile
from typing import TypeAlias, TypeVar

import numpy as np
from msgspec.structs import replace

from qshard.arrays import Floats
from qshard.model.circuit import Circuit, Gate

Starts: TypeAlias = tuple[tuple[float, ...], ...]
"""For each start, the values of the circuit's first parameters."""
Averaged = TypeVar("Averaged", float, Floats)


def at_start(params: Floats, start: Sequence[float] | Floats) -> Floats:
    """Return the parameters with the first ones replaced by those of a start."""
    return np.append(start, params[len(start) :])


def start_points(params: Floats, starts: Starts | Floats) -> list[Floats]:
    """List the points that one evaluation visits. Without starts that is `params` alone."""
    return [at_start(params, start) for start in starts] or [params]


def opening_of(circuit: Circuit) -> list[Gate]:
    """List the gates that choose a start: X gates for one determinant, and then controlled ones."""
    return [*takewhile(lambda gate: gate.name == "x" or gate.controls, circuit.gates)]


def without_starts(circuit: Circuit, starts: Starts) -> Circuit:
    """Return the circuit as it would be for one state, from the opening's first determinant."""
    if not starts:
        return circuit
    opening = opening_of(circuit)
    gates = [gate for gate in opening if not gate.controls] + circuit.gates[len(opening) :]
    return replace(circuit, gates=gates).bind(
        dict(zip(circuit.parameters, starts[0], strict=False))
    )


def mean_over_starts(values: Sequence[Averaged]) -> Averaged:
    """Average numbers or arrays in their given order. A single one keeps its bits."""
    total = values[0]
    for value in values[1:]:
        total = total + value
    return total / len(values)
