"""How much memory a placed plan needs. docs/reference/capacity.md has the measurements."""

from math import comb

from qshard.arithmetic.plan import Plan
from qshard.placement.passes.row import PassSetting, usual_scratch
from qshard.placement.passes.table import row_of
from qshard.state.ownership import Ownership

MIB = 1 << 20
MACHINE_BYTES = 320 * MIB
"""The agent, the interpreter, the kernels and the tables, which a machine's ranks share."""
_RANK_BYTES = 48 * MIB
"""Exchange buffers, and the pages of the interpreter that a forked rank makes its own."""
_THREAD_BYTES = 10 * MIB
"""Its scratch memory, unless a sector's blocks need more."""
_SMALLEST_RANK_BYTES = 12 * MIB
_STRING_BYTES = 320
"""Of tables, for each string of a sector's sides. It counts if one side has nearly all."""
_DENSITY_BYTES = 480
"""For each element of a two-particle matrix: three pairs of spins, and copies of their sums."""


class Memory:
    """The bytes that the ranks of a plan need, with so many threads each."""

    def __init__(self, plan: Plan, ownership: Ownership, threads: int) -> None:
        scratch = max(threads * _THREAD_BYTES, scratch_bytes(plan, ownership, threads))
        least = _SMALLEST_RANK_BYTES + _sector_bytes(plan, ownership, threads)
        densities = _density_bytes(plan)
        self.by_rank = [
            vectors + max(usual, least) + densities
            for rank in range(ownership.ranks)
            for vectors in [8 * plan.vectors * ownership.doubles_of(rank)]
            # A tile's scratch is touched only as far as the vectors fill it.
            for usual in [min(_RANK_BYTES + scratch, _SMALLEST_RANK_BYTES + 2 * threads * vectors)]
        ]
        """Each one's own."""

    def fullest_machine(self, together: int) -> int:
        """If the ranks fill the machines in order, so many `together` on each."""
        firsts = range(0, len(self.by_rank), together)
        return MACHINE_BYTES + max(sum(self.by_rank[first : first + together]) for first in firsts)


def scratch_bytes(plan: Plan, ownership: Ownership, threads: int, with_usual: bool = True) -> int:
    """For the pass that needs most. All sweeps of a rank share that memory."""
    doubles = (
        scratch_doubles(each, PassSetting(plan.shape, phase, ownership, threads))
        for phase in plan.phases.values()
        for each in phase.passes
        if (scratch_doubles := row_of(each).scratch_doubles) is not usual_scratch or with_usual
    )
    return 8 * max(doubles, default=0)


def _sector_bytes(plan: Plan, ownership: Ownership, threads: int) -> int:
    """A panel has all its lanes for every string of a side, however few amplitudes fill them."""
    if not (stored := ownership.sector):
        return 0
    bits = stored.row_bits + stored.global_row_bits, stored.column_bits + stored.global_column_bits
    strings = sum(
        comb(bits[side], ones) for side in (0, 1) for ones in {each[side] for each in stored.counts}
    )
    return scratch_bytes(plan, ownership, threads, with_usual=False) + _STRING_BYTES * strings


def _density_bytes(plan: Plan) -> int:
    """Every rank sums all the elements."""
    vectors = (phase.vectors for phase in plan.phases.values() if phase.kind == "density")
    planes = 1 if plan.shape.real else 2
    return _DENSITY_BYTES * (plan.qubits // 2) ** 4 * planes * max(vectors, default=0)
