"""How spin orbitals are numbered as qubits, and how circuits and parameters carry that."""

from collections.abc import Mapping
from typing import Any, Literal, TypeAlias

import numpy as np

from qshard.arrays import Floats
from qshard.errors import InputError

SpinOrder: TypeAlias = Literal["interleaved", "blocked"]
"""How spin orbitals become qubits: alpha and beta alternating, or all alpha ones first."""
SPIN_ORDERS: tuple[SpinOrder, SpinOrder] = "interleaved", "blocked"


class _OrderedValues(np.ndarray[Any, np.dtype[np.float64]]):
    """The base of a plain array whose values were trained in a spin order.

    Users never get this type, since autograd and many encoders go by an array's exact type.
    """

    spin_order: SpinOrder | None = None


def in_spin_order(values: Floats, order: SpinOrder | None) -> Floats:
    """Return a plain array of the values that carries this order, or none. Its copies have none."""
    if order_of_params(values) == order:
        return values
    base = _OrderedValues(np.shape(values))
    base[...], base.spin_order = values, order
    return base.view(np.ndarray)


def order_of_params(values: object) -> SpinOrder | None:
    """Return the order that parameter values carry, if any."""
    while isinstance(values, np.ndarray):
        if isinstance(values, _OrderedValues):
            return values.spin_order
        values = values.base
    return None


def checked_order(word: object) -> SpinOrder:
    """Refuse anything but the name of a spin order."""
    for order in SPIN_ORDERS:
        if word == order:
            return order
    raise InputError(f"the spin order is 'interleaved' or 'blocked', not {word!r:.60}")


def agreed_order(orders: Mapping[str, SpinOrder | None]) -> SpinOrder | None:
    """Return the order of those of the named things that have one, and refuse two orders."""
    owners = {checked_order(order): name for name, order in orders.items() if order is not None}
    if len(owners) > 1:
        (one, first), (other, second) = owners.items()
        raise InputError(
            f"the spin order is {one} for {first}, but {other} for {second}, so the same qubit "
            "would be two spin orbitals. Use one --spin-order. To read a circuit or parameters in "
            "another order on purpose, delete the file's spin_order, or in Python give "
            "circuit.with_spin_order(None) and params.copy()"
        )
    return next(iter(owners), None)
