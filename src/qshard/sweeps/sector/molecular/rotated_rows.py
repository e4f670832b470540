"""The sweep that applies the rows' own terms through rotated bases, on borrowed panels."""

import numpy as np

from qshard.arithmetic.rotated import RotatedRowsPass
from qshard.arithmetic.sector_molecular import SameSpinPass
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import LINE
from qshard.kernels.sector.molecular.pair_products import PANEL_ROW
from qshard.kernels.sector.molecular.same_tables import END_PANEL, FIRST_PANEL, PANEL_LIVE
from qshard.kernels.vector import LANES
from qshard.placement.rotated_scratch import borrower_doubles, panel_batch
from qshard.state.slices import WHOLE, Slice
from qshard.state.strings import strings
from qshard.sweeps.binding import Binding
from qshard.sweeps.rotated.blocks import steps_by_part
from qshard.sweeps.rotated.program import Trip, TripProgram
from qshard.sweeps.sector.borrowing import RoundMemory
from qshard.sweeps.sector.molecular.panels import PanelDealer, PanelSchedule
from qshard.sweeps.sector.molecular.same_spin import PanelProduct, SameSpinSweep, side_tables
from qshard.sweeps.sector.molecular.same_tables import order_cores, weights_of
from qshard.sweeps.sector.molecular.sides import bound_sides, string_numbers
from qshard.sweeps.workspace import Sweep, Workspace


def bind_rotated_rows(stored: RotatedRowsPass, binding: Binding) -> Sweep:
    """Build one product for each count of the rows' electrons."""
    assert not binding.format.global_column_bits and not binding.format.labels
    counts = sorted({electrons for electrons, _ in binding.format.counts})
    products = [_RotatedProduct(stored, binding, electrons) for electrons in counts]
    return SameSpinSweep(products, True, binding)


def _fewest_threads(work: Workspace, ranks: int) -> int:
    """Agree on the size of the smallest team, which every round waits for."""
    own, sizes = np.full(1, float(work.team.size)), np.zeros((ranks, 1))
    work.exchange_buffers(dict.fromkeys(range(ranks), own), dict(enumerate(sizes)))
    return int(sizes.min())


class _RotatedProduct(PanelProduct):
    """Lends and takes back panels as a product without weights does, and applies blocks to them."""

    def __init__(self, stored: RotatedRowsPass, binding: Binding, electrons: int) -> None:
        side = bound_sides(binding)[True]
        orbitals, places = len(side.labels), string_numbers(side, electrons).places
        zeros = np.zeros((1, orbitals, orbitals))
        nothing = SameSpinPass(tile=0, on_rows=True, constant=0.0, one_body=zeros, two_body=zeros)
        header, tables, _ = side_tables(True, stored.overwrites, binding, electrons)
        no_cores = order_cores(0, 0, 1), weights_of(nothing, 0, side), 0.0
        super().__init__(
            header, tables, *no_cores, PanelDealer(binding, True, electrons), electrons
        )
        self._planes = binding.format.planes
        for_blocks = borrower_doubles(stored.blocks, orbitals, electrons)
        self.scratch_doubles = max(self.scratch_doubles, for_blocks)
        panel, self._programs = strings(orbitals, electrons), []
        for has_lam in False, True:
            trips = []
            for block in stored.blocks:
                parts = steps_by_part(block, panel, orbitals, has_lam, places)
                largest_first = sorted(parts, key=lambda steps: -steps[0].length)
                trips += [Trip(steps, waits=not k) for k, steps in enumerate(largest_first)]
            self._programs.append(TripProgram(trips))

    def run(self, work: Workspace, part: Slice) -> None:
        assert part == WHOLE
        borrowing = self._dealer.borrowing(work.overlaps)
        if borrowing.rounds > 1 and not work.is_rehearsal:
            threads = _fewest_threads(work, borrowing.ownership.ranks)
            borrowing = borrowing._replace(batch=panel_batch(threads))
        self._stream(work, borrowing)

    def _multiply_round(
        self, work: Workspace, schedule: PanelSchedule, memory: RoundMemory
    ) -> None:
        """Run the program on each vector of each panel that has lanes in use."""
        bounds = schedule.rounds[memory.number]
        lanes, items = PANEL_ROW // self._planes, []
        for panel in schedule.panels[bounds[FIRST_PANEL] : bounds[END_PANEL]]:
            for vector in range(PANEL_ROW // LANES):
                source = memory.buffer.ctypes.data + LINE * vector
                if (live := min(LANES, panel[PANEL_LIVE] - LANES * vector % lanes)) > 0:
                    items.append((source, source + 8 * memory.results, panel.ctypes.data, live))
        if items:
            program, no_matrix = (
                self._programs[work.lam is not None],
                np.zeros(at.WIDTH + 1, np.int64),
            )
            program.run(work, memory.scratches, no_matrix, np.array(items).T.copy(), memory.results)
