"""Copies a core's amplitudes into the panels and chunks that `density_tables` describes.

Every string's amplitudes are scaled by a power of two to a length below 1, which is the same on
every split. So `outer_products` rounds each product alike everywhere.
"""

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import parity
from qshard.kernels.checksum import checksum_of_vectors
from qshard.kernels.sector import density_tables as at
from qshard.kernels.sector.density_lanes import copy_entries, copy_members
from qshard.kernels.sector.density_tables import DensityOperand, DensityTables
from qshard.kernels.strings.numbers import number_of
from qshard.kernels.vector import LANES, splat, store
from qshard.numerics.jit import inlined, kernel


@kernel
def list_members(
    tables: DensityTables, operand: DensityOperand, core: Ints, classes: range, is_ket: int
) -> None:
    """List the core's members in these classes."""
    members, place = tables.members, 0
    for own in classes:
        operand.first_members[own], label = place, own ^ core[1]
        for row in range(tables.first_members[label], tables.first_members[label + 1]):
            if core[0] & members[row, at.BITS] or not members[row, at.IN_BRA + is_ket]:
                continue
            string = number_of(tables.string_table, core[0] | members[row, at.BITS])
            occupied = tables.strings[at.OCCUPIED, string]
            sign = 1 - 2 * parity((occupied ^ members[row, at.AXES]) & members[row, at.BELOW])
            for shift in 1, 2, 4, 8, 16, 32:
                occupied ^= occupied << shift
            operand.numbers[place], operand.crossings[place] = row, occupied
            operand.offsets[place] = tables.strings[at.OFFSET, string]
            operand.factors[place] = sign * tables.scales[is_ket, string]
            operand.inverses[place] = 1 / tables.scales[is_ket, string]
            place += 1
        operand.first_members[own + 1] = place


@kernel
def copy_lines(
    tables: DensityTables,
    operand: DensityOperand,
    own: int,
    values: Floats,
    lines: range,
    target: Floats,
    stride: int,
) -> None:
    """Write the amplitudes that the members of class `own` have with each of these lines."""
    first, stop = operand.first_members[own], operand.first_members[own + 1]
    for member in range(first, stop, LANES):
        copy_members(
            min(stop - member, LANES),
            tables.sizes[at.LINES_ADJOIN],
            values,
            operand.offsets[member:],
            operand.factors[member:],
            operand.crossings[member:],
            tables.lines[at.OCCUPIED, lines.start :],
            tables.lines[at.OFFSET, lines.start :],
            len(lines),
            target[member - first :],
            stride,
        )


@kernel
def fill_panels(tables: DensityTables, operand: DensityOperand, values: Floats) -> int:
    """Copy all amplitudes of the listed members, and return the copy's checksum."""
    end = operand.first_doubles[0] = 0
    for own in range(tables.sizes[at.ORDER]):
        lines = range(tables.first_lines[own], tables.first_lines[own + 1])
        count = operand.first_members[own + 1] - operand.first_members[own]
        copy_lines(tables, operand, own, values, lines, operand.panels[end:], count)
        end = operand.first_doubles[own + 1] = end + count * len(lines)
    store(operand.panels, end, splat(0.0))
    return checksum_of_panels(tables, operand)


@inlined
def checksum_of_panels(tables: DensityTables, operand: DensityOperand) -> int:
    end = operand.first_doubles[tables.sizes[at.ORDER]]
    return checksum_of_vectors(operand.panels[: end + LANES - 1 & -LANES])


@kernel
def list_slots(tables: DensityTables, operand: DensityOperand, label: int) -> int:
    """Lay out the rows of one label, and return their number of slots."""
    slot, is_excited = 0, len(tables.orbitals) > 0
    for orbital in range(max(len(tables.orbitals), 1)):
        own = label ^ tables.orbitals[orbital, at.LABEL] if is_excited else label
        operand.first_slots[orbital] = slot
        for member in range(operand.first_members[own], operand.first_members[own + 1]):
            operand.slots[slot] = 64 * member + orbital
            slot += 1
        operand.first_slots[orbital + 1] = slot
    return slot


@kernel
def spread_panels(
    tables: DensityTables, operand: DensityOperand, label: int, bounds: Ints, rows: int, stride: int
) -> None:
    """Fill a chunk from the panels. The slots of a row's occupied orbitals are zero."""
    for place in range(0, rows * stride, LANES):
        store(operand.chunk, place, splat(0.0))
    for orbital in range(len(tables.orbitals)):
        own = label ^ tables.orbitals[orbital, at.LABEL]
        count = operand.first_members[own + 1] - operand.first_members[own]
        for part in range(0, count, LANES):
            panel = operand.panels[operand.first_doubles[own] + part :]
            chunk, width = operand.chunk[operand.first_slots[orbital] + part :], count - part
            for odd in range(2):
                entries = tables.entries[bounds[2 * orbital + odd] : bounds[2 * orbital + odd + 1]]
                shape = min(width, LANES), 1.0 - 2 * odd
                copy_entries(*shape, panel, count, chunk, stride, entries, len(entries))
