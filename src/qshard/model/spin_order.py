"""How spin orbitals are numbered as qubits, and how circuits and parameters carry that."""

from collections.abc import Mapping
from typing import Any, Literal, TypeAlias

import numpy as np

from qshard.arrays import Floats
from qshard.errors import InputError

SpinOrder: TypeAlias = Literal["interleaved", "blocked"]
"""How spin orbitals become qubits: alpha and beta alternating, or all alpha ones first."""
SPIN_ORDERS: tuple[SpinOrder, SpinOrder] = "interleaved", "blocked"


class ParamsInSpinOrder(np.ndarray[Any, np.dtype[np.float64]]):
    """Parameter values that know the spin order in which they were trained.

    Copies and arithmetic keep it, and `numpy.asarray` drops it.
    """

    spin_order: SpinOrder | None

    def __array_finalize__(self, source: object) -> None:
        self.spin_order = order_of_params(source)

    def __array_wrap__(self, array: Any, context: Any = None, return_scalar: bool = False) -> Any:
        if return_scalar:
            return array[()]
        return array if array is self else in_spin_order(array, self.spin_order)

    def __reduce__(self) -> tuple[Any, ...]:
        return in_spin_order, (np.asarray(self), self.spin_order)

    def __reduce_ex__(self, protocol: object) -> tuple[Any, ...]:
        return self.__reduce__()

    def __repr__(self) -> str:
        return repr(np.asarray(self))


def in_spin_order(values: Floats, order: SpinOrder | None) -> Floats:
    """Return a view of the values that carries this order, or none."""
    if order is None:
        return np.asarray(values)
    view = np.asarray(values).view(ParamsInSpinOrder)
    view.spin_order = order
    return view


def order_of_params(values: object) -> SpinOrder | None:
    """Return the order that parameter values carry, if any."""
    return values.spin_order if isinstance(values, ParamsInSpinOrder) else None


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
            "circuit.with_spin_order(None) and numpy.asarray(params)"
        )
    return next(iter(owners), None)
