"""The mean of a sum from shots. Each term gets all the shots, and shares them if it can."""

from functools import lru_cache
from itertools import product
from math import prod
from typing import Any, NamedTuple

import numpy as np
import pennylane as qml

from qshard.adapters.pennylane.autodiff import as_array
from qshard.adapters.pennylane.observables import pauli_terms
from qshard.arrays import Floats, Ints
from qshard.model.pauli import PauliSum
from qshard.rank.queries import Tally

_MOST_PARITIES_AT_ONCE = 1 << 22


class TermGroup(NamedTuple):
    """Terms that have the same letter on the qubits that they share. `x` and `z` spell them all."""

    x: int
    z: int
    supports: Ints
    coefficients: Floats

    def mean(self, tally: Tally) -> float:
        """From samples in the group's basis."""
        total, at_once = 0.0, max(1, _MOST_PARITIES_AT_ONCE // len(self.supports))
        for first in range(0, len(tally.indices), at_once):
            part = slice(first, first + at_once)
            states, counts = tally.indices[part], tally.counts[part]
            odd = counts @ (np.bitwise_count(states[:, None] & self.supports) & 1)
            total += (self.coefficients * (counts.sum() - 2 * odd)).sum()
        return float(total / tally.counts.sum())


def weighted_terms(observable: Any) -> list[tuple[Any, Any]]:
    """Observables that are sampled one by one, with their weights. Alike ones are not merged."""
    if isinstance(observable, qml.ops.Sum):
        return [term for part in observable.operands for term in weighted_terms(part)]
    if isinstance(observable, qml.ops.SProd):
        scalar = as_array(observable.scalar)
        return [(scalar * weight, term) for weight, term in weighted_terms(observable.base)]
    if not isinstance(observable, qml.ops.Prod):
        return [(1.0, observable)]
    if (terms := pauli_terms(observable)) is not None:
        wires = observable.wires
        return [(weight, word.operation(wire_order=wires)) for word, weight in terms.items()]
    if observable.has_overlapping_wires:
        return [(1.0, observable)]
    return [
        (prod(weight for weight, _ in factors), qml.prod(*(term for _, term in factors)))
        for factors in product(*map(weighted_terms, observable.operands))
    ]


def term_groups(operator: PauliSum) -> list[TermGroup]:
    supports, found = operator.x | operator.z, _bases(operator.x.tobytes(), operator.z.tobytes())
    return [TermGroup(x, z, supports[own], operator.coefficients[own]) for x, z, own in found]


@lru_cache(maxsize=8)
def _bases(x_masks: bytes, z_masks: bytes) -> list[tuple[int, int, Ints]]:
    """Each term joins the first basis that fits. The widest go first, since they fit the fewest."""
    x, z = np.frombuffer(x_masks, np.int64), np.frombuffer(z_masks, np.int64)
    basis_x, basis_z, members = np.zeros_like(x), np.zeros_like(z), list[list[int]]()
    for term in np.argsort(~np.bitwise_count(x | z), kind="stable").tolist():
        own_x, own_z = basis_x[: len(members) + 1], basis_z[: len(members) + 1]
        differing = (own_x ^ x[term]) | (own_z ^ z[term])
        basis = int(np.argmax(differing & (own_x | own_z) & (x[term] | z[term]) == 0))
        members += [[]] * (basis == len(members))
        members[basis].append(term)
        basis_x[basis] |= x[term]
        basis_z[basis] |= z[term]
    return [(int(basis_x[k]), int(basis_z[k]), np.array(own)) for k, own in enumerate(members)]
