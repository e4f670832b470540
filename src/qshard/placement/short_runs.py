"""Cutting long ranges of passes, so that ranks soon reach a point at which they can pause."""

from collections.abc import Iterable, Iterator

from qshard.arithmetic.plan import Plan
from qshard.placement.moves import PassRange
from qshard.placement.overlap import Instruction
from qshard.placement.passes.row import single_passes
from qshard.placement.timing import Workload
from qshard.state.ownership import Ownership

LEAST_CORE_S = 1.0
"""Of forecast work in a part. One more call of a kernel is nothing beside that."""
FEWEST_DOUBLES = 1 << 20
"""Of a rank's vector. Smaller ones are not worth a forecast."""


def in_short_runs(
    plan: Plan, phase: str, instructions: Iterable[Instruction], ownership: Ownership
) -> Iterator[Instruction]:
    if ownership.most_doubles < FEWEST_DOUBLES:
        yield from instructions
        return
    workload, planned = Workload(plan, ownership), plan.phases[phase]
    for instruction in instructions:
        if not isinstance(instruction, PassRange):
            yield instruction
            continue
        first, core_s = None, 0.0
        for one in single_passes(instruction, planned):
            first = first or one
            core_s += 1e-9 * workload.nanoseconds(one, planned) * ownership.most_doubles
            if core_s >= LEAST_CORE_S or one.stop == instruction.stop:
                yield PassRange(first.start, one.stop, first.layout)
                first, core_s = None, 0.0
