"""Orders gates whose order is free so that long runs of them stay on few qubits."""

import numpy as np

from qshard.arrays import Ints
from qshard.model.circuit import Gate

_SMALLEST_GROUP_QUBITS = 8
_QUBITS_PER_AVOIDED = 7


def ordered_for_locality(gates: list[Gate]) -> list[Gate]:
    flips = np.array([sum(1 << qubit for qubit in gate.qubits) for gate in gates], np.int64)
    return [gates[index] for index in locality_order(flips)]


def locality_order(flips: Ints) -> list[int]:
    """For masks of qubits: runs that avoid a quarter of them, each split likewise, and so on.

    A run needs no remap while the qubits that it avoids are the global ones. The nesting serves
    every number of ranks, and the tiles inside a shard too.
    """
    return _order(_touches(flips), np.arange(len(flips)))


def insertion_order(flips: Ints, fixed: int, is_opening: bool) -> list[int]:
    """Order masks of qubits in nested runs, while the first `fixed` masks keep their order.

    Each other mask joins the first run that has room for its qubits. A run avoids a seventh of the
    qubits. At a circuit's opening the qubits come into use one by one instead, since the sweeps
    skip the amplitudes that no gate has reached.
    """
    fixed_numbers, waiting = np.split(np.arange(len(flips)), [fixed])
    return _merged(flips, _touches(flips), fixed_numbers, waiting, is_opening)


def _touches(flips: Ints) -> Ints:
    return flips[:, None] >> np.arange(int(flips.max(initial=1)).bit_length()) & 1


def _order(touches: Ints, waiting: Ints) -> list[int]:
    used = int(np.count_nonzero(touches[waiting].any(axis=0)))
    if used <= _SMALLEST_GROUP_QUBITS or len(waiting) == 1:
        return list(waiting.tolist())
    order = []
    while len(waiting):
        run = _joining(touches, waiting[:0], waiting, used - used // 4)
        run = run if len(run) else waiting[:1]  # Every gate that is left is too wide.
        order += _order(touches, run)
        waiting = np.setdiff1d(waiting, run)
    return order


def _merged(flips: Ints, touches: Ints, fixed: Ints, waiting: Ints, is_opening: bool) -> list[int]:
    members = np.concatenate([fixed, waiting])
    used = int(np.bitwise_or.reduce(flips[members])).bit_count()
    if used <= _SMALLEST_GROUP_QUBITS or len(members) == 1 or not len(waiting):
        return list(members.tolist())
    order = []
    while len(fixed) or len(waiting):
        most_qubits = used - (1 if is_opening else used // _QUBITS_PER_AVOIDED)
        widths = np.bitwise_count(np.bitwise_or.accumulate(flips[fixed]))
        length = int(np.count_nonzero(widths <= most_qubits))
        if len(fixed) and not length:  # The next gate is too wide for any run.
            length, joining = 1, waiting[:0]
        else:
            joining = _joining(touches, fixed[:length], waiting, most_qubits)
        joining = joining if length or len(joining) else waiting[:1]
        order += _merged(flips, touches, fixed[:length], joining, is_opening)
        fixed, waiting, is_opening = fixed[length:], np.setdiff1d(waiting, joining), False
    return order


def _joining(touches: Ints, run: Ints, waiting: Ints, most_qubits: int) -> Ints:
    """Choose many of the waiting gates, with which the run stays within so many qubits."""
    is_new = ~touches[run].any(axis=0)
    room = most_qubits - np.count_nonzero(~is_new)
    while np.count_nonzero(uses := touches[waiting].sum(axis=0) * is_new) > room:
        rarest = np.argmin(np.where(uses > 0, uses, len(waiting) + 1))
        waiting = waiting[touches[waiting, rarest] == 0]
    return waiting
