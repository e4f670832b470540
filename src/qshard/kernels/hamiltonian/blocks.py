"""Bring blocks from psi and lines to lam, with the signs of the mode order A, B, others.

In that order an excitation's sign depends on the tile alone, so one table serves all tiles and
all lanes.
"""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import deposit, parity
from qshard.kernels.checksum import checksum_of_vectors
from qshard.kernels.hamiltonian import electron_tables as at
from qshard.kernels.hamiltonian.electron_tables import Block, Scratch, Tables
from qshard.kernels.hamiltonian.lanes import nonzero_lanes
from qshard.kernels.hamiltonian.multiply import ROW
from qshard.kernels.hamiltonian.totals import add_totals
from qshard.kernels.vector import fma, load, prefetch, splat, store
from qshard.numerics.jit import inlined


@inlined
def parts_of(job: Ints, part_rows: int) -> int:
    return int(min(-(-job[at.ROWS] // part_rows), job[at.END_LINE] - job[at.FIRST_LINE]))


@inlined
def locate(
    tables: Tables, pass_row: Ints, fixed: int, value: int, number: int, part: int, part_rows: int
) -> Block:
    """In the slice with `value` in the bits `fixed`. A part that the job lacks gets no targets."""
    tile, job_number = divmod(number, pass_row[at.END_JOB] - pass_row[at.FIRST_JOB])
    job = tables.jobs[pass_row[at.FIRST_JOB] + job_number]
    lanes = tables.lanes[job[at.FIRST_LANE] : job[at.END_LANE]]
    lines, parts = job[at.END_LINE] - job[at.FIRST_LINE], parts_of(job, part_rows)
    first = job[at.FIRST_LINE] + lines * min(part, parts) // parts
    end = job[at.FIRST_LINE] + lines * min(part + 1, parts) // parts
    return Block(
        pass_row, job, deposit(tile, ~(pass_row[at.TILE] | fixed)) | value, lanes, first, end
    )


@inlined
def has_targets(block: Block, first_index: int) -> bool:
    index, job = at.first_row_of(block, first_index), block.job
    absent = parity(index & job[at.EVEN_BITS]) | parity(index & job[at.EVEN_BITS + 1])
    return block.first_target < block.end_target and not absent


@inlined
def find_signs(tables: Tables, scratch: Scratch, block: Block, first_index: int) -> None:
    """Fill `scratch.above`. Unless lanes are packed, their codes tell how they differ."""
    pass_row, index = block.pass_row, at.first_row_of(block, first_index)
    for lane in range(len(block.lanes) if pass_row[at.PACKED] else 1):
        in_a = in_b = 0
        for axis in tables.outers[pass_row[at.FIRST_OUTER] : pass_row[at.END_OUTER]]:
            full = -parity((index + block.lanes[lane]) & axis[at.BITS])
            in_a ^= axis[at.ABOVE_IN_A] & full
            in_b ^= axis[at.ABOVE_IN_B] & full
        scratch.above[2 * lane], scratch.above[2 * lane + 1] = in_a, in_b


@inlined
def rows_of(tables: Tables, block: Block, line: int) -> tuple[int, int, int]:
    """The line's rows as a range of `b_strings`, and the index in psi that they count from."""
    first, rows = at.span_of(block, at.sector_of(tables, block, line))
    first += block.pass_row[at.SECTORS]
    return first, first + rows, block.base + tables.a_strings[line, at.OFFSET]


@inlined
def _line_signs(tables: Tables, scratch: Scratch, line: int) -> tuple[int, int]:
    string = tables.a_strings[line]
    code = string[at.CODE] ^ (at.NEGATED * parity(string[at.STRING] & scratch.above[0]))
    return code, string[at.CROSSED] ^ scratch.above[1]


@inlined
def _row_code(line_signs: tuple[int, int], row: Ints) -> int:
    code, crossed = line_signs
    return int(code ^ row[at.CODE] ^ (at.NEGATED * parity(row[at.STRING] & crossed)))


@inlined
def list_rows(tables: Tables, block: Block, line: int, vector: Floats, addresses: Ints) -> int:
    """Write down where the line's rows are in the vector, and return their number."""
    first, end, origin = rows_of(tables, block, line)
    start = np.int64(vector.ctypes.data) + 8 * origin
    for row in range(end - first):
        addresses[row] = start + 8 * tables.b_strings[np.uint64(first + row), at.OFFSET]
    return end - first


@inlined
def checksum_of_line(tables: Tables, scratch: Scratch, block: Block, line: int) -> int:
    first, end, _ = rows_of(tables, block, line)
    x = scratch.x[at.start_of(scratch, block, line) :]
    return checksum_of_vectors(x[: ROW * (end - first)])


@inlined
def gather(tables: Tables, scratch: Scratch, block: Block, psi: Floats) -> tuple[bool, int]:
    """Whether the block holds anything but zeros, and the checksum of its copy."""
    present = start = checksum = 0
    first_line, end_line = block.job[at.FIRST_LINE], block.job[at.END_LINE]
    for line in range(first_line, end_line):
        first, end, origin = rows_of(tables, block, line)
        ahead = block.base + tables.a_strings[min(line + 1, end_line - 1), at.OFFSET]
        signs = _line_signs(tables, scratch, line)
        scratch.starts[line - first_line] = start
        for number in range(end - first):
            row = tables.b_strings[np.uint64(first + number)]
            code = _row_code(signs, row)
            for half in 0, 8:
                prefetch(psi, ahead + row[at.OFFSET] + half)
                value = load(psi, origin + row[at.OFFSET] + half)
                present |= nonzero_lanes(value)
                store(
                    scratch.x, start + ROW * number + half, value * load(tables.signs, code + half)
                )
        checksum += checksum_of_line(tables, scratch, block, line)
        # Lines of odd length fall on different sets of the cache.
        start += ROW * ((end - first) | 1)
    return present != 0, checksum


@inlined
def scatter(tables: Tables, scratch: Scratch, block: Block, line: int, lam: Floats) -> None:
    """Add the summed line to lam and to the totals, and clear it."""
    first, end, origin = rows_of(tables, block, line)
    signs, adds = _line_signs(tables, scratch, line), not block.pass_row[at.OVERWRITES]
    x, y = scratch.x[at.start_of(scratch, block, line) :], scratch.y
    energy = added = zero = splat(0.0)
    for number in range(end - first):
        row, here = tables.b_strings[np.uint64(first + number)], ROW * number
        low, high = load(y, here), load(y, here + 8)
        store(y, here, zero)
        store(y, here + 8, zero)
        energy = energy + fma(load(x, here), low, load(x, here + 8) * high)
        if len(lam):
            code, there = _row_code(signs, row), origin + row[at.OFFSET]
            low, high = low * load(tables.signs, code), high * load(tables.signs, code + 8)
            added = added + (low + high)
            if adds:
                low, high = load(lam, there) + low, load(lam, there + 8) + high
            store(lam, there, low)
            store(lam, there + 8, high)
    add_totals(scratch.totals, energy, added)
