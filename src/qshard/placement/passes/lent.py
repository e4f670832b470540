"""The row of the pass that lends psi to its stops, and the costs of each of its rounds' stages."""

from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from qshard.arithmetic.lent import LentPass, LentStop
from qshard.arithmetic.plan import Phase
from qshard.arrays import Floats
from qshard.kernels.vector import LANES
from qshard.placement.costs import WorkCounts
from qshard.placement.lending.blocks import BlockList, string_counts
from qshard.placement.lending.rounds import (
    SPREAD_ROUND_DOUBLES,
    Deal,
    DealtRound,
    deal,
    deal_of,
    least_loan,
)
from qshard.placement.moves import LentRound, Loan, RoundStage
from qshard.placement.passes.rotated_full import (
    block_counts,
    chain_counts,
    column_trip_counts,
    hop_counts,
)
from qshard.placement.passes.rotated_work import WorkOfADouble
from qshard.placement.passes.row import Holdings, PassSetting, Row, Site, never_sliced
from qshard.placement.rotated_scratch import stop_doubles
from qshard.placement.routes import Routes, Transmission
from qshard.placement.streaming import Results
from qshard.state.ownership import Ownership

_MOVES_TO_LEND, _MOVES_TO_ADD, _MOVES_TO_CHECK = 2.7, 3.2, 2.0
"""For a double: to gather it, to add its result, and for its copy's checksum and projection."""
_MOVES_TO_OPEN = 1 + _MOVES_TO_CHECK
MOVES_A_BLOCK = 250e3
"""Starting the kernels on a block takes as long as moving so many doubles."""
_PIECE_DOUBLES, _ROW_DOUBLES, _COLUMN_DOUBLES = 17, 20, 45
"""Of tables: for a piece that a rank lends and one that it borrows, for each row of a block that it
computes, and for each column string of all stops together."""
_USUAL_TABLE_DOUBLES = 1 << 20
"""So many are among the tables that any machine is taken to hold."""


def _stop_counts(stop: LentStop, vectors: int) -> WorkOfADouble:
    """Count the work on a copy of one double. Only psi is turned on the way out."""
    bases, journeys = stop.terms.row_bases, 1 + vectors
    steps = sum(bool(basis.layers) for basis in bases)
    yield "rotated ends", journeys
    yield "moves", _MOVES_TO_CHECK
    yield from column_trip_counts(bool(steps) + vectors * steps)
    yield from chain_counts(bases, stop.rows.modes.bit_count(), journeys)
    for _ in (basis for basis in bases if basis.between is not None):
        yield "band trips", 1
        yield from hop_counts("rotated products", stop.columns.modes.bit_count())
    yield from block_counts(stop.terms.column_blocks, vectors)


def _deal_at(stored: LentPass, site: Site) -> Deal:
    assert site.loan
    return deal(stored.stops, site.layout, site.ownership, site.loan)


def stage_work(action: LentRound, phase: Phase, holdings: Holdings) -> WorkCounts:
    """Count the work of one stage of a round."""
    if action.stage == "open":
        return [("moves", _MOVES_TO_OPEN * holdings.doubles)]
    assert action.run.loan
    own = deal_of(action.run, phase, holdings.ownership).rounds[action.number]
    return _stage_work(phase.lent_stops, own, phase.vectors, action.stage, action.run.loan)


def _stage_work(
    stops: Sequence[LentStop], own: DealtRound, vectors: int, stage: RoundStage, loan: Loan
) -> WorkCounts:
    lent, borrowed = own.lent.astype(float), own.borrowed.astype(float)
    if stage == "compute":
        counts = _stop_counts(stops[own.stop], vectors)
        yield from ((kind, count * borrowed) for kind, count in counts)
        blocks = np.bincount(own.borrowers, minlength=len(borrowed))
        yield "moves", MOVES_A_BLOCK * blocks.astype(float)
    elif stage == "lend":
        yield "moves", _MOVES_TO_LEND * lent
    elif stage == "take back":
        ends_a_class = loan.displaces_psi and 0 < own.stop == len(stops) - 1
        yield "moves", (_MOVES_TO_ADD + ends_a_class * (_MOVES_TO_LEND + _MOVES_TO_ADD)) * lent


def _work(stored: LentPass, site: Site) -> WorkCounts:
    assert site.loan
    yield "moves", _MOVES_TO_OPEN * site.holdings.doubles
    for own in _deal_at(stored, site).rounds:
        for stage in "lend", "compute", "take back":
            yield from _stage_work(stored.stops, own, site.phase.vectors, stage, site.loan)


def _leaving(
    dealt: Deal, own: DealtRound, ownership: Ownership, routes: Routes
) -> tuple[Floats, Floats]:
    """Return each rank's volumes of a round that leave its machine: of psi, and of results."""
    shards = routes.shards_beside[own.borrowers]
    blocks = BlockList(*(array[:, None] for array in own.blocks))
    staying = dealt.stops[own.stop].piece_sizes(blocks, shards) * (shards >= 0)
    ranks, unit = ownership.ranks, ownership.most_doubles
    kept = np.bincount(routes.owners[shards].ravel(), staying.ravel(), ranks)
    near = np.bincount(own.borrowers, staying.sum(axis=1), ranks)
    return (own.lent - kept) / unit, (own.borrowed - near) / unit


def stage_sent(action: LentRound, phase: Phase, holdings: Holdings, routes: Routes) -> Transmission:
    """Return what a round sends one way. A link takes as long as for the fuller direction."""
    dealt = deal_of(action.run, phase, holdings.ownership)
    own = dealt.rounds[action.number]
    if action.stage == "compute":
        return _within_teams(phase, own, holdings.ownership)
    volumes = np.maximum(*_leaving(dealt, own, holdings.ownership, routes))
    return Transmission(volumes, _peers(dealt, own, routes))


def _within_teams(phase: Phase, own: DealtRound, ownership: Ownership) -> Transmission:
    """Return what the ranks that share a spread block send each other while they compute it."""
    if not own.teams:
        return Transmission(np.zeros(ownership.ranks), 0)
    steps = sum(bool(basis.layers) for basis in phase.lent_stops[own.stop].terms.row_bases)
    trips, sizes = 2 * (bool(steps) + phase.vectors * steps), np.diff(own.teams)
    volumes = trips * own.borrowed / ownership.most_doubles * np.repeat(1 - 1 / sizes, sizes)
    return Transmission(volumes, int(sizes.max()) - 1, trips * own.column_rounds)


def _peers(dealt: Deal, own: DealtRound, routes: Routes) -> int:
    return routes.peers(int(np.count_nonzero(dealt.stops[own.stop].families == 0)) - 1)


def _sent(stored: LentPass, site: Site, routes: Routes) -> Iterator[Transmission]:
    dealt = _deal_at(stored, site)
    for own in (own for own in dealt.rounds if own.travels):
        for volumes in _leaving(dealt, own, site.ownership, routes)[: site.phase.vectors]:
            yield Transmission(volumes, _peers(dealt, own, routes))
        if own.teams:
            yield _within_teams(site.phase, own, site.ownership)


def _scratch(stored: LentPass, setting: PassSetting) -> int:
    sides = ((stop.rows, stop.columns) for stop in stored.stops)
    largest = [[max(string_counts(side)) for side in both] for both in sides]
    doubles = max(stop_doubles(setting.threads, height, width) for height, width in largest)
    height, width = (max(own[side] for own in largest) for side in (0, 1))
    if height * width <= least_loan(stored.stops, setting.ownership).doubles:
        return doubles
    buffers = 2 * Results.IN_PLACE.buffers(height, overlaps=True)
    return doubles + buffers * (SPREAD_ROUND_DOUBLES + 2 * LANES * height)


def _held(stored: LentPass, setting: PassSetting) -> int:
    """Count a rank's tables, and the least buffers if psi's memory is too small for them."""
    ownership = setting.ownership
    tables = _COLUMN_DOUBLES << stored.stops[-1].columns.modes.bit_count()
    for stop in stored.stops:
        moving = (stop.rows.modes | stop.columns.modes).bit_count()
        groups = len(stop.rows.groups) * len(stop.columns.groups)
        shards = ownership.most_doubles >> ownership.shard_bits
        rows = len(stop.columns.groups) << stop.rows.modes.bit_count()
        pieces = groups * shards << (setting.shape.axes - moving)
        tables += _PIECE_DOUBLES * pieces + (_ROW_DOUBLES * rows * ownership.most_doubles >> moving)
    return least_loan(stored.stops, ownership).bytes // 8 + max(0, tables - _USUAL_TABLE_DOUBLES)


ROWS: list[Row[Any]] = [
    Row(
        kind=LentPass,
        sweep="qshard.sweeps.lending.sweep:LentSweep",
        work=_work,
        sent=_sent,
        scratch_doubles=_scratch,
        held_doubles=_held,
        coupled_bits=never_sliced,
        kernels=("qshard.kernels.rotated.trips:run_trips",),
    )
]
