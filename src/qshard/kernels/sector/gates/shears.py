"""Runs a pass of shears on one block: its windows, its diagonal rotations, and its scales."""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import bit_count
from qshard.kernels.sector.gates import scales
from qshard.kernels.sector.gates import tables as t
from qshard.kernels.sector.gates.blocks import add_slopes, rotate_copy
from qshard.kernels.sector.gates.rotations import Rotations
from qshard.kernels.sector.gates.windows import prepare_shears, shear_sets, take_slopes
from qshard.kernels.vector import LANES
from qshard.numerics.jit import inlined, kernel

_MOST_UNSCALED = 256
"""A rotation at most doubles the ratio of two scales, whose square must stay finite."""
Groups = tuple[Ints, Ints, Ints, Ints]
"""Those of a pass of shears, and the bounds, sets and members of all passes."""


@inlined
def _kind_of(submatrix: Ints) -> int:
    """Return its kind on the side that the tile has. On the other side that is 0."""
    return int(submatrix[t.ROW_KIND] + submatrix[t.COLUMN_KIND])


@inlined
def _strings_of(
    sizes: Ints, row: Ints, groups: Groups, submatrix: Ints, copy: Floats
) -> scales.Strings:
    bounds, entry = groups[1], row[t.PATTERNS] + _kind_of(submatrix)
    patterns = groups[3][bounds[entry] : bounds[entry + 1]]
    plane = (sizes[t.PLANES] - 1) * LANES * sizes[t.VECTORS] * len(patterns)
    return copy[submatrix[t.START] :], plane, patterns


@kernel
def _apply_scales(
    sizes: Ints,
    row: Ints,
    groups: Groups,
    submatrices: Ints,
    copy: Floats,
    room: Floats,
    qubits: int,
) -> None:
    """Make the block's amplitudes the true ones, and all scales 1."""
    for vector in range(sizes[t.VECTORS]):
        scales.tabulate_scales(room, qubits, vector)
        for entry in range(0, len(submatrices), t.SUBMATRIX_WORDS):
            strings = _strings_of(sizes, row, groups, submatrices[entry:], copy[LANES * vector :])
            scales.apply_scales(room, strings, LANES * sizes[t.VECTORS])
    scales.reset_scales(room, qubits)


@kernel
def shear_copy(
    sizes: Ints,
    row: Ints,
    rotations: Rotations,
    groups: Groups,
    submatrices: Ints,
    lanes: int,
    copy: Floats,
    words: Ints,
) -> None:
    """Run a pass of shears. Diagonal rotations commute with the scales, and so ignore them."""
    (rows, factors, tables), (own_groups, bounds, sets, members) = rotations, groups
    room, vectors = words[sizes[t.SHEAR_ROOM] :].view(np.float64), sizes[t.VECTORS]
    qubits = bit_count(row[t.TILE_ROWS]) + bit_count(row[t.TILE_COLUMNS])
    entries = range(0, len(submatrices), t.SUBMATRIX_WORDS)
    scales.reset_scales(room, qubits)
    if vectors == 2 and row[t.IS_COMPLEX]:
        scales.clear_diagonal(room, qubits)
        for entry in entries:
            scales.add_diagonal(room, _strings_of(sizes, row, groups, submatrices[entry:], copy))
        scales.fold_diagonal(room, qubits)
    unscaled = 0
    for group in range(len(own_groups)):
        first, end = own_groups[group, t.FIRST_IN_GROUP], own_groups[group, t.END_IN_GROUP]
        own = rows[first:end], factors[first:end], tables
        if own_groups[group, t.SETS] < 0:
            rotate_copy(sizes, own, first, submatrices, lanes, copy, words)
            continue
        unscaled += end - first
        if unscaled > _MOST_UNSCALED:
            _apply_scales(sizes, row, groups, submatrices, copy, room, qubits)
            unscaled = end - first
        prepare_shears(own, words, room)
        for entry in entries:
            amplitudes, plane, _ = _strings_of(sizes, row, groups, submatrices[entry:], copy)
            bound = own_groups[group, t.SETS] + _kind_of(submatrices[entry:])
            own_sets, apart = sets[bounds[bound] : bounds[bound + 1]], plane * row[t.IS_COMPLEX]
            for part in range(1 if apart else sizes[t.PLANES]):
                shear_sets(own, own_sets, members, amplitudes[part * plane :], apart, room, vectors)
        for number in range(first, end if vectors == 2 else first):
            slopes = take_slopes(rows[number], factors[number], room, number - first)
            add_slopes(sizes, rows[number], factors[number], number, slopes, lanes, words)
    _apply_scales(sizes, row, groups, submatrices, copy, room, qubits)
