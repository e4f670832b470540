"""Keeps the order of the column axes from one visit to the next, which saves a shuffle.

A visit sorts its columns by a table, so it can take them in any order.
"""

from collections.abc import Iterator, Sequence
from typing import cast

from msgspec.structs import replace

from qshard.arithmetic.operator_passes import FramePass
from qshard.arithmetic.rotated_full import SpinMatrix, VisitPass
from qshard.compiler.operators.parity_frames import ModePass
from qshard.state.layout import bring_lowest


def keeping_column_order(passes: Sequence[ModePass | FramePass]) -> Iterator[ModePass | FramePass]:
    """Yield the passes, with each visit's columns in the order of the visit before it.

    A visit keeps its own order if the next remap may find it unshuffled and swap some columns.
    """
    matrices = [*dict.fromkeys(cast(VisitPass, own).matrix for own in passes if own.turns_psi)]
    ordered = {matrix: matrix for matrix in matrices}
    for before, matrix, after in zip(matrices, matrices[1:], matrices[2:], strict=False):
        if after.row_spin != matrix.row_spin or not matrix.columns & ~after.columns:
            ordered[matrix] = _ordered_as(matrix, ordered[before])
    for own in passes:
        if own.turns_psi:
            visiting = cast(VisitPass, own)
            yield visiting.on_axes(ordered[visiting.matrix])
        else:
            yield own


def _ordered_as(matrix: SpinMatrix, before: SpinMatrix) -> SpinMatrix:
    """Put new columns last. A change of frame brings the matrix's own first column to the front."""
    if matrix.row_spin != before.row_spin:
        return matrix
    axes = tuple(dict.fromkeys(before.column_axes + matrix.column_axes))
    if matrix.frame != before.frame:
        axes = bring_lowest(axes, matrix.column_axes[:1])
    return replace(matrix, column_axes=tuple(axis for axis in axes if axis in matrix.column_axes))
