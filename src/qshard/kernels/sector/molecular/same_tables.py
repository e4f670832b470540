"""The tables of the same-spin kernel, for one side and one number of electrons.

| Word | Meaning |
| --- | --- |
| Panel | Every string of the side, by 32 lanes: strings of the other side, real parts first |
| Piece | The part of a panel that one shard holds |
| Round | The panels that are in memory together |
| Core | A string with two electrons fewer. Its *members* are the strings that hold it |
| Group | The cores that agree in all but the lowest orbitals. One thread takes it, in one panel |
| Class | Pairs of orbitals that are multiplied with the same other pairs, their *sources* |
| Tile | The orbitals that the pass moves electrons among. The others are *spectators* |
"""

from typing import NamedTuple

from qshard.arrays import Floats, Ints

GATHER, MULTIPLY, SCATTER = range(3)
"""The stages of a round."""

STRINGS_A_TICKET = 1024
PREFIX_BITS = 16
MOST_SOURCES = 2048
"""Of all classes together."""

# Entries of `format`. The side has local BITS, and CHUNKS tickets hold its largest piece.
ON_ROWS, PLANES, ORBITALS, ELECTRONS, BITS, OTHER_BITS, CHUNKS, OVERWRITES = range(8)
# The TILE is a mask of orbitals. Lanes count only the other side's strings that have VALUE in the
# local bits FIXED.
TILE, FIXED, VALUE, FORMAT_WORDS = range(8, 12)

# Columns of `groups`, in the order in which their results are added. A group's first core is
# followed by those that have its electrons elsewhere in the lowest orbitals. It is given in the
# bits of the tile, and SPECTATORS is a mask of orbitals.
FIRST_CORE, CORES, FIRST_EARLIER, END_EARLIER, SPECTATORS = range(5)

# Columns of `rounds`.
FIRST_PIECE, END_PIECE, FIRST_PANEL, END_PANEL = range(4)

# Columns of `pieces`. OFFSET, WIDTH and PLANE describe the matrix. The prefixes are masks of axes.
# SOURCE is an offset in the buffer.
OFFSET, WIDTH, PLANE, ONES, OTHER_ONES, PREFIX, OTHER_PREFIX = range(7)
FIRST_LANE, LIVE, SOURCE = range(7, 10)


class SameSpinTables(NamedTuple):
    format: Ints
    axes: Ints
    """Of the side's local bits, and then of its global bits."""
    other_masks: Ints
    """The axis at each local bit of the other side, as a mask."""
    binomials: Ints
    places: Ints
    """By a string's rank in order of axes: its row in its piece, and below that its prefix."""
    groups: Ints
    earlier: Ints
    """The groups that last added to a group's members."""
    pair_classes: Ints
    class_starts: Ints
    """Where the list of a core's members has room for each class's even and odd ones."""
    class_sources: Ints
    """For each class: how many classes its sources are in, and then those."""
    weights: Floats
    rounds: Ints
    pieces: Ints
    panels: Ints
    """Where each prefix's piece starts in the buffer, and last the number of lanes in use."""


TABLES_TYPE = (
    "Tuple((i8[::1], i8[::1], i8[::1], i8[:, ::1], i8[::1], i8[:, ::1], i8[::1], i8[::1], i8[::1],"
    " i8[:, ::1], f8[:, :, ::1], i8[:, ::1], i8[:, ::1], i8[:, ::1]))"
)
