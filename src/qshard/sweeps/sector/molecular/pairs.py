"""The kernel calls and exchanges that apply a `PairPass`."""

import copy
from functools import partial

import numpy as np

from qshard.arithmetic.integrals import SpinIntegrals
from qshard.arithmetic.pair_cores import CoreClass, core_classes
from qshard.arithmetic.sector_molecular import PairPass
from qshard.arrays import Floats
from qshard.kernels.sector.molecular.pair_tables import Jobs
from qshard.kernels.sector.molecular.pairs import apply_pairs, move_pieces, scratch_for
from qshard.numerics.checksums import checked_cache
from qshard.placement.streaming import Results
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.binding import Binding
from qshard.sweeps.sector.borrowing import RoundMemory, borrow
from qshard.sweeps.sector.molecular.opposite_spins import WORK_FOR_A_THREAD
from qshard.sweeps.sector.molecular.pair_rounds import JobDealer, PairRound
from qshard.sweeps.sector.molecular.pair_tables import (
    PairTableBuilder,
    PairWeights,
    opposite_spin_values,
    pair_weights,
)
from qshard.sweeps.sector.molecular.sides import bound_sides
from qshard.sweeps.workspace import ALL_PASSES, Sweep, Workspace

_COPY_WORK = 32
"""Copying a double takes as long as so many multiply-adds."""


class PairSweep:
    """One pair pass, bound to a layout. It is never sliced."""

    length = 1

    def __init__(self, each: PairPass, binding: Binding) -> None:
        weights = pair_weights(each, binding.shape.qubits)
        classes = core_classes(each, binding.shape)
        self._products = [_PairProduct(cores, weights, binding) for cores in classes]
        self.scratch_doubles = max((each.scratch_doubles for each in self._products), default=0)
        self._pair_numbers, self._sector = weights.pair_numbers, binding.shape.sector

    def refilled(self, integrals: SpinIntegrals) -> Sweep:
        assert self._sector
        sweep = copy.copy(self)
        values = opposite_spin_values(integrals, self._pair_numbers, self._sector.spin_axes)
        sweep._products = [product.refilled(values) for product in self._products]
        return sweep

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        assert part == WHOLE
        for product in self._products:
            product.run(work)


class _PairProduct:
    """The pass on one class of cores."""

    def __init__(self, cores: CoreClass, weights: PairWeights, binding: Binding) -> None:
        builder = PairTableBuilder(cores, bound_sides(binding)[0])
        self._tables, dealer = builder.tables(weights), JobDealer(cores, binding, builder.parts)
        self._local_jobs = dealer.local_jobs() if binding.ownership.ranks == 1 else None
        self._rounds = checked_cache()(dealer.rounds)
        self._job_work = cores.doubles * (_COPY_WORK + int(cores.pairs_by_batch().max()))
        self.scratch_doubles = scratch_for(self._tables.format, len(weights.pair_classes))

    def refilled(self, values: Floats) -> "_PairProduct":
        product = copy.copy(self)
        product._tables = self._tables._replace(weights=values)
        return product

    def run(self, work: Workspace) -> None:
        if self._local_jobs is None:
            self._stream(work, self._rounds(work.rank, work.overlaps))
        else:
            scratches = work.team.scratch(self.scratch_doubles)
            self._multiply(work, scratches, self._local_jobs, work.psi, work.lam)

    def _stream(self, work: Workspace, rounds: list[PairRound]) -> None:
        """The results take the place of the rows that they come from."""
        transfers = [each.transfer for each in rounds]
        doubles = max(each.doubles for each in transfers)
        threads = min(work.team.size, 1 + _COPY_WORK * doubles // WORK_FOR_A_THREAD)

        def move(vector: Floats, adds: bool, each: RoundMemory) -> None:
            pieces = rounds[each.number].pieces
            arguments = pieces, threads, vector, each.buffer, adds, work.copies
            work.team.run(move_pieces, *arguments, threads=threads)

        def multiply(each: RoundMemory) -> None:
            target = None if work.lam is None else each.buffer
            self._multiply(work, each.scratches, rounds[each.number].jobs, each.buffer, target)

        lend = partial(move, work.psi, False)
        take_back = None if work.lam is None else partial(move, work.lam, True)
        borrow(work, transfers, self.scratch_doubles, lend, multiply, Results.IN_PLACE, take_back)

    def _multiply(
        self, work: Workspace, scratches: Floats, jobs: Jobs, source: Floats, target: Floats | None
    ) -> None:
        done = np.zeros(1 + len(jobs.cores), np.int64)
        done[0] = 1
        work.team.run(
            apply_pairs,
            scratches,
            tuple(self._tables),
            tuple(jobs),
            done,
            source,
            source[:0] if target is None else target,
            source is work.psi,
            work.energy_sum,
            work.lam_sum,
            work.copies,
            threads=1 + len(jobs.cores) * self._job_work // WORK_FOR_A_THREAD,
        )
