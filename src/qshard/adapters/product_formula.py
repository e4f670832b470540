"""An evolution under Pauli terms, as a product formula whose error is that of rounding.

It serves where the eigenvectors would take too many gates, while one vector is still small.
"""

import math
from functools import reduce
from itertools import groupby
from operator import itemgetter
from typing import Any

import numpy as np
from scipy.sparse.linalg import expm_multiply

from qshard.errors import InputError
from qshard.model import reference
from qshard.model.circuit import Gate

_ORDERS = 4, 6, 8
_ERROR = 1e-13
"""Of the whole evolution, on a random state."""
_MEASURED_ERROR = 1e-9
"""Of one step. Below it the error follows the order's power law, and near it rounding is small."""
_MOST_GATES = 2_000_000


def converged_rotations(terms: list[tuple[float, str]], matrix: Any, time: float) -> list[Gate]:
    """Give exp(-i time H) for a sum of Pauli strings, whose letter k is on qubit k.

    Suzuki's formulas are tried against the sparse `matrix` of H, and the shortest one is taken.
    """
    layers = _commuting_layers(terms)
    counts = {order: _steps_needed(layers, order, matrix, time) for order in _ORDERS}
    steps = {order: _step(layers, order, time / count) for order, count in counts.items()}
    order = min(_ORDERS, key=lambda order: counts[order] * len(steps[order]))
    if counts[order] * len(steps[order]) > _MOST_GATES:
        raise InputError(
            f"the exact evolution for a time of {time:.6g} needs over {_MOST_GATES:,} gates. "
            "Shorten the time, or give the primitive product_formulas=True"
        )
    return steps[order] * counts[order]


def _commuting_layers(terms: list[tuple[float, str]]) -> list[list[tuple[float, str]]]:
    layers: list[list[tuple[float, str]]] = []
    for term in terms:
        fitting = (x for x in layers if all(_commute(term[1], other) for _, other in x))
        if (layer := next(fitting, None)) is None:
            layers.append(layer := [])
        layer.append(term)
    return layers


def _commute(one: str, other: str) -> bool:
    return sum("I" != a != b != "I" for a, b in zip(one, other, strict=True)) % 2 == 0


def _steps_needed(
    layers: list[list[tuple[float, str]]], order: int, matrix: Any, time: float
) -> int:
    """Halve the step until its error is small, and extrapolate. The steps' errors at most add."""
    start = np.random.default_rng(0).normal(size=2 * matrix.shape[0]).view(complex)
    start /= np.linalg.norm(start)
    weight = sum(abs(coefficient) for layer in layers for coefficient, _ in layer)
    count = max(math.ceil(weight * abs(time) / order), 1)
    while True:
        found = reduce(reference.apply_gate, _step(layers, order, time / count), start)
        error = np.linalg.norm(found - expm_multiply(-1j * time / count * matrix, start))
        if error < _MEASURED_ERROR:
            return math.ceil(count * max(float(count * error / _ERROR) ** (1 / order), 1))
        count *= 2


def _step(layers: list[list[tuple[float, str]]], order: int, time: float) -> list[Gate]:
    """Build one step from symmetric sweeps over the layers, whose ends merge."""
    shares = [1.0]
    for reached in range(2, order, 2):
        outer = 1 / (4 - 4 ** (1 / (reached + 1)))
        shares = [
            x * share for x in (outer, outer, 1 - 4 * outer, outer, outer) for share in shares
        ]
    sweep = [*range(len(layers)), *reversed(range(len(layers)))]
    gates = []
    for layer, visits in groupby(((k, share) for share in shares for k in sweep), itemgetter(0)):
        angle = time * sum(share for _, share in visits)
        for coefficient, letters in layers[layer]:
            qubits = tuple(qubit for qubit, letter in enumerate(letters) if letter != "I")
            paulis = letters.replace("I", "")
            gates.append(Gate("pauli_rotation", qubits, (coefficient * angle,), paulis=paulis))
    return gates
