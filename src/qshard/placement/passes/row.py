"""The columns of the table of passes, and what their entries are told about where a pass runs."""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property
from typing import Generic, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from qshard.arithmetic.plan import Phase
from qshard.arithmetic.reach import fixed_by
from qshard.arrays import Floats, Ints
from qshard.numerics.bit_tables import parities
from qshard.numerics.gf2 import eliminate
from qshard.placement.costs import WorkCounts
from qshard.placement.moves import Loan, PassRange
from qshard.placement.routes import Routes, Transmission
from qshard.state.layout import Layout, Parities, Pass, Shape
from qshard.state.ownership import Ownership
from qshard.state.sector_format import SectorFormat
from qshard.state.shard_format import GRID_COLUMN_BITS
from qshard.state.strings import BINOMIALS

ALL_BITS = -1
_FLAG_DOUBLES = 1 / 64

P = TypeVar("P", bound=Pass)


class MatrixTable(NamedTuple):
    """A sector's table, with an entry for each matrix of each shard."""

    owners: Ints
    prefixes: Ints
    row_ones: Ints
    column_ones: Ints
    doubles: Ints


class Holdings:
    """What each rank holds of one vector. A sector's shards differ in size and filling."""

    def __init__(self, ownership: Ownership) -> None:
        self.ownership, self.ranks = ownership, ownership.ranks
        self._reached: dict[tuple[object, ...], Floats] = {}

    @property
    def stored(self) -> SectorFormat:
        assert self.ownership.sector
        return self.ownership.sector

    @cached_property
    def doubles(self) -> Floats:
        if self.ownership.sector:
            return self.by_rank(1.0)
        return np.array(list(map(self.ownership.doubles_of, range(self.ranks))), float)

    @cached_property
    def matrices(self) -> MatrixTable:
        table = np.array(
            [(r, *each) for r in range(self.ranks) for each in self.ownership.matrices_of(r)]
        )
        owners, prefixes, _, row_ones, column_ones, height, width = table.T
        doubles = self.stored.planes * height * width
        return MatrixTable(owners, prefixes, row_ones, column_ones, doubles)

    @cached_property
    def sides(self) -> Floats:
        """Count each rank's rows and its columns, over all its grids."""
        if not (stored := self.ownership.sector):
            shard = 1 << self.ownership.shard_bits
            width = min(shard, 1 << GRID_COLUMN_BITS)
            return np.outer(self.doubles, [1 / width, width / shard])
        sides = stored.row_bits, stored.column_bits
        ones = self.matrices.row_ones, self.matrices.column_ones
        counts = (stored.planes * BINOMIALS[own] for own in zip(sides, ones, strict=True))
        return np.column_stack([self.by_rank(own / self.matrices.doubles) for own in counts])

    def by_rank(self, shares: Floats | float) -> Floats:
        """The doubles of a sector, each weighted by the share of its matrix."""
        weights = shares * self.matrices.doubles.astype(float)
        return np.bincount(self.matrices.owners, weights, self.ranks).astype(np.float64)

    def reached(self, conditions: Parities, among: NDArray[np.bool_] | None = None) -> Floats:
        """The doubles whose physical index meets them all, in the shards flagged by prefix.

        In a sector, a parity of several local bits is taken to halve their number. Most gates
        differ only in which local bits they test, so results are remembered.
        """
        local = (1 << self.ownership.shard_bits) - 1
        solved, on_prefixes = eliminate(conditions, local)
        halvings, counts = len(solved), list[tuple[int, int]]()
        if stored := self.ownership.sector:
            fixed, ones, _ = fixed_by(conditions)
            halvings -= (fixed & local & ~stored.imaginary_mask).bit_count()
            for side in stored.row_mask, stored.column_mask:
                counts.append(((side & fixed).bit_count(), (side & ones).bit_count()))
        key = halvings, *counts, *sorted(on_prefixes), among is None or among.tobytes()
        if key not in self._reached:
            self._reached[key] = self._count_reached(halvings, counts, on_prefixes, among)
        return self._reached[key].copy()

    def _count_reached(
        self,
        halvings: int,
        counts: list[tuple[int, int]],
        on_prefixes: list[tuple[int, int]],
        among: NDArray[np.bool_] | None,
    ) -> Floats:
        shard_bits = self.ownership.shard_bits
        if self.ownership.sector:
            prefixes, shares = self.matrices.prefixes, self._shares_with(counts) / (1 << halvings)
        else:
            prefixes = np.arange(self.ownership.shards)
            shares = np.full(len(prefixes), 1 / (1 << halvings))
        for mask, value in on_prefixes:
            shares *= parities(prefixes & (mask >> shard_bits)) == value
        if among is not None:
            shares *= among[prefixes]
        if self.ownership.sector:
            return self.by_rank(shares)
        owners = self.ownership.locate(prefixes)[0]
        return np.bincount(owners, shares * (1 << shard_bits), self.ranks).astype(np.float64)

    def sent_shares(self, conditions: Parities) -> Floats | float:
        """What the exchange leaves of each rank's doubles if they are zero outside `conditions`."""
        if not conditions:
            return 1.0
        return squeezed(self.doubles, self.reached(conditions)) / self.doubles

    def _shares_with(self, counts: list[tuple[int, int]]) -> Floats:
        """Return each matrix's share in which each side has so many fixed bits, with such ones."""
        stored, matrices = self.stored, self.matrices
        shares = np.ones(len(matrices.doubles))
        sides = (stored.row_bits, matrices.row_ones), (stored.column_bits, matrices.column_ones)
        for (bits, held), (fixed, ones) in zip(sides, counts, strict=True):
            strings = BINOMIALS[bits - fixed, held - ones] * (held >= ones)
            shares *= strings / BINOMIALS[bits, held]
        return shares

    def evenly(self, total: float) -> Floats:
        """Share out work that any rank can do, so that all cores have equally much."""
        cores = self.ownership.cores or (1,) * self.ranks
        shares: Floats = total * np.array(cores, float) / sum(cores)
        return shares


class Site(NamedTuple):
    """Where a pass runs."""

    phase: Phase
    layout: Layout
    """When it starts."""
    holdings: Holdings
    loan: Loan | None = None

    @property
    def ownership(self) -> Ownership:
        return self.holdings.ownership


class PassSetting(NamedTuple):
    """What a pass's scratch memory depends on. It is known before any layout is."""

    shape: Shape
    phase: Phase
    ownership: Ownership
    threads: int


@dataclass(frozen=True, kw_only=True, eq=False)
class Row(Generic[P]):
    """One kind of pass: its stored type, what runs it, what it costs and how it may be placed."""

    kind: type[P]
    sweep: str
    """As "module:name", what makes its `Sweep` from a pass and a `Binding`."""
    shares_sweep: bool = False
    """Whether `sweep` takes a list of all consecutive passes of this kind instead."""
    work: Callable[[P, Site], WorkCounts]
    sent: Callable[[P, Site, Routes], Iterable[Transmission]]
    """By the pass itself, beside any remap before it."""
    scratch_doubles: Callable[[P, PassSetting], int]
    """For all threads of the fullest rank, if the usual few MiB a thread may not be enough."""
    scratch_by_rank: Callable[[P, PassSetting], list[int]] | None = None
    """The same for each rank of a sector, if some need much less."""
    held_doubles: Callable[[P, PassSetting], int] = lambda *_: 0
    """What each rank holds for it beside that, and shares with no other pass."""
    coupled_bits: Callable[[P, Site], int]
    """Those that no slice may fix. With a global one among them the pass is not sliced at all."""
    kernels: tuple[str, ...]
    """As "module:function", those that take so long to compile that other jobs skip them."""
    step_kinds: Callable[[P], Iterable[type]] = lambda _: ()
    """Of the steps within a pass, if each kind has code of its own."""
    lane_bits: int = 0
    """A slice leaves so many other bits free as well, or the kernel's lanes would stay empty."""
    lanes_share_labels: bool = False
    """Whether each bit of a sector's labels takes one more."""
    splits_matrices: bool = False
    """Whether a slice of a sector may also fix its imaginary bit, and global bits."""

    def bits_for_lanes(self, holdings: Holdings) -> int:
        labels = holdings.stored.labels if self.lanes_share_labels else ()
        return self.lane_bits + max(labels, default=0).bit_length()


def squeezed(doubles: Floats, non_zero: Floats) -> Floats:
    """What the exchange sends for so many doubles. Chunks that are not all zeros have flags."""
    return np.minimum(doubles, non_zero + np.minimum(non_zero, _FLAG_DOUBLES * doubles))


def single_passes(run: PassRange, phase: Phase) -> Iterator[PassRange]:
    layout = run.layout
    for index in range(run.start, run.stop):
        yield PassRange(index, index + 1, layout, run.scope, run.loan, run.journals)
        layout = phase.passes[index].layout_after(layout)


def sites_of(run: PassRange, phase: Phase, holdings: Holdings) -> Iterator[tuple[Pass, Site]]:
    for one in single_passes(run, phase):
        yield phase.passes[one.start], Site(phase, one.layout, holdings, run.loan)


def one_trip(each: Pass, site: Site) -> WorkCounts:
    yield "plain trips", site.holdings.doubles


def sends_nothing(each: Pass, site: Site, routes: Routes) -> Iterable[Transmission]:
    return ()


def usual_scratch(each: Pass, setting: PassSetting) -> int:
    return 0


def never_sliced(each: Pass, site: Site) -> int:
    return ALL_BITS
