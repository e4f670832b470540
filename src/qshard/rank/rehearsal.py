"""A test of one machine's arithmetic that needs no other rank.

A rank runs its own part of the forward sweep on made-up amplitudes. Two machines that hold the
same rank in turn must get the same bits.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from functools import partial

import numpy as np

from qshard.arrays import Floats
from qshard.faults import fault_context, memory_fault_point
from qshard.kernels.team import allocate
from qshard.numerics.seals import hash_of
from qshard.placement.moves import Remap
from qshard.rank.state import LocalState

_PERIOD = 65521
"""A prime, so that no two tiles are alike."""
_BLOCK_BITS = 19


def rehearse(state: LocalState, params: Floats) -> int:
    """Return a hash of the result. Whatever psi held is lost."""
    state.begin(params)
    real, checksum = state.work, np.zeros(1, np.int64)
    stream = partial(_stream_made_up_blocks, state)
    state.work = replace(real, stream=stream, exchange_buffers=_receive_made_up, checksum=checksum)
    _make_up(real.psi)
    fault_context(phase="rehearsal")
    actions = state.program.placement.phases["forward"].actions
    with state.replay.suspended():
        state.execute(action for action in actions if not isinstance(action, Remap))
    state.work = real
    memory_fault_point("handover.rehearsed", real.psi)
    return hash_of([real.psi, real.angles, checksum])


def _make_up(values: Floats) -> None:
    pattern = (np.arange(_PERIOD) ** 2 % _PERIOD / _PERIOD - 0.5) / (1 << 20)
    rest = len(values) % _PERIOD
    values[:rest] = pattern[:rest]
    values[rest:].reshape(-1, _PERIOD)[:] = pattern


def _receive_made_up(
    sends: Mapping[int, Floats], receives: Mapping[int, Floats], *, in_background: bool = False
) -> Callable[[], None]:
    for buffer in receives.values():
        _make_up(buffer.reshape(-1))
    return lambda: None


def _stream_made_up_blocks(
    state: LocalState,
    vectors: Sequence[Floats],
    flip: int,
    tile_bits: int,
    consume: Callable[[int, Sequence[Floats]], None],
) -> None:
    block = allocate(1 << max(tile_bits, min(state.ownership.shard_bits, _BLOCK_BITS)))
    _make_up(block)
    for offset in range(0, len(vectors[0]), len(block)):
        consume(offset, [block] * len(vectors))
