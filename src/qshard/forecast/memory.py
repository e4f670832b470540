"""How much memory a placed plan needs. docs/reference/capacity.md has the measurements."""

from qshard.arithmetic.plan import Plan
from qshard.placement.passes.row import PassSetting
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


class Memory:
    """The bytes that the ranks of a plan need, with so many threads each."""

    def __init__(self, plan: Plan, ownership: Ownership, threads: int) -> None:
        scratch = max(threads * _THREAD_BYTES, scratch_bytes(plan, ownership, threads))
        self.by_rank = [
            # Scratch that is touched never exceeds a few vectors.
            vectors + min(_RANK_BYTES + scratch, _SMALLEST_RANK_BYTES + 2 * threads * vectors)
            for rank in range(ownership.ranks)
            for vectors in [8 * plan.vectors * ownership.doubles_of(rank)]
        ]
        """Each one's own."""

    def fullest_machine(self, together: int) -> int:
        """If the ranks fill the machines in order, so many `together` on each."""
        firsts = range(0, len(self.by_rank), together)
        return MACHINE_BYTES + max(sum(self.by_rank[first : first + together]) for first in firsts)


def scratch_bytes(plan: Plan, ownership: Ownership, threads: int) -> int:
    """For the pass that needs most. All sweeps of a rank share that memory."""
    doubles = (
        row_of(each).scratch_doubles(each, PassSetting(plan.shape, phase, ownership, threads))
        for phase in plan.phases.values()
        for each in phase.passes
    )
    return 8 * max(doubles, default=0)
