"""The tables of the same-spin kernel, for one side and one number of electrons.

| Word | Meaning |
| --- | --- |
| Panel | The side's strings of one label, by 32 lanes: strings of the other side |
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
MOST_CORES = 924
"""In a group, whose cores differ in up to 12 orbitals."""
PREFIX_BITS = 16
MOST_SOURCES = 2048
"""Of all classes together."""

# Entries of `format`. The side has local BITS, and CHUNKS tickets hold its largest piece. The TILE
# is a mask of orbitals. LOW_BITS of them index `low_numbers`.
ON_ROWS, PLANES, BITS, CHUNKS, OVERWRITES, TILE, LOW_BITS, FORMAT_WORDS = range(8)

# Columns of `strings` and `lanes`: a local string, and its row or column in a matrix.
STRING, NUMBER = range(2)

# Columns of `groups`, in the order in which their results are added. A group's first core is
# followed by those that have its electrons elsewhere in the lowest orbitals. It is given in the
# bits of the tile, and SPECTATORS is a mask of orbitals.
FIRST_CORE, CORES, FIRST_EARLIER, END_EARLIER, SPECTATORS = range(5)

# Columns of `rounds`.
FIRST_PIECE, END_PIECE, FIRST_PANEL, END_PANEL = range(4)

# Columns of `pieces`. OFFSET, WIDTH and PLANE describe the matrix. The piece has COUNT of the
# `strings` and LIVE of the `lanes`. OTHER_PREFIX is a mask of axes. SOURCE is in the buffer.
OFFSET, WIDTH, PLANE, FIRST_STRING, COUNT, PREFIX, OTHER_PREFIX = range(7)
FIRST_LANE, LIVE, SOURCE = range(7, 10)

# The last columns of `panels`.
PANEL_LIVE, PANEL_LABEL = -2, -1


class SameSpinTables(NamedTuple):
    format: Ints
    axes: Ints
    """Of the side's local bits, and then of its global bits."""
    other_masks: Ints
    """The axis at each local bit of the other side, as a mask."""
    strings: Ints
    orbital_table: Ints
    """The string table of the side's orbitals, in order of axes."""
    low_numbers: Ints
    high_numbers: Ints
    """For each label. A string's entries in these two add up to its entry in `places`."""
    places: Ints
    """A string's row in its piece, and below that its prefix."""
    groups: Ints
    earlier: Ints
    """The groups that last added to a group's members."""
    pairs: Ints
    """Masks of orbitals, class by class. Each *word* has up to 64 of one class."""
    first_pairs: Ints
    """For each word, the row of its first pair in `weights`."""
    free_pairs: Ints
    """By word, and by place and value of a core's byte: a bit for each pair that fits in, and one
    for each pair whose sign the byte changes."""
    class_words: Ints
    label_classes: Ints
    """The first word of each class and the first class of each label, and their ends."""
    class_sources: Ints
    """For each class: how many classes its sources are in, and then those."""
    weights: Floats
    rounds: Ints
    pieces: Ints
    panels: Ints
    """Where each prefix's piece starts in the buffer, the lanes in use, and the strings' label."""
    lanes: Ints


TABLES_TYPE = (
    "Tuple((i8[::1], i8[::1], i8[::1], i8[:, ::1], i8[::1], i4[::1], i8[:, ::1], i8[::1],"
    " i8[:, ::1], i8[::1], i8[:, ::1], i8[::1], i8[:, ::1], i8[::1], i8[::1], i8[:, ::1],"
    " f8[:, :, ::1], i8[:, ::1], i8[:, ::1], i8[:, ::1], i8[:, ::1]))"
)
