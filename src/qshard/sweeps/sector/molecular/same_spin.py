"""The kernel calls and exchanges that apply all terms within one spin."""

from collections.abc import Sequence
from functools import cache
from math import ceil, comb

import numpy as np

from qshard.arithmetic.sector_molecular import SameSpinPass
from qshard.kernels.sector.molecular import same_tables as at
from qshard.kernels.sector.molecular.same_spin import SCRATCH_DOUBLES, apply_same_spin
from qshard.kernels.state.sums import clear
from qshard.placement.streaming import Results, borrowed_panels, local_panels
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.chain import Chain
from qshard.sweeps.sector.binding import Binding
from qshard.sweeps.sector.borrowing import RoundMemory, TeamMemory, borrow, team_memory
from qshard.sweeps.sector.molecular.opposite_spins import WORK_FOR_A_THREAD
from qshard.sweeps.sector.molecular.opposite_tables import BINOMIALS
from qshard.sweeps.sector.molecular.panels import PanelDealer, PanelSchedule, bound_sides
from qshard.sweeps.sector.molecular.same_tables import order_cores, weights_of
from qshard.sweeps.workspace import ALL_PASSES, Sweep, Workspace

_GROUPS_A_THREAD = 1.5
"""So many should be free to start, or threads that share panels wait for each other."""
_LEAST_BUSY = 0.8
"""Threads take whole streamed panels only if that keeps this share of them busy."""


def bind_same_spin(passes: Sequence[SameSpinPass], binding: Binding) -> Sweep:
    return Chain(SameSpinSweep(each, binding) for each in passes)


class SameSpinSweep:
    """One same-spin pass, bound to a layout. It is never sliced."""

    length = 1
    scratch_doubles = SCRATCH_DOUBLES

    def __init__(self, each: SameSpinPass, binding: Binding) -> None:
        counts = sorted({pair[not each.on_rows] for pair in binding.format.counts})
        self._products = [_Product(each, binding, electrons) for electrons in counts]

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        assert part == WHOLE
        for product in self._products:
            product.run(work)


class _Product:
    """The pass on the matrices that have one number of electrons on its side."""

    def __init__(self, each: SameSpinPass, binding: Binding, electrons: int) -> None:
        sides = bound_sides(binding)
        side, other = sides[each.on_rows], sides[not each.on_rows]
        orbitals, bits = each.one_body.shape[1], len(side.local_axes)
        weights, order = weights_of(each, electrons), order_cores(orbitals, electrons)
        longest = max(comb(bits, electrons - k.bit_count()) for k in side.prefixes(electrons))
        header = np.zeros(8, np.int64)
        header[at.ON_ROWS], header[at.PLANES] = each.on_rows, binding.format.planes
        header[at.ORBITALS], header[at.ELECTRONS] = orbitals, electrons
        header[at.BITS], header[at.OTHER_BITS] = bits, len(other.local_axes)
        header[at.CHUNKS] = -(-longest // at.STRINGS_A_TICKET)
        header[at.OVERWRITES] = each.overwrites
        self._tables = (
            header,
            np.array(side.local_axes + side.global_axes, np.int64),
            1 << np.array(other.local_axes, np.int64),
            BINOMIALS,
            side.places(electrons),
            order.groups,
            order.earlier,
            weights.pair_classes,
            weights.class_starts,
            weights.values,
        )
        self._order, self._dealer = order, PanelDealer(binding, each.on_rows, electrons)
        self._borrowing = borrowed_panels(binding.ownership, each.on_rows, electrons)
        self._schedule = cache(self._dealer.schedule)
        products = comb(electrons, 2) * comb(orbitals - electrons + 2, 2) * len(weights.values)
        self._panel_work = int(self._dealer.panel_doubles * (40 + products * weights.density))

    def run(self, work: Workspace) -> None:
        size, panel_doubles = work.team.size, self._dealer.panel_doubles
        together = 0 if size == 1 else ceil(_GROUPS_A_THREAD * size / self._order.parallelism)
        if self._dealer.is_streamed:
            panels = self._borrowing.items_a_round
            self._stream(work, self._schedule(work.rank, panels), together)
            return
        panels = local_panels(size, panel_doubles)
        is_private = panels == size
        schedule = self._schedule(work.rank, 1 if is_private else panels)
        results = schedule.most_panels * panel_doubles
        memory = team_memory(work.team, SCRATCH_DOUBLES, size if is_private else 1, 2 * results)
        stages = at.GATHER, at.MULTIPLY if work.lam is None else at.SCATTER
        self._call(work, schedule, memory, results, 0 if is_private else together, stages)

    def _stream(self, work: Workspace, schedule: PanelSchedule, together: int) -> None:
        size, panels = work.team.size, schedule.most_panels
        if panels >= _LEAST_BUSY * size * ceil(panels / size):
            together = 0

        def call(each: RoundMemory, stage: int, results: int) -> None:
            one_round = schedule._replace(rounds=schedule.rounds[each.number : each.number + 1])
            memory = TeamMemory(each.scratches, each.buffer[None])
            self._call(work, one_round, memory, results, together, (stage, stage))

        def multiply(each: RoundMemory) -> None:
            results = each.buffer[each.results :]
            work.team.run(clear, results, threads=1 + (len(results) >> 19))
            call(each, at.MULTIPLY, each.results)

        borrow(
            work,
            schedule.transfers,
            SCRATCH_DOUBLES,
            lambda each: call(each, at.GATHER, 0),
            multiply,
            Results.APART,
            None if work.lam is None else lambda each: call(each, at.SCATTER, each.results),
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
        """From the first of the `stages` to the last, in each round."""
        panels = schedule.most_panels
        multiply_adds = len(schedule.rounds) * panels * self._panel_work
        work.team.run(
            apply_same_spin,
            memory.scratches,
            (*self._tables, schedule.rounds, schedule.pieces, schedule.panels),
            memory.buffers,
            results,
            np.zeros((panels, len(self._order.groups)), np.int64),
            together,
            *stages,
            work.psi,
            work.psi[:0] if work.lam is None else work.lam,
            work.energy_sum,
            work.lam_sum,
            threads=1 + multiply_adds // WORK_FOR_A_THREAD,
        )
