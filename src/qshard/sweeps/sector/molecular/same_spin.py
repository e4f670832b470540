"""The kernel calls and exchanges that apply all terms within one spin."""

import copy
from collections.abc import Sequence
from math import ceil, comb

import numpy as np
from numpy.typing import NDArray

from qshard.arithmetic.integrals import SpinIntegrals
from qshard.arithmetic.sector_molecular import SameSpinPass
from qshard.arrays import Floats, Ints
from qshard.kernels.sector.molecular import same_tables as at
from qshard.kernels.sector.molecular.same_spin import SCRATCH_DOUBLES, apply_same_spin
from qshard.kernels.state.sums import clear
from qshard.kernels.strings.tables import string_table
from qshard.numerics.checksums import checked_cache
from qshard.placement.streaming import Borrowing, Results, local_panels
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.binding import Binding
from qshard.sweeps.sector.borrowing import RoundMemory, TeamMemory, borrow, team_memory
from qshard.sweeps.sector.molecular.opposite_spins import WORK_FOR_A_THREAD
from qshard.sweeps.sector.molecular.panels import PanelDealer, PanelSchedule
from qshard.sweeps.sector.molecular.same_tables import (
    CoreOrder,
    Weights,
    order_cores,
    refilled_weights,
    weights_of,
)
from qshard.sweeps.sector.molecular.sides import bound_sides, string_numbers
from qshard.sweeps.workspace import ALL_PASSES, Sweep, Workspace

_GROUPS_A_THREAD = 1.5
"""So many should be free to start, or threads that share panels wait for each other."""
_LEAST_BUSY = 0.8
"""Threads take whole streamed panels only if that keeps this share of them busy."""


def bind_same_spin(each: SameSpinPass, binding: Binding) -> Sweep:
    """Build one product for each count of the side's electrons."""
    side, products = bound_sides(binding)[each.on_rows], []
    for electrons in _electron_counts(each.on_rows, binding):
        header, tables, uses = side_tables(each.on_rows, each.overwrites, binding, electrons)
        dealer = PanelDealer(binding, each.on_rows, electrons)
        order = order_cores(len(side.local_axes + side.global_axes), electrons, side.order)
        weights = weights_of(each, electrons, side)
        products.append(PanelProduct(header, tables, order, weights, uses, dealer, electrons))
    return SameSpinSweep(products, each.on_rows, binding)


class SameSpinSweep:
    """One pass within one spin, bound to a layout. The other side's bits can slice it."""

    length = 1
    scratch_doubles = SCRATCH_DOUBLES

    def __init__(self, products: Sequence["PanelProduct"], on_rows: bool, binding: Binding) -> None:
        self._other_shift = 0 if on_rows else binding.format.column_bits
        self._products, self._on_rows = products, on_rows

    def refilled(self, integrals: SpinIntegrals) -> Sweep:
        sweep, spin = copy.copy(self), int(not self._on_rows)
        terms = SameSpinPass(
            tile=0,
            on_rows=self._on_rows,
            constant=0.0 if self._on_rows else float(integrals.constant[0]),
            one_body=integrals.one_body[spin, None],
            two_body=integrals.between_pairs(spin)[None],
        )
        sweep._products = [product.refilled(terms) for product in self._products]
        return sweep

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        lanes = Slice(part.fixed >> self._other_shift, part.value >> self._other_shift)
        for product in self._products:
            product.run(work, lanes)


def _electron_counts(on_rows: bool, binding: Binding) -> list[int]:
    return sorted({pair[not on_rows] for pair in binding.format.counts})


def side_tables(
    on_rows: bool, overwrites: bool, binding: Binding, electrons: int
) -> tuple[Ints, tuple[NDArray[np.integer], ...], float]:
    """Return the kernel's header and tables, and a weight's products for each amplitude."""
    side, other = bound_sides(binding)[:: -1 if on_rows else 1]
    axes, header = sorted(side.local_axes + side.global_axes), np.zeros(at.FORMAT_WORDS, np.int64)
    header[at.ON_ROWS], header[at.PLANES] = on_rows, binding.format.planes
    header[at.BITS], header[at.LOW_BITS] = len(side.local_axes), len(axes) // 2
    header[at.OVERWRITES], header[at.TILE] = overwrites, (1 << len(axes)) - 1
    tables = (
        np.array(side.local_axes + side.global_axes, np.int64),
        1 << np.array(other.local_axes, np.int64),
        string_table(side.labels, side.order),
        *string_numbers(side, electrons),
    )
    products = (
        comb(electrons, 2) * comb(len(axes) - electrons + 2, 2) / max(1, comb(len(axes), 2)) ** 2
    )
    return header, tables, products


class PanelProduct:
    """The pass on the panels of one dealer."""

    scratch_doubles = SCRATCH_DOUBLES

    def __init__(
        self,
        header: Ints,
        tables: tuple[NDArray[np.integer], ...],
        order: CoreOrder,
        weights: Weights,
        products: float,
        dealer: PanelDealer,
        electrons: int,
    ) -> None:
        """Each weight takes so many `products` for each amplitude."""
        self._header, self._order, self._dealer = header.copy(), order, dealer
        self._header[at.CHUNKS] = max(1, -(-dealer.longest_piece // at.STRINGS_A_TICKET))
        self._tables = (*tables[:2], dealer.strings, *tables[2:], order.groups, order.earlier)
        self._weights, self._electrons = weights, electrons
        self._schedule = checked_cache()(dealer.schedule)
        each = 40 + products * weights.products
        self._panel_work = int(dealer.panel_doubles * each)

    def refilled(self, terms: SameSpinPass) -> "PanelProduct":
        product = copy.copy(self)
        product._weights = refilled_weights(self._weights, terms, self._electrons)
        return product

    def run(self, work: Workspace, part: Slice) -> None:
        if self._dealer.is_streamed:
            assert part == WHOLE
            self._stream(work, self._dealer.borrowing(work.overlaps))
            return
        size, panel_doubles = work.team.size, self._dealer.panel_doubles
        panels = local_panels(size, panel_doubles)
        is_private = panels == size
        schedule = self._schedule(work.rank, 1 if is_private else panels, part)
        if not (count := len(schedule.rounds)):
            return
        if is_private and part != WHOLE and 2 * count < size:  # Most threads would be idle.
            is_private, schedule = False, self._schedule(work.rank, count, part)
        results = schedule.most_panels * panel_doubles
        memory = team_memory(work.team, SCRATCH_DOUBLES, size if is_private else 1, 2 * results)
        stages = at.GATHER, at.SCATTER
        together = 0 if is_private else self._shared_panels(size)
        self._call(work, schedule, memory, results, together, stages)

    def _shared_panels(self, threads: int) -> int:
        """Return how many panels so many threads should work on together."""
        return 0 if threads == 1 else ceil(_GROUPS_A_THREAD * threads / self._order.parallelism)

    def _stream(self, work: Workspace, borrowing: Borrowing) -> None:
        """Borrow the panels round by round, multiply them, and return the results."""
        schedule = self._schedule(work.rank, borrowing.items_a_round)

        def multiply(each: RoundMemory) -> None:
            results = each.buffer[each.results :]
            work.team.run(clear, results, threads=1 + (len(results) >> 19))
            self._multiply_round(work, schedule, each)
            for part in schedule.transfers[each.number].borrowed.values():
                work.note_copy(each.buffer[part], -1)
                if work.lam is not None:
                    self._finish_results(work, results[part])

        def take_back(each: RoundMemory) -> None:
            self._call_stage(work, schedule, each, at.SCATTER)
            for part in schedule.transfers[each.number].lent.values():
                work.note_copy(each.buffer[each.results :][part], -1)

        borrow(
            work,
            schedule.transfers,
            self.scratch_doubles,
            lambda each: self._call_stage(work, schedule, each, at.GATHER),
            multiply,
            Results.APART,
            None if work.lam is None else take_back,
        )

    def _finish_results(self, work: Workspace, results: Floats) -> None:
        work.note_copy(results, 1)

    def _multiply_round(
        self, work: Workspace, schedule: PanelSchedule, memory: RoundMemory
    ) -> None:
        self._call_stage(work, schedule, memory, at.MULTIPLY)

    def _call_stage(
        self, work: Workspace, schedule: PanelSchedule, memory: RoundMemory, stage: int
    ) -> None:
        size, panels = work.team.size, schedule.most_panels
        is_busy = panels >= _LEAST_BUSY * size * ceil(panels / size)
        self._call(
            work,
            schedule._replace(rounds=schedule.rounds[memory.number : memory.number + 1]),
            TeamMemory(memory.scratches, memory.buffer[None]),
            0 if stage == at.GATHER else memory.results,
            0 if is_busy else self._shared_panels(size),
            (stage, stage),
        )

    def _call(
        self,
        work: Workspace,
        schedule: PanelSchedule,
        memory: TeamMemory,
        results: int,
        together: int,
        stages: tuple[int, int],
    ) -> None:
        """Run the kernel from the first of the `stages` to the last, in each round."""
        panels = schedule.most_panels
        multiply_adds = len(schedule.rounds) * panels * self._panel_work
        work.team.run(
            apply_same_spin,
            memory.scratches,
            (self._header, *self._tables, *self._weights, *schedule[:4]),
            memory.buffers,
            results,
            np.zeros((panels, len(self._order.groups)), np.int64),
            together,
            *stages,
            work.psi,
            work.psi[:0] if work.lam is None else work.lam,
            work.energy_sum,
            work.lam_sum,
            work.copies,
            threads=1 + multiply_adds // WORK_FOR_A_THREAD,
        )
