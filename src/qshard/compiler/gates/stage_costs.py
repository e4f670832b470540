"""What a way of cutting a circuit into stages costs a step, if only reached amplitudes are sent."""

import numpy as np

from qshard.arithmetic.gate_passes import flips_of
from qshard.compiler.gates.framing import FramedCircuit
from qshard.compiler.gates.tile_search import StageOperations
from qshard.numerics.gf2 import Basis, restrict
from qshard.placement.costs import PLANNED
from qshard.placement.passes.row import squeezed
from qshard.placement.planned_rates import PLANNED_RATES

_VECTORS = 3
"""Psi forwards, and then both vectors backwards."""
SWEPT_VECTOR_NANOSECONDS = _VECTORS * PLANNED.sent_nanoseconds
"""The unit of `sweep_cost`, for one double."""
_TRIPS_A_REMAP = 2
"""Even zeros are read and written, and a drop or a short pass comes with them."""
_MOST_PEERS = 64
"""Small messages to more peers than this go in hops."""
_GATES_A_PASS = 60


def sweep_cost(circuit: FramedCircuit) -> float:
    """Price a sweep, in units of a remap that sends everything.

    Remaps count by their busiest link. Gates that run on less than a whole shard are a saving.
    """
    stages = circuit.stages
    shard_bits, global_bits = len(stages[0].local), len(stages[0].global_parities)
    axes, reached, total = shard_bits + global_bits, Basis(), 0.0
    whole = SWEPT_VECTOR_NANOSECONDS
    gate = PLANNED_RATES["turns"] + PLANNED_RATES["adjoint turns"]
    gate += _VECTORS * PLANNED_RATES["gate trips"] / _GATES_A_PASS

    def fullest_shard(stage: StageOperations) -> float:
        """The part of it that is reached."""
        named = Basis(restrict(parity, reached.vectors) for parity in stage.global_parities)
        return 1 / (1 << (shard_bits - len(reached) + len(named)))

    for number, stage in reversed(list(enumerate(stages))):
        reached.extend(flips_of(stage.gates), axes)
        streamed = sum(not stage.is_local(each) for each in stage.gates)
        total += streamed * (whole + _overhead_nanoseconds(1, shard_bits))
        total -= gate * len(stage.gates) * (1 - fullest_shard(stage))
        later = stages[max(0, number - 1)]
        if swapped := len(Basis(stage.global_parities + later.global_parities)) - global_bits:
            busiest = squeezed(np.ones(1), np.array([max(map(fullest_shard, (stage, later)))]))
            total += PLANNED.remap_nanoseconds(_VECTORS, swapped) * busiest.item()
            total += _overhead_nanoseconds(swapped, shard_bits)
    return total / whole


def _overhead_nanoseconds(swapped_bits: int, shard_bits: int) -> float:
    """Price one remap in each sweep, however little it sends, for each double of a shard."""
    peers = min((1 << swapped_bits) - 1, _MOST_PEERS)
    waits = 2 * (PLANNED.hop_nanoseconds + peers * PLANNED.message_nanoseconds)
    return _VECTORS * _TRIPS_A_REMAP * PLANNED_RATES["moves"] + waits / (1 << shard_bits)
