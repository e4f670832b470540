"""What an operator's Pauli terms show of the order of its spins."""

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Floats, Ints
from qshard.chemistry.molecule import qubit_map
from qshard.model.pauli import PauliSum
from qshard.model.spin_order import SPIN_ORDERS, SpinOrder

_ROUNDING = 1e-10
"""Of the largest term."""
_LEAST_MIXING = 1e-8
"""Of the largest term."""
_JUDGED_TERMS = 32
"""The flips of so many of the largest terms tell whether the electrons are kept."""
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
    is_kept = changes[order] < _FAR_LESS * max(changes.values())
    return order if is_kept and _spins_meet(operator, orbitals, order) else None


def order_of_molecular_terms(operator: PauliSum, qubits: int) -> SpinOrder | None:
    """Find the order of terms that move two electrons, as a molecule's do and no spin model's.

    Further `qubits` than those of the terms may be ancillas. The repulsion is asked first, since a
    field may flip spins while a point group's parity passes for those of the other order.
    """
    repulsion = _chosen(operator, np.bitwise_count(operator.x) != 2)
    for width in dict.fromkeys((min(qubits, operator.qubits + operator.qubits % 2), qubits)):
        if order := order_of_parities(repulsion, width) or order_of_parities(operator, width):
            return order if _moves_electrons(operator) else None
    return None


def are_spinor_terms(operator: PauliSum, orbitals: int) -> bool:
    """Tell whether terms are a molecule's whose repulsion changes the spins in either order."""
    qubits, pairs = 2 * orbitals, np.triu_indices(2 * orbitals, 1)
    is_repulsion = (np.bitwise_count(operator.x) > 2) | (_beside_strings(operator) != 0)
    least = _LEAST_MIXING * abs(operator.coefficients).max(initial=0.0)
    flips = operator.x[is_repulsion & (abs(operator.coefficients) > least)]
    ups = ((1 << qubit_map(orbitals, order)[0]).sum() for order in SPIN_ORDERS)
    return bool(
        operator.qubits == qubits
        and all((np.bitwise_count(flips & up) & 1).any() for up in ups)
        and (pair_energies(operator, qubits)[pairs] > 0).mean() > 1 / 2
        and _moves_electrons(operator)
    )


def _moves_electrons(operator: PauliSum) -> bool:
    """Tell whether terms nearly keep the number of ones, and have Jordan-Wigner's strings."""
    sizes, strings = abs(operator.coefficients) * (operator.x != 0), _strings(operator)
    if (np.bitwise_count(operator.x) & 1).any() or (
        strings.any() and not (operator.z & strings).any()
    ):
        return False
    judged = np.argpartition(-sizes, min(_JUDGED_TERMS, len(sizes) - 1))[:_JUDGED_TERMS]
    part = _chosen(operator, np.isin(operator.x, operator.x[judged], kind="sort"))
    return bool(_largest_commutator(part, np.arange(operator.qubits)) < sizes.max())


def _chosen(operator: PauliSum, is_kept: NDArray[np.bool_]) -> PauliSum:
    return PauliSum(0.0, operator.x[is_kept], operator.z[is_kept], operator.coefficients[is_kept])


def _strings(operator: PauliSum) -> Ints:
    """Return for each term the qubits that lie between its flips, in pairs from the lowest."""
    inside = operator.x.copy()
    for shift in 1, 2, 4, 8, 16, 32:
        inside ^= inside << shift
    return inside & ~operator.x


def _beside_strings(operator: PauliSum) -> Ints:
    return (operator.z & ~operator.x) ^ _strings(operator)


def order_of_parities(operator: PauliSum, qubits: int) -> SpinOrder | None:
    """Find the order that terms with four flips would have, if they were a molecule's."""
    orbitals, is_odd = divmod(qubits, 2)
    if is_odd or not (np.bitwise_count(operator.x) == 4).any():
        return None
    # Most molecules change a spin's count by one in the wrong order, which is quick to see.
    fitting = [
        order
        for order in SPIN_ORDERS
        if not (np.bitwise_count(operator.x & (1 << qubit_map(orbitals, order)[0]).sum()) & 1).any()
    ]
    if len(fitting) < 2:
        return fitting[0] if fitting and _spins_meet(operator, orbitals, fitting[0]) else None
    return order_of_interaction(operator, orbitals, spin_changes(operator, orbitals))


def is_spin_model(operator: PauliSum, orbitals: int, changes: dict[SpinOrder, float]) -> bool:
    """Tell whether terms that show no interacting electrons are not those of free ones either.

    Free electrons hop alike in both spins, keep their counts, and have no energy of pairs.
    """
    if not any(changes.values()) or (np.bitwise_count(operator.x | operator.z) > 2).any():
        return False
    order = min(SPIN_ORDERS, key=changes.__getitem__)
    both_hop = all((operator.x & (1 << own).sum()).any() for own in qubit_map(orbitals, order))
    return bool(changes[order] or not both_hop or pair_energies(operator, 2 * orbitals).any())


def _spins_meet(operator: PauliSum, orbitals: int, order: SpinOrder) -> bool:
    up, down = qubit_map(orbitals, order)
    return bool(pair_energies(operator, 2 * orbitals)[up, down].any())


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
