"""Spreads a circuit's first gates over all ranks, by making qubits global that they flip.

Gates whose flips span r of n dimensions reach only 2^r amplitudes. If the other dimensions name
the shard, one rank does all their work, and its link carries the whole next remap. If those stay
local, every rank holds a part of the small state, and a remap sends 2^(r-n) of its shard.
"""

from collections.abc import Iterator, Sequence

import numpy as np

from qshard.arithmetic.gate_passes import RealGate, flips_of
from qshard.compiler.gates.framing import FramedCircuit
from qshard.compiler.gates.pending import Pending
from qshard.compiler.gates.stage_costs import sweep_cost
from qshard.compiler.gates.subspace_search import (
    WINDOW,
    SubspaceLimits,
    best_batches,
    spanning_flips,
    string_table,
)
from qshard.compiler.gates.tile_search import StageOperations, tile_sizes
from qshard.kernels.gates.tables import MOST_BLOCK_BITS
from qshard.numerics.gf2 import Basis, null_space, units
from qshard.state.layout import Shape

_MOST_MERGED = 3
_MOST_SPREAD_STAGES = 6
_BEAM = 32


def spread(circuits: Sequence[FramedCircuit], shape: Shape) -> FramedCircuit:
    """The cheapest of these forms of one circuit, with its first stages cut anew if that pays.

    All but one may start with another number of global parities, as from `stages_with_opening`.
    """
    options = [
        circuit._replace(stages=stages)
        for circuit in circuits
        for stages in _options(circuit, shape)
        if all(len(stage.global_parities) == shape.global_bits for stage in stages)
    ]
    return min(options, key=sweep_cost)


def _options(circuit: FramedCircuit, shape: Shape) -> Iterator[list[StageOperations]]:
    """The last stage stays as it is, since its global axes must be qubits."""
    yield (stages := circuit.stages)
    # The lowest bits stay in place during a remap, which may change all global ones.
    lowest_bits = tile_sizes(shape, False, circuit.operations).lowest_bits
    if shape.global_bits + max(MOST_BLOCK_BITS, lowest_bits) <= shape.shard_bits:
        for kept in range(max(1, len(stages) - _MOST_MERGED), len(stages)):
            gates = [gate for stage in stages[kept:] for gate in stage.gates]
            yield from _ways_to_start(stages[:kept], gates, shape)


def _ways_to_start(
    stages: list[StageOperations], gates: list[RealGate], shape: Shape
) -> Iterator[list[StageOperations]]:
    """Puts stages before these, each as long as it can be, until one rank can run the rest."""
    for _ in range(_MOST_SPREAD_STAGES):
        reached = Basis(dict.fromkeys(flips_of(gates))).vectors
        if len(reached) == shape.axes:
            return
        if len(reached) <= shape.shard_bits:
            yield [*stages, _stage(gates, reached, stages[-1], shape)]
        if len(reached) <= shape.global_bits:
            return
        rank = len(reached) - shape.global_bits
        latest, rest = _latest_gates(gates, rank)
        if not (latest and rest):
            return
        local = Basis(flips_of(latest))
        local.extend(null_space(reached, stages[-1].global_parities) + reached, rank)
        unreached = Basis(reached).extend(stages[-1].local + units((1 << shape.axes) - 1))
        stages = [*stages, _stage(latest, local.vectors + unreached, stages[-1], shape)]
        gates = rest


def _latest_gates(gates: list[RealGate], rank: int) -> tuple[list[RealGate], list[RealGate]]:
    """Many gates that can run last and whose flips span at most `rank` dimensions, and the rest."""
    table, pending = string_table(gates), Pending.all_of(len(gates))
    latest, span, allowed = list[RealGate](), list[int](), np.ones(len(gates), np.int64)
    while pending:
        limits, beam = SubspaceLimits(rank, span, rank - len(span)), 1 if latest else _BEAM
        if not (found := best_batches(table, pending.first(WINDOW), allowed, limits, beam)):
            break
        latest += [gates[row] for row in found[0].tolist()]
        span, pending = spanning_flips(table, found[0], span), pending.without(found[0])
    return latest, [gates[row] for row in pending.first(len(pending)).tolist()]


def _stage(
    gates: list[RealGate], needed: Sequence[int], later: StageOperations, shape: Shape
) -> StageOperations:
    """Where it has dimensions to spare, it keeps those of the stage after it."""
    every, local = units((1 << shape.axes) - 1), Basis(needed)
    local.extend(later.local + every, shape.shard_bits)
    return StageOperations(gates, local.vectors, null_space(every, local.vectors))
