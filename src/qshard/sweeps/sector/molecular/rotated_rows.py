"""The sweep that applies the rows' own terms through rotated bases, on borrowed panels."""

from functools import partial

import numpy as np

from qshard.arithmetic.rotated import RotatedRowsPass
from qshard.arithmetic.sector_molecular import SameSpinPass
from qshard.arrays import Floats, Ints
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import LINE
from qshard.kernels.sector.molecular.pair_products import PANEL_ROW
from qshard.kernels.sector.molecular.same_tables import END_PANEL, FIRST_PANEL, PANEL_LIVE, STRING
from qshard.kernels.vector import LANES
from qshard.numerics.bit_tables import deposit_bits
from qshard.numerics.checksums import checked_cache, unchanged
from qshard.placement.rotated_scratch import borrower_doubles, borrows_half, panel_batch
from qshard.state.slices import WHOLE, Slice
from qshard.state.strings import strings
from qshard.sweeps.binding import Binding
from qshard.sweeps.rotated.blocks import steps_by_part
from qshard.sweeps.rotated.even import EvenHalf, keep_steps, lane_masks, transition_step
from qshard.sweeps.rotated.orders import padded, sort_for_panel
from qshard.sweeps.rotated.program import Trip, TripProgram
from qshard.sweeps.rotated.steps import PanelStep
from qshard.sweeps.rounding import round_buffer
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


@checked_cache(4)
def _schedule_of(binding: Binding, electrons: int, rank: int, panels_a_round: int) -> PanelSchedule:
    """Deal out the panels. This outlasts the sweeps that are made for one step's weights."""
    return PanelDealer(binding, True, electrons).schedule(rank, panels_a_round)


def _fewest_threads(work: Workspace, ranks: int) -> int:
    """Agree on the size of the smallest team, which every round waits for."""
    own, sizes = np.full(1, float(work.team.size)), np.zeros((ranks, 1))
    work.exchange_buffers(dict.fromkeys(range(ranks), own), dict(enumerate(sizes)))
    return int(sizes.min())


class _RotatedProduct(PanelProduct):
    """Lends and takes back panels as a product without weights does, and applies blocks to them."""

    def __init__(self, stored: RotatedRowsPass, binding: Binding, electrons: int) -> None:
        columns, side = bound_sides(binding)
        self._half = half = EvenHalf.of(stored, binding.shape)
        self._column_orbitals = np.argsort(np.argsort(columns.local_axes)).tolist()
        orbitals, places = len(side.labels), string_numbers(side, electrons).places
        zeros = np.zeros((1, orbitals, orbitals))
        nothing = SameSpinPass(tile=0, on_rows=True, constant=0.0, one_body=zeros, two_body=zeros)
        header, tables, _ = side_tables(True, stored.overwrites, binding, electrons)
        no_cores = order_cores(0, 0, 1), weights_of(nothing, 0, side), 0.0
        super().__init__(
            header, tables, *no_cores, PanelDealer(binding, True, electrons), electrons
        )
        self._planes, self._is_halved = binding.format.planes, borrows_half(stored)
        self._rounds_results = binding.rounds_inside
        self._schedule = partial(_schedule_of, binding, electrons)
        for_blocks = borrower_doubles(stored, orbitals, electrons)
        self.scratch_doubles = max(self.scratch_doubles, for_blocks)
        panel, self._programs = strings(orbitals, electrons), []
        for has_lam in False, True:
            trips = []
            for block in stored.blocks:
                parts = steps_by_part(block, panel, orbitals, has_lam, places)
                largest_first = sorted(parts, key=lambda steps: -steps[0].length)
                trips += [Trip(steps, waits=not k) for k, steps in enumerate(largest_first)]
            if half and has_lam:
                trips.append(Trip(_even_steps(half, panel, orbitals, places)))
            self._programs.append(TripProgram(trips))

    def run(self, work: Workspace, part: Slice) -> None:
        assert part == WHOLE
        borrowing = self._dealer.borrowing(work.overlaps)._replace(is_halved=self._is_halved)
        if borrowing.rounds > 1 and not work.is_rehearsal:
            threads = _fewest_threads(work, borrowing.ownership.ranks)
            borrowing = borrowing._replace(batch=panel_batch(threads))
        self._stream(work, borrowing)

    def _multiply_round(
        self, work: Workspace, schedule: PanelSchedule, memory: RoundMemory
    ) -> None:
        """Run the program on each vector of each panel that has lanes in use."""
        bounds = schedule.rounds[memory.number]
        lanes, vectors, pieces = PANEL_ROW // self._planes, [], []
        for number in range(bounds[FIRST_PANEL], bounds[END_PANEL]):
            panel = schedule.panels[number]
            for vector in range(PANEL_ROW // LANES):
                source, lane = memory.buffer.ctypes.data + LINE * vector, LANES * vector % lanes
                if (live := min(LANES, panel[PANEL_LIVE] - lane)) > 0:
                    columns = schedule.lanes[schedule.first_lanes[number] + lane :][:live, STRING]
                    vectors.append((source, source + 8 * memory.results, 0, live))
                    pieces.append([self._odd_lanes(columns), *panel])
        if not vectors:
            return
        program, no_matrix = self._programs[work.lam is not None], np.zeros(at.WIDTH + 1, np.int64)
        with unchanged("tables of a pass", np.array(pieces)) as starts:
            items = np.array(vectors).T.copy()
            items[at.PIECE_STARTS] = [own[1:].ctypes.data for own in starts]
            program.run(work, memory.scratches, no_matrix, items, memory.results)

    def _finish_results(self, work: Workspace, results: Floats) -> None:
        """Round them once their checksum covers them. lam's sum takes them as they return."""
        super()._finish_results(work, results)
        round_buffer(work, results, work.steps.lam * self._rounds_results, is_copy=True)

    def _odd_lanes(self, columns: Ints) -> int:
        """Return the mask of the odd ones among these columns, in an even tour."""
        if not self._half:
            return 0
        flags = self._half.odd_columns(deposit_bits(columns, self._column_orbitals))
        return int(lane_masks(padded(flags))[0])


def _even_steps(half: EvenHalf, panel: Ints, orbitals: int, places: Ints) -> list[PanelStep]:
    """Measure between a borrowed panel and its finished result, and zero that one's odd half."""
    width, entries = len(panel), sort_for_panel(panel)[1]
    return [
        PanelStep(at.GATHER, at.PSI, at.X, width, entries, detail=places),
        PanelStep(at.GATHER, at.LAM, at.Y, width, entries, detail=places),
        transition_step((at.X, at.Y), panel, orbitals, half.first_table),
        *(PanelStep(at.DISCARD, slot, length=width) for slot in (at.X, at.Y)),
        *keep_steps([at.LAM], half.odd_rows(panel), 0, places),
    ]
