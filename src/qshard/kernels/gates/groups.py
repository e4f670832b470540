"""The kernels for register groups that suit this CPU. All give the same bits.

With AVX-512, a group of the adjoint that is one sequence takes its loop too, which saves a third
of the switch's instructions.
"""

from collections.abc import Iterator, Sequence

from qshard.arrays import Floats, Ints
from qshard.kernels.gates import narrow_groups, wide_groups
from qshard.kernels.gates import tables as t
from qshard.kernels.registers import WIDE
from qshard.numerics.jit import inlined


def parts(
    registers: Sequence[int], masks: Sequence[tuple[int, int]], adjoint: bool
) -> Iterator[tuple[Sequence[int], list[int]]]:
    """Yield the registers of each step that a group becomes, and the codes of its rotations.

    `masks` are the rotations' x and z in the coordinates of `registers`.
    """
    has_loops = not WIDE or (adjoint and tuple(masks) in narrow_groups.CODES)
    return (narrow_groups.parts if has_loops else wide_groups.parts)(registers, masks, adjoint)


@inlined
def _undo_either(
    step: Ints, rotations: Ints, label: int, base: int, scratch: Floats, slot: int
) -> None:
    if rotations[step[t.STEP_ROTATION], t.CODE] >= t.FIRST_SEQUENCE:
        narrow_groups.undo_group(step, rotations, label, base, scratch, slot)
    else:
        wide_groups.undo_group(step, rotations, label, base, scratch, slot)


run_group = (wide_groups if WIDE else narrow_groups).run_group
undo_group = _undo_either if WIDE else narrow_groups.undo_group
