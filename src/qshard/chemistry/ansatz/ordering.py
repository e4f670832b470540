"""Orders gates whose order is free so that long runs of them stay on few qubits."""

import numpy as np

from qshard.arrays import Ints
from qshard.model.circuit import Gate

_SMALLEST_GROUP_QUBITS = 8


def ordered_for_locality(gates: list[Gate]) -> list[Gate]:
    """Runs that avoid a quarter of the qubits, each split in the same way, and so on.

    A run needs no remap while the qubits that it avoids are the global ones. The nesting serves
    every number of ranks, and the tiles inside a shard too.
    """
    width = 1 + max((qubit for gate in gates for qubit in gate.qubits), default=0)
    touches = np.zeros((len(gates), width), np.int64)
    for row, gate in zip(touches, gates, strict=True):
        row[list(gate.qubits)] = 1
    return [gates[index] for index in _order(touches, np.arange(len(gates)))]


def _order(touches: Ints, waiting: Ints) -> list[int]:
    used = np.count_nonzero(touches[waiting].any(axis=0))
    if used <= _SMALLEST_GROUP_QUBITS:
        return list(waiting.tolist())
    order = []
    while len(waiting):
        run = waiting
        while np.count_nonzero(uses := touches[run].sum(axis=0)) > used - used // 4:
            rarest = np.argmin(np.where(uses > 0, uses, len(run) + 1))
            run = run[touches[run, rarest] == 0]
        order += _order(touches, run)
        waiting = np.setdiff1d(waiting, run)
    return order
