"""The kernels that take longest to compile, and the jobs that need them.

A node of a standing cluster compiles them all at its start, so that it can take over any job at
once. A private cluster starts without them, and compiles each when a job first needs it. So does a
node for which a job is already waiting.
"""

from pkgutil import resolve_name

from qshard.arithmetic.plan import Plan
from qshard.kernels.matrix_product import multiply_matrices
from qshard.kernels.movement import chunks, direct, link_loop, rings
from qshard.kernels.state import combining
from qshard.placement.passes.table import TABLE, row_of

_OF_PASSES = {name: resolve_name(name) for row in TABLE.values() for name in row.kernels}
_BETWEEN_RANKS = chunks.pack, chunks.unpack, direct.advance, rings.advance, link_loop.advance
_OF_EIGENSTATES = combining.combine_grid, combining.cycle_rows

LARGE_KERNELS = (*_OF_PASSES.values(), *_BETWEEN_RANKS, *_OF_EIGENSTATES, multiply_matrices)


def unused_kernels(plan: Plan, ranks: int) -> list[object]:
    phases = [*plan.phases.values(), *(plan.whole.phases.values() if plan.whole else ())]
    factors = [factor for product in plan.products.values() for factor in product.factors]
    passes = (each for phase in (*phases, *factors) for each in phase.passes)
    used = {name for each in passes for name in row_of(each).kernels}
    unused = [kernel for name, kernel in _OF_PASSES.items() if name not in used]
    unused += () if plan.space else _OF_EIGENSTATES
    unused += () if plan.relaxation else (multiply_matrices,)
    return unused if ranks > 1 else [*unused, *_BETWEEN_RANKS]
