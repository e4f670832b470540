"""The kernel calls that apply a molecule's excitations."""

from collections.abc import Sequence

from qshard.arithmetic.operator_passes import ElectronPass
from qshard.kernels.hamiltonian import electrons as kernel
from qshard.kernels.hamiltonian.multiply import ROW
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.binding import Binding
from qshard.sweeps.hamiltonian.electron_tables import ElectronTableBuilder
from qshard.sweeps.workspace import ALL_PASSES, Workspace

_PRODUCTS_FOR_A_THREAD = 1 << 20
_SMALLEST_PART_ROWS = 256


class ElectronSweep:
    """Consecutive electron passes, bound to a layout."""

    def __init__(self, passes: Sequence[ElectronPass], binding: Binding) -> None:
        tables = ElectronTableBuilder(binding.layout, binding.shard_bits)
        for each in passes:
            tables.add(each)
        self._tables = tables.arrays()
        self._excitations = [sum(map(len, each.parts)) + 100 for each in passes]
        self.length = len(passes)
        self.scratch_doubles = kernel.scratch_for(tables.block_rows)

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        rows = (len(work.psi) >> part.bits) // ROW
        products = rows * sum(self._excitations[passes])
        threads = min(1 + products // _PRODUCTS_FOR_A_THREAD, work.team.size)
        work.team.run(
            kernel.apply_excitations,
            work.team.scratch(self.scratch_doubles),
            (self._tables[0][passes], *self._tables[1:]),
            max(rows // (2 * threads), _SMALLEST_PART_ROWS) if threads > 1 else 1 << 62,
            work.psi,
            work.psi[:0] if work.lam is None else work.lam,
            work.first_index,
            *part,
            work.energy_sum,
            work.lam_sum,
            work.copies,
            threads=threads,
        )
