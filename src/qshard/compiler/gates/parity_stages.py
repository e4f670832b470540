"""Cuts a circuit into stages whose shards are named by parities of qubits.

Such a stage is a subspace over GF(2) that holds the flips of its gates, just as a tile is, and the
same search proposes it. So a CX never ends a stage, and a rotation of any width needs one local
dimension. The search starts at the circuit's end, where the global axes must be qubits.
"""

from collections.abc import Iterator, Sequence
from heapq import nsmallest
from math import isqrt
from typing import NamedTuple

import numpy as np

from qshard.arithmetic.gate_passes import RealGate
from qshard.arrays import Ints
from qshard.compiler.gates.footprints import NEEDS, PAULI_X, PAULI_Z, READS, WEIGHT
from qshard.compiler.gates.framing import FramedCircuit, framed
from qshard.compiler.gates.pending import Pending
from qshard.compiler.gates.spreading import spread
from qshard.compiler.gates.stage_costs import sweep_cost
from qshard.compiler.gates.stages import Stage, last_global_masks
from qshard.compiler.gates.subspace_search import (
    FIRST_STRING,
    WINDOW,
    SubspaceLimits,
    best_batches,
    spanning_flips,
    string_table,
)
from qshard.compiler.gates.tile_search import StageOperations, tile_sizes
from qshard.kernels.gates.tables import MOST_BLOCK_BITS
from qshard.numerics.gf2 import Basis, null_space, union, units
from qshard.state.layout import Shape

_LEAST_SAVING = 0.2
"""In vectors sent by a sweep."""
_GREEDY_ERROR = 1.3
_WIDEST_BEAM = 16
_SUBSPACES_A_PATH = 8


class _Path(NamedTuple):
    """A candidate in the beam: a linked list of stages, and the gates that are left."""

    rows: Ints
    """The gates of the earliest stage so far."""
    local: list[int]
    """What that stage needs local."""
    unmoved: int
    """The qubits that end global, and are global in all later stages."""
    pending: Pending
    later: "_Path | None"


def quietest_circuit(
    given: FramedCircuit, shape: Shape, initial: int, kept_local: Sequence[int] = (0,)
) -> FramedCircuit:
    """Return the circuit as it is given, or in stages of parities if those send less.

    Their last stage has all qubits of one of the masks `kept_local` local.
    """
    most = sweep_cost(given) - _LEAST_SAVING
    # The lowest bits stay in place during a remap, which may change all global ones.
    staying = max(MOST_BLOCK_BITS, tile_sizes(shape, False, given.operations).lowest_bits)
    if most <= 0 or shape.global_bits + staying > shape.shard_bits:
        return given
    whole = framed([Stage(tuple(given.operations), 0)], shape, initial)
    search = _Search(whole, shape, kept_local)
    best = spread([search.run(1)], shape)
    width = min(_WIDEST_BEAM, isqrt(_effort(shape) // len(best.stages)))
    if width > 1 and sweep_cost(best) < _GREEDY_ERROR * most + 1:
        best = min(best, spread([search.run(width)], shape), key=sweep_cost)
    return best if sweep_cost(best) < most else given


def _effort(shape: Shape) -> int:
    """Stages times the square of the beam's width: some 6 s at 38 qubits, and 0.1 s at 22."""
    return 1 << max(0, min(shape.qubits, 38) * 2 // 5 - 3)


class _Search:
    """A beam search over stages. `circuit` has all its gates in one."""

    def __init__(self, circuit: FramedCircuit, shape: Shape, kept_local: Sequence[int]) -> None:
        self._circuit, self._shape, self._kept_local = circuit, shape, kept_local
        self._gates = circuit.stages[0].gates
        self._table = string_table(self._gates)
        self._allowed = np.ones(len(self._gates), np.int64)

    def run(self, width: int) -> FramedCircuit:
        beam = self._best(self._last_stages(), width)
        while all(path.pending for path in beam):
            options = (each for path in beam for each in self._earlier_stages(path, width))
            beam = [*map(self._completed, self._best(options, width))]
        return min((self._circuit_of(path) for path in beam if not path.pending), key=sweep_cost)

    def _best(self, options: Iterator[_Path], width: int) -> list[_Path]:
        distinct = {path.pending.front.tobytes(): path for path in options}
        return nsmallest(width, distinct.values(), self._work_left)

    def _work_left(self, path: _Path) -> tuple[int, int]:
        """Near the circuit's start, what is left to send depends on the span of the gates left."""
        left, axes = len(path.pending), self._shape.axes
        if left >= 3 * axes:
            return axes, left
        return len(spanning_flips(self._table, path.pending.first(left))), left

    def _last_stages(self) -> Iterator[_Path]:
        """Hill climbing proposes sets of qubits, from each gate's first Pauli string."""
        qubits, count = (1 << self._shape.qubits) - 1, len(self._gates)
        table = np.zeros((count, READS + 1), np.int64)
        table[:, NEEDS] = [union(gate.flips) & qubits for gate in self._gates]
        table[:, WEIGHT] = 1
        table[:, [PAULI_X, PAULI_Z]] = self._table[:, FIRST_STRING : FIRST_STRING + 2]
        for kept in self._kept_local:
            for mask in last_global_masks(table, self._shape, kept):
                local = units(((1 << self._shape.axes) - 1) & ~mask)
                yield self._completed(_Path(np.arange(0), local, mask, Pending.all_of(count), None))

    def _earlier_stages(self, later: _Path, width: int) -> Iterator[_Path]:
        path = _Path(np.arange(0), [], later.unmoved & ~union(later.local), later.pending, later)
        batches = self._batches(path, _SUBSPACES_A_PATH * width, (width + 1) // 2)
        return (self._extended(path, batch) for batch in batches)

    def _completed(self, path: _Path) -> _Path:
        """One search sees only a window of the gates, and the stage may hold later ones too."""
        while path.pending and (batches := self._batches(path, 1, 1)):
            before, path = path, self._extended(path, batches[0])
            if len(path.rows) == len(before.rows):
                break
        return path

    def _batches(self, path: _Path, beam: int, count: int) -> list[Ints]:
        rank, rows = self._shape.shard_bits, path.pending.first(WINDOW)
        limits = SubspaceLimits(rank, path.local, rank - len(path.local))
        return best_batches(self._table, rows, self._allowed, limits, beam, count)

    def _extended(self, path: _Path, batch: Ints) -> _Path:
        """With as many of the batch's first gates as fit."""
        while len(local := self._local(path, batch)) > self._shape.shard_bits:
            batch = batch[:-1]
        rows, pending = np.concatenate([path.rows, batch]), path.pending.without(batch)
        return path._replace(rows=rows, local=local, pending=pending)

    def _local(self, path: _Path, batch: Ints) -> list[int]:
        """No pass can form parities of `unmoved` qubits, so each that a gate flips is local."""
        local = spanning_flips(self._table, batch, path.local)
        moved = Basis(vector & path.unmoved for vector in local if vector & path.unmoved)
        return local + moved.extend(units(union(moved.vectors)))

    def _gates_at(self, rows: Ints) -> list[RealGate]:
        return [self._gates[row] for row in rows.tolist()]

    def _circuit_of(self, first: _Path) -> FramedCircuit:
        """Where a stage has dimensions to spare, it keeps those of the stage after it."""
        paths = [first]
        while paths[-1].later:
            paths.append(paths[-1].later)
        stages, local = list[StageOperations](), list[int]()
        for path in reversed(paths):
            local = Basis().extend(path.local + local, self._shape.shard_bits)
            parities = null_space(units((1 << self._shape.axes) - 1), local)
            stages.append(StageOperations(self._gates_at(path.rows), local, parities))
        last = Stage(self._circuit.last.operations, paths[-1].unmoved)
        return self._circuit._replace(stages=stages, last=last)
