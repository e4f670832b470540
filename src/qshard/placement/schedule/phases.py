"""Turns the actions of a placed phase into tasks, and schedules them."""

import math
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property
from itertools import chain, groupby

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.plan import Phase, Plan
from qshard.numerics.gf2 import union
from qshard.placement.costs import PLANNED, PLANNED_BYTES_PER_S, Costs, Rates
from qshard.placement.hops import HopChooser
from qshard.placement.moves import (
    Action,
    Keep,
    PassRange,
    Reduce,
    Remap,
    Restore,
    Shuffle,
    SpinSwap,
)
from qshard.placement.passes.row import Site, single_passes
from qshard.placement.passes.table import row_of
from qshard.placement.rates import NANOSECONDS
from qshard.placement.schedule.checking import check
from qshard.placement.schedule.cuts import cuts_of
from qshard.placement.schedule.footprints import footprint_of
from qshard.placement.schedule.memory import Footprint, LinkAccess, psi
from qshard.placement.schedule.queues import schedule
from qshard.placement.schedule.rounds import lent_tasks
from qshard.placement.schedule.tasks import ComputeSlice, Instruction, Task, WorkSchedule
from qshard.placement.timing import Workload
from qshard.placement.walk import PlacedPhase
from qshard.state.layout import bits_of, mask_of
from qshard.state.ownership import Ownership

LEAST_PIECE_BYTES = 16 << 20
"""Of a rank's vectors, at the planned rate. On a slower link it shrinks, down to a sixteenth."""
LEAST_TRANSFER_BYTES = 512 << 10
"""On the wire to one peer, in one piece. It shrinks likewise, down to a quarter."""
LEAST_CORE_S = 1.0
"""Passes are joined up to so much work if ranks may pause. One more call is nothing beside it."""
FEWEST_DOUBLES = 1 << 20
"""Of a rank's vector. Smaller ones are not worth a forecast for that."""

_MOST_DEPTH = 4
_MOST_DIRECT_DEPTH = 2  # each slice lists its rows and columns anew
_LOWEST_SLICE_BIT = 6  # shorter runs waste memory bandwidth
_FEWEST_UNSLICED_BITS = 9  # what a shuffle needs
_FEWEST_UNSLICED_SECTOR_BITS = 4
_LOWEST_SLICE_COLUMN_BIT = 8  # a run of a row then has about 50 doubles
_LOWEST_SPIN_SWAP_BIT = 7  # smaller patches take over twice as long to transpose
_LEAST_SENT_SHARE = 1 / 16  # zeros take time too, though they are not sent
_MOST_SHARE_OF_A_HALF = 0.72  # two of three shards


class PhaseScheduler:
    """Schedules a plan's phases. `machines` has each rank's, and by default each has its own."""

    def __init__(
        self,
        plan: Plan,
        ownership: Ownership,
        machines: Sequence[int] | None = None,
        costs: Costs = PLANNED,
        rates: Rates = NANOSECONDS,
    ) -> None:
        self._plan, self._ownership, self._costs, self._rates = plan, ownership, costs, rates
        self._machines, self._doubles = machines or range(ownership.ranks), ownership.most_doubles

    def schedule(
        self,
        name: str,
        placed: PlacedPhase,
        part: slice = slice(None),
        *,
        in_pieces: bool = True,
        may_pause: bool = False,
    ) -> WorkSchedule[Action]:
        """Schedule a phase, or `part` of its actions. Unless `in_pieces`, exchanges go whole."""
        phase, actions = self._plan.phases[name], placed.in_order(part)
        has_links = len(set(self._machines)) > 1
        if not (has_links or (may_pause and self._doubles >= FEWEST_DOUBLES)):
            return _finished([Task(own, footprint_of(own, phase)) for own in actions])
        tasks = list(self._tasks(self._hops.split(actions) if has_links else actions, phase))
        if not in_pieces:
            tasks = list(map(_whole, tasks))
        most = 1e9 * LEAST_CORE_S / self._doubles if may_pause else math.inf
        return _finished(_joined(tasks, most))

    @cached_property
    def workload(self) -> Workload:
        return Workload(self._plan, self._ownership, self._rates)

    @cached_property
    def _hops(self) -> HopChooser:
        return HopChooser(self._ownership, self._machines, self._costs)

    def _tasks(self, actions: Iterable[Action], phase: Phase) -> Iterator[Task[Action]]:
        for action in actions:
            match action:
                case PassRange() if phase.lent_stops:
                    yield from lent_tasks(action, phase, self.workload, self._costs)
                case PassRange():
                    every = single_passes(action, phase)
                    for _, run in groupby(every, lambda one: _flips(one, phase) > 0):
                        yield from self._run(list(run), phase)
                case Remap() | Shuffle():
                    yield self._move(action, phase)
                case Keep() | Reduce() | Restore():
                    yield self._upkeep(action, phase)

    def _task(
        self, action: Remap | Shuffle | PassRange, phase: Phase, touched: int, depth: int
    ) -> Task[Action]:
        """Make a task for the cores. Overflow shards are too small a part to be worth cutting."""
        nanoseconds = self.workload.nanoseconds(action, phase)
        depth = 0 if action.scope == "overflow" else min(depth, _MOST_DEPTH)
        return Task(action, footprint_of(action, phase), nanoseconds, free=~touched, depth=depth)

    def _upkeep(self, upkeep: Keep | Reduce | Restore, phase: Phase) -> Task[Action]:
        """Make a task for the cores, which any bit may cut."""
        nanoseconds = self.workload.nanoseconds(upkeep, phase)
        return Task(upkeep, footprint_of(upkeep, phase), nanoseconds, free=-1, depth=_MOST_DEPTH)

    def _pass(self, one: PassRange, phase: Phase) -> Task[Action]:
        stored, owned, holdings = phase.passes[one.start], self._ownership, self.workload.holdings
        shard_bits = (owned.of_home_groups if one.scope == "home" else owned).shard_bits
        row = row_of(stored)
        bits = row.coupled_bits(stored, Site(phase, one.layout, holdings))
        if bits >> shard_bits:
            return self._task(one, phase, bits, 0)
        depth = max(0, shard_bits - bits.bit_count() - row.bits_for_lanes(holdings))
        if row.splits_matrices:
            return self._task(one, phase, bits, depth + owned.global_bits)
        return self._task(one, phase, bits | self._of_matrices, depth)

    def _move(self, move: Remap | Shuffle, phase: Phase) -> Task[Action]:
        if isinstance(move, Shuffle):
            moved = mask_of(bit for bit, axis in enumerate(move.before) if move.after[bit] != axis)
            return self._task(move, phase, moved | self._of_matrices, _MOST_DEPTH)
        swapped = mask_of(chain.from_iterable(move.swaps))
        task = self._task(move, phase, swapped, _MOST_DEPTH)
        if not self._hops.leaves_a_machine(swapped):
            return task
        share = float(self.workload.doubles_in(move.scope, move.reached).max()) / self._doubles
        pieces = self._pieces(move.vectors * max(share, _LEAST_SENT_SHARE), len(move.swaps))
        sent = move.vectors * share * (1 - 1 / (1 << len(move.swaps)))
        task = self._sent(task, sent, pieces)
        if not (sector := self._ownership.sector):
            return task
        if not isinstance(move, SpinSwap):
            return replace(task, free=task.free | sector.imaginary_mask | self._inside_ranks)
        # The highest rows, since a piece also fixes the columns that take their places.
        end = min(sector.row_bits, sector.column_bits)
        first = max(end - _MOST_DEPTH, min(_LOWEST_SPIN_SWAP_BIT, max(end - 2, end // 2)))
        free = mask_of(range(first, end)) << sector.column_bits
        return replace(task, free=free, finest=max(1, pieces))

    def _run(self, run: list[PassRange], phase: Phase) -> list[Task[Action]]:
        """Make a task of each pass, or one exchange of direct passes that leave a machine."""
        flips, whole = [_flips(one, phase) for one in run], replace(run[0], stop=run[-1].stop)
        if not (flips[0] and self._hops.leaves_a_machine(flipped := union(flips))):
            return [self._pass(one, phase) for one in run]
        passes = phase.passes[whole.start : whole.stop]
        halvings = (own.bit_count() + len(k.reached) for own, k in zip(flips, passes, strict=True))
        sent = phase.vectors * math.fsum(2 / (1 << count) for count in halvings)
        task = self._task(whole, phase, flipped, _MOST_DIRECT_DEPTH)
        writes = *task.footprint.writes, LinkAccess()
        task = replace(task, footprint=replace(task.footprint, writes=writes))
        # Two slices take turns on the link. More repay their start only if each pass sends enough.
        worthwhile = max(2, self._pieces(sent / len(run), 0))
        pieces = min(worthwhile, self._pieces(phase.vectors, flipped.bit_count()))
        return [self._sent(task, sent, pieces)]

    def _sent(self, task: Task[Action], vectors: float, pieces: int) -> Task[Action]:
        """Give a task to the link, which sends about so many vectors in at most so many pieces."""
        if sector := self._ownership.sector:
            columns = 0 if sector.labels else sector.column_mask & (-1 << _LOWEST_SLICE_COLUMN_BIT)
            usable = sector.row_mask | columns
            spare = usable.bit_count() - _FEWEST_UNSLICED_SECTOR_BITS
        else:
            usable = ((1 << self._ownership.shard_bits) - 1) & (-1 << _LOWEST_SLICE_BIT)
            spare = self._ownership.shard_bits - _FEWEST_UNSLICED_BITS
        depth = max(0, min(task.depth, pieces.bit_length() - 1, spare // 2))
        idle = vectors * self._costs.idle_nanoseconds
        return replace(task, link_nanoseconds=idle, free=task.free & usable, depth=depth)

    def _pieces(self, vectors: float, bits: int) -> int:
        """Count the pieces that are worth their start, if so many bits name a shard's partners."""
        owned, rank_bytes, partners = self._ownership, int(8 * vectors * self._doubles), 1 << bits
        if owned.sector:
            partners = min(partners * -(-owned.shards // owned.ranks), owned.ranks)
        slowness = max(1, int(PLANNED_BYTES_PER_S / self._costs.bytes_per_s))
        return min(
            rank_bytes * min(slowness, 16) // LEAST_PIECE_BYTES,
            rank_bytes * min(slowness, 4) // partners // LEAST_TRANSFER_BYTES,
        )

    @cached_property
    def _of_matrices(self) -> int:
        """Return the bits that choose among a sector's matrices, and so cut no ordinary pass."""
        sector = self._ownership.sector
        return ~(sector.row_mask | sector.column_mask) if sector else 0

    @cached_property
    def _inside_ranks(self) -> int:
        """Return the global bits of a sector that divide every full rank's shards about evenly."""
        holdings, inside = self.workload.holdings, 0
        for bit in range(self._ownership.global_bits):
            upper = holdings.by_rank(1.0 * (holdings.matrices.prefixes >> bit & 1))
            largest = np.maximum(upper, holdings.doubles - upper).max()
            inside |= int(largest <= _MOST_SHARE_OF_A_HALF * holdings.doubles.max()) << bit
        return inside << self._ownership.shard_bits


def one_by_one(actions: Iterable[Action]) -> WorkSchedule[Action]:
    """Return the schedule in which each action ends before the next begins."""
    tasks = [Task(action, Footprint()) for action in actions]
    return WorkSchedule(tasks, [[ComputeSlice(at)] for at in range(len(tasks))])


def _whole(task: Task[Action]) -> Task[Action]:
    """Leave a task uncut. Nor may a pass that needs only lam run while psi travels."""
    own = task.footprint
    if isinstance(task.action, PassRange) and not own.meets:
        own = replace(own, reads=psi(task.action.scope))
    return replace(task, footprint=own, depth=0)


def _finished(tasks: list[Task[Action]]) -> WorkSchedule[Action]:
    check(found := _with_safe_pauses(schedule(tasks)))
    return found


def _with_safe_pauses(found: WorkSchedule[Action]) -> WorkSchedule[Action]:
    """Take out the pause points at which some of psi is reduced. A successor has no copy."""
    stretches, is_reduced = list[list[Instruction]](), False
    for stretch in found.stretches:
        stretches.append(stretches.pop() + stretch if is_reduced else stretch)
        for own in (own for own in stretch if isinstance(own, ComputeSlice)):
            action = found.tasks[own.task].action
            is_reduced |= isinstance(action, Reduce)
            is_reduced &= not (isinstance(action, Restore) and own.is_last)
    return replace(found, stretches=stretches)


def _flips(one: PassRange, phase: Phase) -> int:
    """Return the bits that a direct pass flips, or 0 for any other."""
    return bits_of(phase.passes[one.start].exchanged_axes, one.layout)


def _joined(tasks: list[Task[Action]], most_nanoseconds: float) -> list[Task[Action]]:
    """Join consecutive passes that are cut alike, unless an excursion may need the cores."""
    joined, end = list[Task[Action]](), None
    for task, cut in zip(tasks, cuts_of(tasks), strict=True):
        run, last_end, end = task.action, end, None
        if isinstance(run, PassRange) and run.scope != "home" and not task.is_exchange:
            start, end = ((at, cut.fixed, task.footprint.writes) for at in (run.start, run.stop))
            if start == last_end and joined[-1].nanoseconds < most_nanoseconds:
                last = joined.pop()
                task = replace(
                    last,
                    action=replace(last.action, stop=run.stop),
                    footprint=replace(last.footprint, layout_after=task.footprint.layout_after),
                    nanoseconds=last.nanoseconds + task.nanoseconds,
                    free=last.free & task.free,
                    depth=min(last.depth, task.depth),
                )
        joined.append(task)
    return joined
