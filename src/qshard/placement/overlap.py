"""Which passes run while a remap is on the wire.

A local bit that a pass does not touch cuts it into independent halves. So the passes before a
remap can finish one slice of the shard first, and go on with the others while it is sent. The
passes after it can begin on the slices that have arrived. Each side has slice bits of its own:
those that stay untouched for longest. A pass farther from the remap leaves fewer of them alone,
and runs on fewer and larger slices. A sector is sliced by its rows and, unless it has
labels, its higher columns. There, all the work between two remaps may also be cut in two halves,
of which one runs beside each.

This only orders work, so no bit of a result depends on it. All ranks must come to the same order.
"""

import math
from collections.abc import Iterator, Sequence
from functools import lru_cache, reduce
from itertools import accumulate, chain, pairwise
from operator import and_
from typing import NamedTuple, TypeAlias

import numpy as np

from qshard.arithmetic.plan import Phase, Plan
from qshard.placement.costs import PLANNED, PLANNED_BYTES_PER_S, Costs
from qshard.placement.direct_runs import DirectRun, Travelling, with_direct_runs
from qshard.placement.hops import HopChooser
from qshard.placement.moves import Action, PassRange, Remap, Shuffle, SpinSwap
from qshard.placement.passes.row import ALL_BITS, Holdings, sites_of
from qshard.placement.passes.table import row_of
from qshard.placement.pipeline import PipelinedRemap, SlicedWork, Task, pipeline
from qshard.placement.timing import Workload
from qshard.state.layout import mask_of, members_of
from qshard.state.ownership import Ownership
from qshard.state.sector_format import SectorFormat

LEAST_PIECE_BYTES = 16 << 20
"""Of a rank's vectors, at the planned rate. On a slower link it shrinks, down to a sixteenth."""
LEAST_TRANSFER_BYTES = 512 << 10
"""On the wire to one peer, in one piece. It shrinks likewise, down to a quarter."""

_MOST_PIECE_BITS = 4
_MOST_DIRECT_PIECE_BITS = 2  # each slice lists its rows and columns anew
_LOWEST_SLICE_BIT = 6  # shorter runs waste memory bandwidth
_FEWEST_UNSLICED_BITS = 9  # what a shuffle needs
_FEWEST_UNSLICED_SECTOR_BITS = 4
_LOWEST_SLICE_COLUMN_BIT = 8  # a run of a row then has about 50 doubles
_LOWEST_SPIN_SWAP_BIT = 7  # smaller patches take over twice as long to transpose
_LEAST_SENT_SHARE = 1 / 16  # zeros take time too, though they are not sent
_MOST_SHARE_OF_A_HALF = 0.72  # two of three shards

Instruction: TypeAlias = Action | PipelinedRemap


class _Step(NamedTuple):
    """One pass or move."""

    action: Action
    touched: int
    nanoseconds: float
    most_depth: int = _MOST_PIECE_BITS


class _Exchange(NamedTuple):
    """A remap or a direct run that leaves a machine. Any other is just work, as a shuffle is."""

    remap: Travelling
    piece_bits: int
    """It may go in as many as 2^piece_bits pieces."""
    usable: int
    """The bits that may cut it."""
    nanoseconds: float
    """About what it takes on the wire, for each double of a vector."""
    finest_pieces: int = 1
    """Its first and last pieces may be as small as one of so many."""


def overlapped(
    plan: Plan,
    phase: str,
    actions: Sequence[Action],
    ownership: Ownership,
    machines: Sequence[int] | None = None,
    costs: Costs = PLANNED,
    has_excursions: bool = False,
) -> list[Instruction]:
    """The same work as `actions` of the phase, with hops or a `PipelinedRemap` where they pay.

    `machines` has each rank's machine, and by default each has its own.
    """
    hops = HopChooser(ownership, machines, costs)
    actions = list(with_direct_runs(hops.split(actions), plan.phases[phase]))
    workload = Workload(plan, ownership)
    far = {
        at: _exchange(action, plan.phases[phase], workload.holdings, costs)
        for at, action in enumerate(actions)
        if isinstance(action, Travelling) and (has_excursions or hops.leaves_a_machine(action))
    }
    exchanges = list(far.values())
    if not any(exchange.piece_bits for exchange in exchanges):
        return list(actions)
    shard_bits = (ownership.of_home_groups if has_excursions else ownership).shard_bits
    steps = [list(_steps(action, plan.phases[phase], workload, shard_bits)) for action in actions]
    gaps = [
        list(chain.from_iterable(steps[last + 1 : coming]))
        for last, coming in pairwise([-1, *far, len(actions)])
    ]

    instructions: list[Instruction] = []
    before = SlicedWork((), ())
    for last, gap, coming in zip([None, *exchanges], gaps, [*exchanges, None], strict=True):
        after, between, next_before = _share_out(gap, last, coming)
        if ownership.sector and last and coming and gap:
            hidden = _beside(last, after) + _beside(coming, next_before)
            if halves := _bridge(gap, last, coming, hidden):
                (after, next_before), between = halves, []
        if last and (before.tasks or after.tasks):
            sliced = pipeline(last.remap, last.piece_bits, before, after, last.finest_pieces)
            instructions.append(sliced)
        elif last:
            instructions.append(last.remap)
        instructions += [task.action for task in _joined([(step, 0) for step in between])]
        before = next_before
    return instructions


def _exchange(remap: Travelling, phase: Phase, holdings: Holdings, costs: Costs) -> _Exchange:
    ownership = holdings.ownership
    rank_bytes, shard_bits = 8 * remap.vectors * ownership.most_doubles, ownership.shard_bits
    sent_share = _sent_share(remap, phase, holdings)
    if isinstance(remap, Remap):
        rank_bytes = int(rank_bytes * max(sent_share, _LEAST_SENT_SHARE))
    partners = 1 << len(remap.swaps)
    if sector := ownership.sector:
        partners = min(partners * -(-ownership.shards // ownership.ranks), ownership.ranks)
        columns = 0 if sector.labels else sector.column_mask & (-1 << _LOWEST_SLICE_COLUMN_BIT)
        usable = sector.row_mask | columns
        room = (usable.bit_count() - _FEWEST_UNSLICED_SECTOR_BITS) // 2
    else:
        usable = ((1 << shard_bits) - 1) & (-1 << _LOWEST_SLICE_BIT)
        room = (shard_bits - _FEWEST_UNSLICED_BITS) // 2
    slowness = max(1, int(PLANNED_BYTES_PER_S / costs.bytes_per_s))
    pieces = min(
        rank_bytes * min(slowness, 16) // LEAST_PIECE_BYTES,
        rank_bytes * min(slowness, 4) // partners // LEAST_TRANSFER_BYTES,
    )
    most_bits = _MOST_PIECE_BITS if isinstance(remap, Remap) else _MOST_DIRECT_PIECE_BITS
    piece_bits = max(0, min(pieces.bit_length() - 1, most_bits, room))
    nanoseconds = remap.vectors * sent_share * costs.sent_nanoseconds
    if sector and isinstance(remap, SpinSwap):
        return _Exchange(remap, piece_bits, _spin_swap_slices(sector), nanoseconds, pieces)
    usable &= ~_swapped(remap)
    if sector and isinstance(remap, Remap):
        usable |= sector.imaginary_mask | _bits_inside_ranks(ownership)
    return _Exchange(remap, piece_bits, usable, nanoseconds)


def _sent_share(remap: Travelling, phase: Phase, holdings: Holdings) -> float:
    """Estimate the share of the fullest rank's doubles that travel."""
    if isinstance(remap, DirectRun):
        passes = phase.passes[remap.start : remap.stop]
        halvings = (direct.exchanged_axes.bit_count() + len(direct.reached) for direct in passes)
        return math.fsum(2 / (1 << count) for count in halvings)
    if not remap.reached:
        return 1.0
    return float(holdings.reached(remap.reached).max()) / holdings.ownership.most_doubles


@lru_cache(4)
def _bits_inside_ranks(ownership: Ownership) -> int:
    """Return the global bits of a sector that divide every full rank's shards about evenly."""
    holdings, inside = Holdings(ownership), 0
    for bit in range(ownership.global_bits):
        upper = holdings.by_rank(1.0 * (holdings.matrices.prefixes >> bit & 1))
        largest = np.maximum(upper, holdings.doubles - upper).max()
        inside |= int(largest <= _MOST_SHARE_OF_A_HALF * holdings.doubles.max()) << bit
    return inside << ownership.shard_bits


def _spin_swap_slices(sector: SectorFormat) -> int:
    """The highest rows, since a piece also fixes the columns that take their places."""
    end = min(sector.row_bits, sector.column_bits)
    first = max(end - _MOST_PIECE_BITS, min(_LOWEST_SPIN_SWAP_BIT, max(end - 2, end // 2)))
    return mask_of(range(first, end)) << sector.column_bits


def _swapped(remap: Travelling) -> int:
    return mask_of(chain.from_iterable(remap.swaps))


def _steps(action: Action, phase: Phase, workload: Workload, shard_bits: int) -> Iterator[_Step]:
    holdings, sector = workload.holdings, workload.holdings.ownership.sector
    of_matrices = ~(sector.row_mask | sector.column_mask) if sector else 0
    match action:
        case Remap():
            yield _Step(action, _swapped(action), workload.nanoseconds(action, phase))
        case Shuffle(before, after):
            moved = mask_of(bit for bit, axis in enumerate(before) if after[bit] != axis)
            yield _Step(action, moved | of_matrices, workload.nanoseconds(action, phase))
        case PassRange():
            for index, (each, site) in enumerate(sites_of(action, phase, holdings), action.start):
                one = PassRange(index, index + 1, site.layout)
                row = row_of(each)
                bits = row.coupled_bits(each, site)
                touched = ALL_BITS if bits >> shard_bits else bits
                depth = max(0, shard_bits - bits.bit_count() - row.bits_for_lanes(holdings))
                if row.splits_matrices:
                    depth += holdings.ownership.global_bits
                else:
                    touched |= of_matrices
                yield _Step(one, touched, workload.nanoseconds(one, phase), depth)


def _share_out(
    gap: list[_Step], last: _Exchange | None, coming: _Exchange | None
) -> tuple[SlicedWork, list[_Step], SlicedWork]:
    """The steps that follow the last exchange in slices, run whole, and lead to the coming one."""
    after_bits, after_depths = _slicing(gap, last)
    before_bits, before_depths = _slicing(gap[::-1], coming)
    after, before = _hidden(gap, after_depths), _hidden(gap[::-1], before_depths)[::-1]
    # Work beyond a remap's own time hides nothing, so it is split about as their bytes are.
    sent, to_send = (exchange.nanoseconds if exchange else 0.0 for exchange in (last, coming))
    worths = [
        math.sqrt(sent * following) + math.sqrt(to_send * leading)
        for following, leading in zip(after, before, strict=True)
    ]
    cut = worths.index(max(worths))
    firsts = [(step, depth) for step, depth in zip(gap[:cut], after_depths, strict=False) if depth]
    lasts = [(s, depth) for s, depth in zip(gap[cut:][::-1], before_depths, strict=False) if depth]
    return (
        SlicedWork(after_bits if firsts else (), _joined(firsts)),
        gap[len(firsts) : len(gap) - len(lasts)],
        SlicedWork(before_bits if lasts else (), _joined(lasts[::-1])),
    )


def _beside(exchange: _Exchange, work: SlicedWork) -> float:
    """Return the nanoseconds of the work that the exchange can hide."""
    times = (task.nanoseconds * (1 - 1 / (1 << task.depth)) for task in work.tasks)
    return min(exchange.nanoseconds, math.fsum(times))


def _bridge(
    gap: list[_Step], last: _Exchange, coming: _Exchange, to_beat: float
) -> tuple[SlicedWork, SlicedWork] | None:
    """Give half of every step to each exchange, if that hides more than `to_beat` nanoseconds.

    One half runs while the other still arrives, and that runs while the first leaves again.
    """
    common = reduce(and_, (~step.touched for step in gap), last.usable & coming.usable)
    half = math.fsum(step.nanoseconds for step in gap) / 2
    # Three quarters of a spin swap belong to either half.
    windows = (
        own.nanoseconds / (2 + 2 * isinstance(own.remap, SpinSwap)) for own in (last, coming)
    )
    if not common or math.fsum(min(half, window) for window in windows) <= to_beat:
        return None
    after_bits, after_depths = _slicing(gap, last, common.bit_length() - 1)
    before_bits, before_depths = _slicing(gap[::-1], coming, common.bit_length() - 1)
    if not (after_depths[-1] and before_depths[-1]):
        return None
    return (
        SlicedWork(after_bits, _joined(list(zip(gap, after_depths, strict=True))), 0),
        SlicedWork(before_bits, _joined(list(zip(gap, before_depths[::-1], strict=True))), 1),
    )


def _slicing(
    steps: list[_Step], exchange: _Exchange | None, first: int | None = None
) -> tuple[tuple[int, ...], list[int]]:
    """For steps in order from the exchange: the slice bits, and how many of them each can use."""
    if not (exchange and steps):
        return (), [0] * len(steps)
    # Ranks number their exchanges as they start them, so only one thread may start any.
    is_direct = isinstance(exchange.remap, DirectRun)
    masks = (0 if is_direct and isinstance(s.action, Remap) else ~s.touched for s in steps)
    free = list(accumulate(masks, int.__and__, initial=exchange.usable))[1:]
    bits = sorted(members_of(free[0]), key=lambda bit: (sum((m >> bit) & 1 for m in free), bit))
    bits.sort(key=lambda bit: bit == first)
    chosen = tuple(bits[::-1][: exchange.piece_bits])
    limits = accumulate((step.most_depth for step in steps), min)
    depths = [min((m & mask_of(chosen)).bit_count(), k) for m, k in zip(free, limits, strict=True)]
    return chosen[: depths[0]], depths


def _hidden(steps: list[_Step], depths: list[int]) -> list[int]:
    """Running sums of the picoseconds in all slices but one. Integers, so that ties are ties."""
    times = [int(1000 * step.nanoseconds) + 1 for step in steps]
    hidden = (time - (time >> depth) for time, depth in zip(times, depths, strict=True))
    return list(accumulate(hidden, initial=0))


def _joined(steps: list[tuple[_Step, int]]) -> tuple[Task, ...]:
    """Consecutive passes of one depth go in one call."""
    tasks: list[Task] = []
    for (action, _, nanoseconds, _), depth in steps:
        last = tasks[-1] if tasks and tasks[-1].depth == depth else None
        if last and isinstance(last.action, PassRange) and isinstance(action, PassRange):
            run = PassRange(last.action.start, action.stop, last.action.layout)
            tasks[-1] = Task(run, depth, last.nanoseconds + nanoseconds)
        else:
            tasks.append(Task(action, depth, nanoseconds))
    return tuple(tasks)
