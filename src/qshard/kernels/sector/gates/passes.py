"""Runs the gate passes of a sector. Threads take blocks, the largest first."""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import bit_count, next_within
from qshard.kernels.sector.gates import tables as t
from qshard.kernels.sector.gates.blocks import rotate_copy, rotate_in_place
from qshard.kernels.sector.gates.checksums import checksum_in_place, checksum_of_copy
from qshard.kernels.sector.gates.copies import read_block, write_block
from qshard.kernels.sector.gates.lanes import LaneSource, find_lanes, select_block
from qshard.kernels.sector.gates.patterns import prepare_pass, prepare_tile
from qshard.kernels.sector.gates.places import PlaceTables, list_offsets, locate_block, set_start
from qshard.kernels.sector.gates.rotations import Rotations
from qshard.kernels.sector.gates.shears import Groups, shear_copy
from qshard.kernels.strings.numbers import number_after
from qshard.kernels.team import fetch_add, finish, load_acquire, wait_until
from qshard.kernels.vector import LANES
from qshard.numerics.exact import LIMBS
from qshard.numerics.jit import entry, inlined, kernel

_JOBS_A_THREAD = 32
_MOST_BLOCKS_A_JOB = 16


@inlined
def _lane_place(
    sizes: Ints, row: Ints, words: Ints, lane: int
) -> tuple[tuple[int, int, int, int], int]:
    """Its shard, row, matrix and free columns, and its column. For a tile without column axes.

    The lanes that agree in the first four follow each other, in the order of their columns.
    """
    columns, ones = words[t.LANE_COLUMNS + lane], words[t.LANE_COLUMN_ONES + lane]
    group = words[t.LANE_SHARDS + lane], words[t.LANE_ROWS + lane], ones, columns & row[t.FREE]
    return group, number_after(words[sizes[t.COLUMN_COUNTS] :], 0, 0, columns)


@kernel
def _run_blocks(
    sizes: Ints,
    row: Ints,
    source: LaneSource,
    counts: Ints,
    first: int,
    end: int,
    places: PlaceTables,
    rotations: Rotations,
    groups: Groups,
    psi: Floats,
    lam: Floats,
    words: Ints,
    scratch: Floats,
) -> tuple[int, int]:
    """Run the block of a class's lanes from `first`, and maybe more before `end`.

    Returns how many, and the change of the checksum.
    Without column axes a block has one cache line of each row, and several are copied together.
    """
    blocks = 1 if row[t.TILE_COLUMNS] else max(1, min(sizes[t.MOST_BLOCKS], (end - first) // LANES))
    find_lanes(sizes, row, source, first + LANES * (blocks - 1), words)
    if blocks > 1:
        group, column = _lane_place(sizes, row, words, LANES - 1)
        find_lanes(sizes, row, source, first, words)
        if _lane_place(sizes, row, words, 0) != (group, column + 1 - LANES * blocks):
            blocks = 1
    room, change = scratch[sizes[t.BLOCKS] :], 0
    before, value, copied = 0, 0, min(LANES * blocks, end - first)
    for _ in range(1 << bit_count(row[t.SEQUENTIAL])):
        length = select_block(sizes, row, counts, source[1], before, value, words)
        submatrices = words[sizes[t.SUBMATRICES] :][:length]
        before, value = value, next_within(value, row[t.SEQUENTIAL])
        if row[t.IN_PLACE]:
            list_offsets(sizes, row, submatrices, places, words)
            apart = int(np.int64(lam.ctypes.data) - np.int64(psi.ctypes.data)) // psi.itemsize
            change -= checksum_in_place(sizes, submatrices, words, psi)
            rotate_in_place(sizes, rotations, submatrices, (psi, apart, words))
            change += checksum_in_place(sizes, submatrices, words, psi)
        else:
            locate_block(sizes, row, submatrices, places, words, copied)
            read_block(sizes, submatrices, words, psi, lam, room, copied)
            for each in range(blocks - 1 if len(submatrices) else -1, -1, -1):
                if blocks > 1:
                    find_lanes(sizes, row, source, first + LANES * each, words)
                lanes, copy = min(LANES, end - first), room[each * sizes[t.BLOCK_DOUBLES] :]
                change -= checksum_of_copy(sizes, submatrices, words, copy, lanes)
                if row[t.FIRST_GROUP] < row[t.END_GROUP]:
                    shear_copy(sizes, row, rotations, groups, submatrices, lanes, copy, words)
                else:
                    rotate_copy(sizes, rotations, 0, submatrices, lanes, copy, words)
                change += checksum_of_copy(sizes, submatrices, words, copy, lanes)
            write_block(sizes, submatrices, words, psi, lam, room, copied)
        for number in range(0, len(submatrices), t.SUBMATRIX_WORDS):
            set_start(sizes, submatrices[number:], -1, words)
    return blocks, change


@entry(
    "void(i8[::1], i8, i8[::1], i8, i8[::1], i8[:, ::1], i8[:, ::1], i8[:, ::1], i8[:, ::1],"
    " i8[:, ::1], i4[::1], i8[:, ::1], u2[::1], i8[:, ::1], i8[::1], i8[:, ::1], u2[::1],"
    " i8[:, ::1], i8[::1], i8[:, ::1],"
    " f8[:, ::1], f8[::1], f8[::1], i8, i8, f8[:, ::1], i8[:, ::1], i8[:, ::1], i8[::1])"
)
def run_gate_passes(
    tickets: Ints,
    thread: int,
    taken: Ints,
    threads: int,
    sizes: Ints,
    passes: Ints,
    classes: Ints,
    counts: Ints,
    rotations: Ints,
    conditions: Ints,
    by_kind: Ints,
    buckets: Ints,
    pairs: Ints,
    groups: Ints,
    bounds: Ints,
    sets: Ints,
    members: Ints,
    matrix_numbers: Ints,
    row_table: Ints,
    shards: Ints,
    factors: Floats,
    psi: Floats,
    lam: Floats,
    slice_fixed: int,
    slice_value: int,
    all_scratch: Floats,
    all_words: Ints,
    angle_sums: Ints,
    checksum: Ints,
) -> None:
    """`taken` counts each pass's jobs as they are claimed, and starts at zero."""
    scratch, words, jobs_before = all_scratch[thread], all_words[thread], 0
    sums, change = words[sizes[t.SUMS] :], 0
    places, tables = (shards, matrix_numbers, row_table), (conditions, by_kind, buckets, pairs)
    order = 1 << sizes[t.LABEL_BITS]
    for number in range(len(passes)):
        row = passes[number]
        if (row[t.FIXED_VALUE] ^ slice_value) & row[t.FIXED] & slice_fixed:
            continue
        fixed, value = row[t.FIXED] | slice_fixed, row[t.FIXED_VALUE] | slice_value
        own_classes, blocks = classes[row[t.FIRST_CLASS] : row[t.END_CLASS]], 0
        step = 1 if row[t.IN_PLACE] else LANES
        prepare_pass(sizes, row, fixed, words)
        for each in range(len(own_classes)):
            spectators = counts[own_classes[each, t.FIRST_COUNT] : own_classes[each, t.END_COUNT]]
            for label in range(order):
                lanes = find_lanes(sizes, row, (spectators, label, shards, fixed, value), -1, words)
                words[t.CLASS_LANES + each * order + label] = lanes
                blocks += -(-lanes // step)
        blocks_a_job = max(1, min(_MOST_BLOCKS_A_JOB, blocks // (_JOBS_A_THREAD * threads)))
        jobs = -(-blocks // blocks_a_job)
        jobs_before += jobs
        if load_acquire(taken, number) >= jobs:
            continue
        own = slice(row[t.FIRST_ROTATION], row[t.END_ROTATION])
        limbs = 2 * LIMBS * (own.stop - own.start) * (sizes[t.VECTORS] - 1)
        for limb in range(limbs):
            sums[limb] = 0
        prepare_tile(sizes, row, words)
        # A waiting thread is the likeliest to lose its core, so it holds no job meanwhile.
        wait_until(tickets, jobs_before - jobs)
        current = first_block = 0
        job = fetch_add(taken, number, 1)
        while job < jobs:
            block, last = job * blocks_a_job, min(blocks, (job + 1) * blocks_a_job)
            while block < last:
                lanes, first = words[t.CLASS_LANES + current], step * (block - first_block)
                if first >= lanes:
                    current, first_block = current + 1, first_block - (-lanes // step)
                    continue
                ranges = own_classes[current >> sizes[t.LABEL_BITS]]
                end = min(lanes, step * (last - first_block))
                spectators = counts[ranges[t.FIRST_COUNT] : ranges[t.END_COUNT]]
                source = spectators, current & (order - 1), shards, fixed, value
                inside = counts[ranges[t.FIRST_SUBMATRIX] : ranges[t.END_SUBMATRIX]]
                done, own_change = _run_blocks(
                    sizes,
                    row,
                    source,
                    inside,
                    first,
                    end,
                    places,
                    (rotations[own], factors[own], tables),
                    (groups[row[t.FIRST_GROUP] : row[t.END_GROUP]], bounds, sets, members),
                    psi,
                    lam,
                    words,
                    scratch,
                )
                block, change = block + done, change + own_change
            finish(tickets)
            job = fetch_add(taken, number, 1)
        for limb in range(limbs):
            if sums[limb]:
                angle = rotations[own.start + limb // (2 * LIMBS), t.ANGLE + limb // LIMBS % 2]
                fetch_add(angle_sums, LIMBS * angle + limb % LIMBS, sums[limb])
    fetch_add(checksum, 0, change)
