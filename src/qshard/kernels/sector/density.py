"""Elements of the density matrices between a bra and a ket, for one matrix of a sector.

| Word | Meaning |
| --- | --- |
| Core | A string of one side with one or two electrons fewer than the matrix has |
| Member | A core with electrons added in given orbitals |
| Line | A string of the other side |
| Class | The lines of one label, and the members that have amplitudes with them |
| Panel | For each line of a class, its members' amplitudes, with the signs of spin up first |
| Entry | Two lines that an excitation of the other side joins, and its sign |

Each element is a sum over cores and entries of a product from the two panels. A core's members
spread over the classes, so several cores share the panels, until one is full.

Every string's amplitudes are scaled by a power of two to a length below 1, which is the same on
every split. So `outer_products` rounds each product alike everywhere, and all sums after that are
exact.
"""

from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import parity
from qshard.kernels.checksum import add_words, sum_of_words
from qshard.kernels.sector.outer_products import (
    LINE_BITS,
    MOST_SUMS,
    ORIGIN,
    add_outer_products,
    gather,
    with_odd_mantissa,
)
from qshard.kernels.sector.pauli_lanes import signed_by_parity
from qshard.kernels.strings.numbers import number_of
from qshard.kernels.team import fetch_add, finish, take
from qshard.kernels.vector import LANES, load, splat, store
from qshard.numerics.jit import entry, inlined, kernel

UPPER_BITS, LOWER_BITS = 58, 30
"""A total is two integers: multiples of 2^-58, and of 2^-30 of that."""
SQUARE_BITS = 60
MOST_TICKET_CORES = 64

# Entries of `sizes`. A ticket has so many cores, and so many lines of each class. Those go
# CHUNK_LINES at a time. A panel has room for PANEL_STRIDE members. With excitations all panels
# are kept side by side, in PANEL_LINES lines, and without them one panel follows another.
ORDER, PLANE, PLANES, IS_EXCITED, BANDS = range(5)
TICKET_CORES, TICKET_LINES, CHUNK_LINES, PANEL_STRIDE, PANEL_LINES, SUMS, PANELS = range(5, 12)
# Columns of `members`: masks of local bits, of axes, and of the axes that give its sign.
BITS, AXES, BELOW = range(3)
# Columns of `strings` and `lines`. An amplitude lies at the sum of their offsets.
OCCUPIED, OFFSET, CLASS = range(3)


class DensityTables(NamedTuple):
    sizes: Ints
    cores: Ints
    """Those that count, as masks of local bits."""
    members: Ints
    wanted: Ints
    string_table: Ints
    """Of the members' side, without labels. It gives the rows of `strings`."""
    strings: Ints
    scales: Floats
    """For the bra and for the ket, the power of two that each string is multiplied by."""
    lines: Ints
    """Sorted by class."""
    first_lines: Ints
    """Of each class, and the end of the last."""
    first_excitations: Ints
    """Of each label, and the end of the last."""
    entries: Ints
    bounds: Ints
    """Of the entries, for each class of the ket, chunk and excitation. Lines count from the first
    that the ticket has in their class."""


class _DensityScratch(NamedTuple):
    """The lists have a slot for each class and place in its panel, and are filled from the end."""

    cores: Ints
    edges: Ints
    """For each core and class, where its slots end. They start where those of the next core end."""
    owners: Ints
    """The core of each slot."""
    numbers: Ints
    offsets: Ints
    crossings: Ints
    factors: Floats
    """For the bra, and then for the ket. So are the `inverses`."""
    inverses: Floats
    partners: Ints
    """For each vector of the ket, where the bra's slots that it needs begin and end."""
    sums: Floats
    panels: Floats


def lay_out_scratch(sizes: Ints, excitations: int, vectors: int) -> int:
    """Sets SUMS and PANELS, for at most so many `excitations` of one label. Returns the end."""
    stride, order, planes, lines = sizes[[PANEL_STRIDE, ORDER, PLANES, PANEL_LINES]].tolist()
    sizes[SUMS] = 9 * order * stride + MOST_TICKET_CORES + order * (MOST_TICKET_CORES + LANES)
    sizes[PANELS] = sizes[SUMS] + excitations * (2 * planes - 1) * stride**2
    return int(sizes[PANELS] + vectors * planes * lines * stride)


@inlined
def _parts_of(doubles: Floats, sizes: Ints) -> _DensityScratch:
    slots, integers = sizes[ORDER] * sizes[PANEL_STRIDE], doubles.view(np.int64)
    return _DensityScratch(
        integers[9 * slots :],
        integers[9 * slots + MOST_TICKET_CORES :],
        integers[:slots],
        integers[slots:],
        integers[2 * slots :],
        integers[3 * slots :],
        doubles[4 * slots :],
        doubles[6 * slots :],
        integers[8 * slots :],
        doubles[sizes[SUMS] : sizes[PANELS]],
        doubles[sizes[PANELS] :],
    )


@entry(
    "void(i8[::1], i8, f8[:, ::1], Tuple((i8[::1], i8[::1], i8[:, ::1], i8[:, ::1], i8[::1],"
    " i8[:, ::1], f8[:, ::1], i8[:, ::1], i8[::1], i8[::1], i8[::1], i8[::1])), f8[::1], f8[::1],"
    " b1, f8, i8[:, :, :, :, :, ::1], i8[::1])"
)
def add_densities(
    tickets: Ints,
    thread: int,
    scratches: Floats,
    arrays: DensityTables,
    bra: Floats,
    ket: Floats,
    differ: bool,
    unit: float,
    totals: Ints,
    added: Ints,
) -> None:
    """Adds multiples of `unit` to `totals[thread, part, excitation, x, y]`, and all to `added`.

    The vectors start with the matrix. Some elements that are not wanted get meaningless sums.
    """
    tables = DensityTables(*arrays)
    sizes, scratch = tables.sizes, _parts_of(scratches[thread], tables.sizes)
    scratch.sums[:] = ORIGIN
    groups, ticket = -(-len(tables.cores) // sizes[TICKET_CORES]), take(tickets)
    while ticket < groups * sizes[BANDS]:
        band, group = divmod(ticket, groups)
        first = group * sizes[TICKET_CORES]
        cores = scratch.cores[: min(sizes[TICKET_CORES], len(tables.cores) - first)]
        for number in range(len(cores)):
            cores[number] = tables.cores[first + number]
        while len(cores):
            taken = _take_cores(tables, scratch, cores, unit)
            own = _measure(tables, scratch, taken, band, bra, ket, differ, totals[thread])
            fetch_add(added, 0, own)
            cores = cores[taken:]
            finish(tickets)
        ticket = take(tickets)


@kernel
def _take_cores(tables: DensityTables, scratch: _DensityScratch, cores: Ints, unit: float) -> int:
    """List the members of the cores that fit the panels, move those to the front, and count them.

    Zeros in front make each class whole vectors. A core's members that are wanted with many come
    first, and so they fill no more vectors than they must.
    """
    stride, order, edges = tables.sizes[PANEL_STRIDE], tables.sizes[ORDER], scratch.edges
    for own in range(order):
        edges[own] = (own + 1) * stride
    taken, room = 0, order * stride
    for tried, core in enumerate(cores):
        count = _list_members(tables, scratch, core, taken, unit)
        if count >= 0:
            cores[tried], cores[taken] = cores[taken], core
            taken, room = taken + 1, room - count
        if count > room or tried + 1 - taken >= 2 * order - 1:
            break
    for first in edges[taken * order :][:order]:
        for slot in range(first & -LANES, first):
            scratch.offsets[slot] = scratch.crossings[slot] = 0
            scratch.factors[slot] = scratch.factors[order * stride + slot] = 0.0
    return taken


@inlined
def _list_members(
    tables: DensityTables, scratch: _DensityScratch, core: int, owner: int, unit: float
) -> int:
    """Returns their count, or -1 if they do not fit."""
    stride, order, count = tables.sizes[PANEL_STRIDE], tables.sizes[ORDER], 0
    firsts, for_ket = scratch.edges[(owner + 1) * order :], order * stride
    for own in range(order):
        firsts[own] = scratch.edges[owner * order + own]
    for number in range(len(tables.members) - 1, -1, -1):
        member = tables.members[number]
        if core & member[BITS]:
            continue
        string = number_of(tables.string_table, core | member[BITS])
        occupied, own = tables.strings[string, OCCUPIED], tables.strings[string, CLASS]
        if firsts[own] == own * stride:
            return -1
        firsts[own] = slot = firsts[own] - 1
        sign = 1 - 2 * parity((occupied ^ member[AXES]) & member[BELOW])
        for shift in 1, 2, 4, 8, 16, 32:
            occupied ^= occupied << shift
        scratch.owners[slot], scratch.numbers[slot] = owner, number
        scratch.offsets[slot], scratch.crossings[slot] = tables.strings[string, OFFSET], occupied
        scratch.factors[slot] = sign * tables.scales[0, string]
        scratch.factors[for_ket + slot] = sign * tables.scales[1, string]
        scratch.inverses[slot] = (1 << UPPER_BITS) / (tables.scales[0, string] * unit)
        scratch.inverses[for_ket + slot] = 1 / tables.scales[1, string]
        count += 1
    return count


@kernel
def _measure(
    tables: DensityTables,
    scratch: _DensityScratch,
    taken: int,
    band: int,
    bra: Floats,
    ket: Floats,
    differ: bool,
    totals: Ints,
) -> int:
    """Each pair of classes in turn, with the excitations that join them.

    Returns the sum of what it adds to the totals, unless a panel changes meanwhile.
    """
    sizes, packed, added = tables.sizes, 0, 0
    firsts = scratch.edges[taken * sizes[ORDER] :]
    for ket_class in range(sizes[ORDER]):
        lines = len(_lines_of(tables, ket_class, band))
        for label in range(sizes[ORDER] if lines else 0):
            classes = ket_class ^ label, ket_class
            excitations = tables.first_excitations[label], tables.first_excitations[label + 1]
            if excitations[0] == excitations[1]:
                continue
            if not _find_partners(tables, scratch, classes, firsts[ket_class]):
                continue
            for own in classes:
                if not (packed >> own) & 1:
                    for vector in range(1 + differ):
                        values = ket if vector else bra
                        _pack(tables, scratch, own, firsts[own], band, values, vector)
                        added += _checksum_of_panel(tables, scratch, own, firsts[own], band, vector)
                    packed |= 1 << own
            _multiply(tables, scratch, classes, firsts[ket_class], excitations, lines, differ)
            added += _flush(tables, scratch, classes, firsts[ket_class], excitations, totals)
    for own in range(sizes[ORDER]):
        for vector in range((packed >> own & 1) * (1 + differ)):
            added -= _checksum_of_panel(tables, scratch, own, firsts[own], band, vector)
    return added


@kernel
def _checksum_of_panel(
    tables: DensityTables, scratch: _DensityScratch, own: int, first: int, band: int, vector: int
) -> int:
    """0 for the small panels without excitations, which take each other's place."""
    stride, total = tables.sizes[PANEL_STRIDE], splat(0.0)
    for plane in range(tables.sizes[PLANES] * tables.sizes[IS_EXCITED]):
        place = _panel_of(tables, own, vector, plane)
        for line in range(len(_lines_of(tables, own, band))):
            for lane in range(first & -LANES, (own + 1) * stride, LANES):
                total = add_words(total, load(scratch.panels, place + line * stride + lane))
    checksum: int = sum_of_words(total)
    return checksum


@inlined
def _lines_of(tables: DensityTables, own: int, band: int) -> range:
    first = tables.first_lines[own] + band * tables.sizes[TICKET_LINES]
    return range(first, min(first + tables.sizes[TICKET_LINES], tables.first_lines[own + 1]))


@inlined
def _panel_of(tables: DensityTables, own: int, vector: int, plane: int) -> int:
    """Where the first line has, or would have, the amplitude of slot 0."""
    sizes = tables.sizes
    line = (vector * sizes[PLANES] + plane) * sizes[PANEL_LINES]
    line += tables.first_lines[own] * sizes[IS_EXCITED]
    return (line - own) * sizes[PANEL_STRIDE]  # type: ignore[no-any-return]


@inlined
def _find_partners(
    tables: DensityTables, scratch: _DensityScratch, classes: tuple[int, int], first: int
) -> bool:
    """Says whether anything is wanted of these classes. `first` is the ket's first slot."""
    order, numbers, is_wanted = tables.sizes[ORDER], scratch.numbers, False
    for lane in range(first & -LANES, (classes[1] + 1) * tables.sizes[PANEL_STRIDE], LANES):
        begin = end = 0
        for y in range(max(first, lane), lane + LANES):
            edge = scratch.owners[y] * order + classes[0]
            lowest = scratch.edges[edge + order]
            for x in range(scratch.edges[edge] - 1, max(end, lowest) - 1, -1):
                if tables.wanted[numbers[x], numbers[y]]:
                    begin, end, is_wanted = begin if end else lowest, x + 1, True
                    break
        scratch.partners[lane], scratch.partners[lane + 1] = begin, end
    return is_wanted


@kernel
def _pack(
    tables: DensityTables,
    scratch: _DensityScratch,
    own: int,
    first: int,
    band: int,
    values: Floats,
    vector: int,
) -> None:
    stride, numbers = tables.sizes[PANEL_STRIDE], _lines_of(tables, own, band)
    lines = tables.lines[numbers.start : numbers.stop]
    offsets, crossings, panels = scratch.offsets, scratch.crossings, scratch.panels
    factors = vector * tables.sizes[ORDER] * stride
    for plane in range(tables.sizes[PLANES]):
        place, start = _panel_of(tables, own, vector, plane), plane * tables.sizes[PLANE]
        for line in range(len(lines)):
            occupied, offset = lines[line, OCCUPIED], start + lines[line, OFFSET]
            for lane in range(first & -LANES, (own + 1) * stride, LANES):
                factor = load(scratch.factors, factors + lane)
                factor = factor * signed_by_parity(1.0, crossings, lane, occupied)
                value = gather(values, offset, offsets, lane) * factor
                store(panels, place + lane, with_odd_mantissa(value))
            place += stride


@inlined
def _sum_of(stride: int, classes: tuple[int, int], square: int, lane: int, x: int) -> int:
    """Where the sums of the bra's slot x with a vector of the ket's slots lie."""
    lane, x = lane - classes[1] * stride, x - classes[0] * stride
    return (square * stride + lane) * stride + x * LANES


@kernel
def _multiply(
    tables: DensityTables,
    scratch: _DensityScratch,
    classes: tuple[int, int],
    first: int,
    excitations: tuple[int, int],
    lines: int,
    differ: bool,
) -> None:
    """A complex state has three sums: the real part, and the imaginary part's two terms."""
    sizes, every = tables.sizes, tables.first_excitations[-1]
    stride, planes, chunk_lines = sizes[PANEL_STRIDE], sizes[PLANES], sizes[CHUNK_LINES]
    first_chunk = classes[1] * sizes[IS_EXCITED] * -(-sizes[TICKET_LINES] // chunk_lines)
    for chunk in range(-(-lines // chunk_lines)):
        for excitation in range(*excitations):
            start, stop = tables.bounds[(first_chunk + chunk) * every + excitation :][:2]
            length = min(stop - start, lines - chunk * chunk_lines)
            for product in range(planes * planes if length else 0):
                square = (excitation - excitations[0]) * (2 * planes - 1) + product % 3
                bra_panel = _panel_of(tables, classes[0], 0, product >> 1)
                ket_panel = _panel_of(tables, classes[1], int(differ), product & 1)
                for lane in range(first & -LANES, (classes[1] + 1) * stride, LANES):
                    x, end = scratch.partners[lane], scratch.partners[lane + 1]
                    for left in range((end - x + MOST_SUMS - 1) // MOST_SUMS, 0, -1):
                        size = end - x if left == 1 else (end - x) // left
                        add_outer_products(
                            size,
                            scratch.sums,
                            _sum_of(stride, classes, square, lane, x),
                            scratch.panels,
                            bra_panel + x,
                            scratch.panels,
                            ket_panel + lane,
                            tables.entries[start:],
                            length,
                            stride,
                        )
                        x += size


@kernel
def _flush(
    tables: DensityTables,
    scratch: _DensityScratch,
    classes: tuple[int, int],
    first: int,
    excitations: tuple[int, int],
    totals: Ints,
) -> int:
    """Add the sums within each core to the totals without rounding, and start all sums again.

    Returns the sum of the integers that it added.
    """
    stride, order = tables.sizes[PANEL_STRIDE], tables.sizes[ORDER]
    numbers, sums, inverses = scratch.numbers, scratch.sums, scratch.inverses
    terms, added = 2 * tables.sizes[PLANES] - 1, 0
    for lane in range(first & -LANES, (classes[1] + 1) * stride, LANES):
        ket_inverses = load(inverses, order * stride + lane)
        for x in range(scratch.partners[lane], scratch.partners[lane + 1]):
            edge = scratch.owners[x] * order + classes[1]
            own = range(
                max(lane, scratch.edges[edge + order]), min(lane + LANES, scratch.edges[edge])
            )
            at = _sum_of(stride, classes, 0, lane, x)
            for excitation in range(*excitations):
                for term in range(terms):
                    row = totals[min(term, 1), excitation, numbers[x]]
                    factor = splat(-inverses[x] if term == 2 else inverses[x])
                    store(sums, at, (load(sums, at) - splat(ORIGIN)) * ket_inverses * factor)
                    for y in own:
                        value = sums[np.uint64(at + y - lane)]
                        upper, column = np.int64(value), np.uint64(numbers[np.uint64(y)])
                        lower = np.int64((value - upper) * (1 << LOWER_BITS))
                        row[column, 0] += upper
                        row[column, 1] += lower
                        added += int(upper + lower)
                    store(sums, at, splat(ORIGIN))
                    at += stride * stride
    return added


@entry("void(i8[::1], i8[::1], i8[::1], i8[::1], i8[:, ::1], i8, i8[::1], i8[::1])")
def list_entries(
    table: Ints,
    strings: Ints,
    occupied: Ints,
    first_lines: Ints,
    excitations: Ints,
    chunk_lines: int,
    entries: Ints,
    bounds: Ints,
) -> None:
    """An excitation has the masks of its two local bits, then of the axes between them.

    `strings` and `occupied` have the local bits and the axes of each line.
    """
    end = at = bounds[0] = 0
    chunks = (len(bounds) - 1) // (len(excitations) * (len(first_lines) - 1))
    for own in range(len(first_lines) - 1):
        first, stop = first_lines[own], first_lines[own + 1]
        for start in range(first, first + chunks * chunk_lines, chunk_lines):
            for excitation in excitations:
                created, annihilated, between = excitation[0], excitation[1], excitation[2]
                for line in range(start, min(start + chunk_lines, stop)):
                    if strings[line] & (created | annihilated) == annihilated:
                        other = number_of(table, strings[line] ^ created ^ annihilated)
                        sign = parity(occupied[line] & between) << 63
                        entries[end] = sign | (other << LINE_BITS) | (line - first)
                        end += 1
                at += 1
                bounds[at] = end


@entry("void(i8[::1], i8, f8[::1], f8, i8[::1], i8[::1], i8[:, :, ::1])")
def add_squares(
    tickets: Ints,
    thread: int,
    values: Floats,
    scale: float,
    column_labels: Ints,
    by_row: Ints,
    by_column: Ints,
) -> None:
    """Add the squares of a plane, times `scale`, as whole multiples of 2^-60 rounded down.

    `by_column` goes by thread, by the label that a row's columns have, and by place in the row.
    """
    width = by_column.shape[2]
    rows = 1 + (1 << 14) // width
    first = take(tickets) * rows
    while first < len(by_row):
        for row in range(first, min(first + rows, len(by_row))):
            total, own, columns = 0, values[row * width :], by_column[thread, column_labels[row]]
            for column in range(width):
                value = own[column] * scale
                square = int(value * value * (1 << SQUARE_BITS))
                total += square
                columns[column] += square
            by_row[row] += total
        finish(tickets)
        first = take(tickets) * rows
