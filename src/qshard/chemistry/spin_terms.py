"""What an operator's Pauli terms show of the order of its spins."""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.chemistry.molecule import qubit_map
from qshard.model.pauli import PauliSum
from qshard.model.spin_order import SPIN_ORDERS, SpinOrder

_ROUNDING = 1e-10
"""Of the largest term."""
_FAR_LESS = 0.25
"""Cut terms change the spins' counts a little, and the wrong order does so by whole integrals."""


def spin_changes(operator: PauliSum, orbitals: int) -> dict[SpinOrder, float]:
    """Find, for each order, the largest term of the commutator with either spin's count.

    It is 0 in an order in which the operator keeps both counts.
    """
    least = _ROUNDING * abs(operator.coefficients).max(initial=0.0)
    changes = {
        order: max(_largest_commutator(operator, qubits) for qubits in qubit_map(orbitals, order))
        for order in SPIN_ORDERS
    }
    return {order: change * (change > least) for order, change in changes.items()}


def order_of_interaction(
    operator: PauliSum, orbitals: int, changes: dict[SpinOrder, float]
) -> SpinOrder | None:
    """Find the one order in which the terms are those of electrons that meet in an orbital."""
    order = min(SPIN_ORDERS, key=changes.__getitem__)
    up, down = qubit_map(orbitals, order)
    meet = pair_energies(operator, 2 * orbitals)[up, down].any()
    return order if meet and changes[order] < _FAR_LESS * max(changes.values()) else None


def pair_energies(operator: PauliSum, qubits: int) -> Floats:
    """Return the coefficient of n_i n_j for each two of the first `qubits`."""
    is_pair = (operator.x == 0) & (np.bitwise_count(operator.z) == 2) & (operator.z >> qubits == 0)
    filled = (operator.z[is_pair, None] >> np.arange(qubits)) & 1
    first, second = np.nonzero(filled)[1].reshape(-1, 2).T
    energies = np.zeros((qubits, qubits))
    energies[first, second] = energies[second, first] = 4 * operator.coefficients[is_pair]
    return energies


def _largest_commutator(operator: PauliSum, qubits: Ints) -> float:
    """Z on a qubit turns a term's X there into Y, and its Y into -X."""
    terms, places = np.nonzero(operator.x[:, None] & (1 << qubits))
    bits, z = 1 << qubits[places], operator.z[terms]
    weights = np.where(z & bits, -1.0, 1.0) * operator.coefficients[terms]
    commutator = PauliSum.from_masks(operator.x[terms], z ^ bits, weights)
    return float(abs(commutator.coefficients).max(initial=0.0))
