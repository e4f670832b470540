"""The columns of the table of passes, and what their entries are told about where a pass runs."""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property
from typing import Generic, NamedTuple, TypeVar

import numpy as np

from qshard.arithmetic.plan import Phase
from qshard.arrays import Floats, Ints
from qshard.placement.costs import WorkCounts
from qshard.placement.moves import PassRange
from qshard.placement.routes import Routes, Transmission
from qshard.state.layout import Layout, Pass, Shape
from qshard.state.ownership import Ownership
from qshard.state.sector_format import SectorFormat

ALL_BITS = -1

P = TypeVar("P", bound=Pass)


class MatrixTable(NamedTuple):
    """Of a sector, with an entry for each matrix of each shard."""

    owners: Ints
    prefixes: Ints
    row_ones: Ints
    column_ones: Ints
    doubles: Ints


class Holdings:
    """What each rank holds of one vector. A sector's shards differ in size and filling."""

    def __init__(self, ownership: Ownership) -> None:
        self.ownership, self.ranks = ownership, ownership.ranks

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

    def by_rank(self, shares: Floats | float) -> Floats:
        """The doubles of a sector, each weighted by the share of its matrix."""
        weights = shares * self.matrices.doubles.astype(float)
        return np.bincount(self.matrices.owners, weights, self.ranks).astype(np.float64)

    def evenly(self, total: float) -> Floats:
        return np.full(self.ranks, total / self.ranks)


class Site(NamedTuple):
    """Where a pass runs."""

    phase: Phase
    layout: Layout
    """When it starts."""
    holdings: Holdings

    @property
    def ownership(self) -> Ownership:
        return self.holdings.ownership


class PassSetting(NamedTuple):
    """What a pass's scratch memory depends on. It is known before any layout is."""

    shape: Shape
    phase: Phase
    ownership: Ownership
    threads: int


@dataclass(frozen=True, kw_only=True)
class Row(Generic[P]):
    """All that planning knows about one kind of pass. No column has a default."""

    work: Callable[[P, Site], WorkCounts]
    sent: Callable[[P, Site, Routes], Iterable[Transmission]]
    """By the pass itself, beside any remap before it."""
    scratch_doubles: Callable[[P, PassSetting], int]
    """For all threads of the fullest rank, if the usual few MiB a thread may not be enough."""
    coupled_bits: Callable[[P, Site], int]
    """Those that no slice may fix. With a global one among them the pass is not sliced at all."""
    kernels: tuple[str, ...]
    """As "module:function", those that take so long to compile that other jobs skip them."""


def sites_of(run: PassRange, phase: Phase, holdings: Holdings) -> Iterator[tuple[Pass, Site]]:
    layout = run.layout
    for each in phase.passes[run.start : run.stop]:
        yield each, Site(phase, layout, holdings)
        layout = each.layout_after(layout)


def one_trip(each: Pass, site: Site) -> WorkCounts:
    yield "plain trips", site.holdings.doubles


def sends_nothing(each: Pass, site: Site, routes: Routes) -> Iterable[Transmission]:
    return ()


def usual_scratch(each: Pass, setting: PassSetting) -> int:
    return 0


def never_sliced(each: Pass, site: Site) -> int:
    return ALL_BITS
