"""Electron passes bound to a layout."""

from collections.abc import Sequence

from qshard.kernels.hamiltonian import electrons as kernel
from qshard.planning.hamiltonian.passes import ElectronPass
from qshard.planning.layout import Layout
from qshard.sweeps.hamiltonian.electron_tables import TableBuilder
from qshard.sweeps.workspace import Workspace

_PRODUCTS_FOR_A_THREAD = 1 << 26


class ElectronSweep:
    def __init__(self, passes: Sequence[ElectronPass], layout: Layout, shard_bits: int) -> None:
        tables = TableBuilder(layout, shard_bits)
        for each in passes:
            tables.add(each)
        self._tables = tables.arrays()
        self._excitations = sum(len(each.doubles) + len(each.hops) + 100 for each in passes)
        self.scratch_doubles = kernel.scratch_for(tables.block_rows)

    def run(self, work: Workspace) -> None:
        work.team.run(
            kernel.apply_excitations,
            work.team.scratch(self.scratch_doubles),
            self._tables,
            work.psi,
            work.psi[:0] if work.lam is None else work.lam,
            work.first_index,
            work.energy_sum,
            work.lam_sum,
            threads=1 + self._excitations * len(work.psi) // _PRODUCTS_FOR_A_THREAD,
        )
