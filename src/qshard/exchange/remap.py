"""Exchanging local with global bits of the index, in place."""

from collections.abc import Callable, Sequence
from functools import partial

import numpy as np

from qshard.arrays import Floats
from qshard.exchange.arena import Arena
from qshard.exchange.exchanger import Exchanger
from qshard.exchange.primitive import addresses_of
from qshard.exchange.schedule import Swaps, schedule_remap
from qshard.exchange.shuffle import RUN_BITS, shuffle
from qshard.exchange.spin_swap import schedule_spin_swap
from qshard.faults import INJECTED_DAMAGE, fault_context
from qshard.kernels.movement.blocks import ROWS_PER_TICKET, swap_blocks
from qshard.kernels.movement.submatrices import swap_submatrices
from qshard.kernels.movement.transposition import SCRATCH_DOUBLES, transpose_submatrices
from qshard.kernels.team import Team
from qshard.kernels.vector import LANE_BITS, LANES
from qshard.state.layout import Layout, members_of
from qshard.state.ownership import Ownership
from qshard.state.slices import Piece, Slice


def start_remap(
    exchanger: Exchanger,
    arena: Arena | None,
    vectors: Sequence[Floats],
    swaps: Swaps,
    ownership: Ownership,
    team: Team,
    piece: Piece,
    is_middle: bool,
    may_block: bool,
    keeps_signs: bool,
) -> Callable[[], None]:
    """Start to remap one piece, and return the function that finishes it.

    Neither touches anything outside the piece. Of a remap's pieces only the middle one has the
    fault point, and may be timed. The `swaps` may be a square sector's `spin_swaps`. Unless it
    `keeps_signs`, a negative zero may arrive as a positive one.
    """
    bits, rank = ownership.shard_bits, exchanger.rank
    assert all(len(vector) == ownership.doubles_of(rank) for vector in vectors)
    usual = tuple(range(bits))
    lifted = usual if ownership.sector else _lift_low_bits(swaps, bits, piece.fixed)
    parts = [Slice(piece.fixed, value) for value in piece.values]
    for part in parts:
        shuffle(vectors, usual, lifted, bits, team, part)
    if lifted != usual:
        swaps = tuple((lifted[low] if low < bits else low, high) for low, high in swaps)
    starts = addresses_of(vectors)
    peer_starts = arena.addresses_of(vectors, ownership) if arena else None
    is_spin_swap = ownership.sector and swaps == ownership.sector.spin_swaps
    schedule = schedule_spin_swap if is_spin_swap else partial(schedule_remap, swaps)
    exchange, own_blocks, own_rows, patches = exchanger.schedules.get(
        (swaps, ownership, piece, starts.tobytes()),
        lambda: schedule(ownership, rank, piece, starts, peer_starts),
    )
    if keeps_signs:
        exchange = exchange._replace(significant=-1)
    if patches is not None:
        scratch = addresses_of(list(team.scratch(SCRATCH_DOUBLES)))
        threads = 1 + (exchange.rows + own_rows) // ROWS_PER_TICKET
        team.run(transpose_submatrices, patches, scratch, threads=threads)
    if is_middle:
        fault_context(spin_swap=int(patches is not None))
        exchanger.hook.expect("remap.halfway", exchange.rows)
    wait = exchanger.start_remap(exchange, team, may_block=may_block, may_time=is_middle)
    threads = 1 + own_rows // ROWS_PER_TICKET
    if own_rows and ownership.sector:
        team.run(swap_submatrices, *own_blocks, LANES * own_rows, threads=threads)
    elif own_rows:
        team.run(swap_blocks, *own_blocks, exchange.mask, threads=threads)

    def finish() -> None:
        wait()
        for part in parts:
            shuffle(vectors, lifted, usual, bits, team, part)
        if is_middle and exchanger.hook.finish():
            vectors[0][_offset_in(parts[0], ownership, rank)] += INJECTED_DAMAGE

    return finish


def _offset_in(part: Slice, ownership: Ownership, rank: int) -> int:
    """Find the offset of one double in the slice, or else of the rank's first.

    With labels it may be padding.
    """
    layout = tuple(range(ownership.shard_bits + ownership.global_bits))
    for _, (starts, rows, columns) in ownership.grids_of(rank, layout):
        row_fixed = part.fixed & int(np.bitwise_or.reduce(rows))
        for row in np.flatnonzero(rows & row_fixed == part.value & row_fixed)[:1]:
            matches = np.flatnonzero((rows[row] | columns) & part.fixed == part.value)
            if len(matches):
                return int(starts[row] + matches[len(matches) // 3])
    return 0


def _lift_low_bits(swaps: Swaps, shard_bits: int, fixed: int) -> Layout:
    """Exchanges of local bits to make before and after a remap, if they make it cheaper.

    With k swapped bits inside a cache line, 2^k peers each fetch every line for a part of it.
    """
    lows = {low for low, _ in swaps}
    layout = list(range(shard_bits))
    if len(lows & set(range(LANE_BITS))) >= 2:
        taken = lows.union(members_of(fixed))
        free = [bit for bit in reversed(range(RUN_BITS, shard_bits)) if bit not in taken]
        for low, high in zip(sorted(low for low in lows if low < RUN_BITS), free, strict=False):
            layout[low], layout[high] = high, low
    return tuple(layout)
