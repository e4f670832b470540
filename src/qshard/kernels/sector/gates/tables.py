"""The columns of the tables that the gate kernel of a sector reads.

A *pattern* is a value of a tile's row axes, or of its column axes, with the lowest axis at bit 0.
The imaginary axis counts as the highest row axis, and adds nothing to a number of ones. A *string*
is a value of a shard's local row bits or column bits. The other qubits are *spectators*.

A pattern's *kind* is its number of ones times the group's order, plus its label. A *submatrix* of a
block has all row patterns of one kind and all column patterns of one kind.
"""

from qshard.kernels.vector import LANES

# sizes: one row for the whole sweep
ROW_BITS, COLUMN_BITS, GLOBAL_COLUMN_BITS, PLANES, VECTORS, LABEL_BITS, IRREP = range(7)
BLOCK_DOUBLES, MOST_BLOCKS = 7, 8
"""The room for a block, and for how many blocks a thread has room."""
SQUARE_COST = 9
"""So many amplitudes can be copied one by one in the time of one transposition."""
COLUMN_COUNTS, ROW_SPECTATORS, COLUMN_SPECTATORS, FREE_SPECTATORS = range(10, 14)
"""Where parts of a thread's scratch start. These four are tables that count strings."""
SUBMATRIX_STARTS = 14
"""Where each submatrix starts in the block, or -1, by its row kind and then its column ones."""
ROW_STRINGS, UPPER_STRINGS, READ_SLOTS, WRITE_SLOTS = range(15, 19)
SUBMATRICES, ROW_STARTS, RUNS, SUMS, SHEAR_ROOM, BLOCKS = range(19, 25)

# passes
FIRST_ROTATION, END_ROTATION, FIRST_CLASS, END_CLASS = range(4)
TILE_ROWS, TILE_COLUMNS = 4, 5
"""Masks of a row string and of a column string."""
FIXED, FIXED_VALUE = 6, 7
"""Spectators that have one value in all blocks, as bits of the physical index."""
SEQUENTIAL = 8
"""Column spectators that all lanes share. A thread goes through their values one after another,
because those blocks share cache lines. The classes count their ones with the tile's."""
FREE = 9
"""Spectators whose ones the classes do not count, as bits of the physical index."""
ROW_PLACES = 10
"""For each bit of a row pattern, its bit in a row string."""
READ_ORDER, WRITE_ORDER = 26, 42
"""For each of the tile's column bits, its bit in a pattern, before the pass and after it."""
ROW_LABELS, COLUMN_LABELS = 58, 74
"""Of each bit of a pattern."""
LABEL_MASKS = 90
"""For each bit of a label, the bits of the physical index whose labels have it."""
AXES = 98
"""For each bit of the physical index, its axis."""
IN_PLACE = AXES + 64
"""Whether its blocks are rotated one by one where they are stored, and not as lanes of a copy."""
FIRST_GROUP, END_GROUP, PATTERNS, IS_COMPLEX = range(IN_PLACE + 1, IN_PLACE + 5)
"""Of a pass of shears. From PATTERNS on, `bounds` has where the tile's patterns of each kind start
in `members`. IS_COMPLEX says whether a Givens rotation has an axis or a factor i."""
PASS_COLUMNS = IS_COMPLEX + 1

# groups: a window of Givens rotations, or diagonal rotations, numbered within their pass
FIRST_IN_GROUP, END_IN_GROUP, SETS = range(3)
"""From SETS on, `bounds` has the first of the window's sets in a submatrix of each kind. Diagonal
rotations have -1."""
GROUP_COLUMNS = 3

# sets: the patterns that differ only in a window
FIRST_MEMBER, WINDOW_KIND, OUTSIDE = range(3)
"""`members` has their positions times LANES. OUTSIDE is the rest of their pattern."""
SET_COLUMNS = 3

# A thread's room for shears, in doubles. A number has a vector of lanes, or two if it is complex.
MOST_SHEARED_QUBITS, MOST_IN_WINDOW, LOW_BITS = 15, 64, 6
SCALES, DIAGONAL, GATES = 0, 2 * LANES * MOST_SHEARED_QUBITS, 3 * LANES * MOST_SHEARED_QUBITS
FIRST_SHEAR, SECOND_SHEAR, GAINED, LOST, TURN, GATE_DOUBLES = range(0, 12 * LANES, 2 * LANES)
"""For each rotation of a window. TURN is its axis times the ratio of its qubits' scales."""
PATTERN_TABLES = GATES + GATE_DOUBLES * MOST_IN_WINDOW
ROOM_DOUBLES = PATTERN_TABLES + 2 * LANES * (2**LOW_BITS + 2 ** (MOST_SHEARED_QUBITS - LOW_BITS))

# classes: the spectator values whose blocks have the same submatrices
FIRST_COUNT, END_COUNT, FIRST_SUBMATRIX, END_SUBMATRIX = range(4)
"""Ranges of `counts`, whose rows are numbers of ones among the row axes and among the column axes:
first of the spectators, and then of the tile. A row stands for one class for each label."""

# shards
PREFIX, MATRICES = 0, 1
"""MATRICES has three words for each matrix, in the order of the sector's counts."""
OFFSET, STRIDE, PLANE_DOUBLES = range(3)
MATRIX_WORDS = 3

# rotations
Z, MIRROR, ANGLE, AXIS, FIRST_CONDITION, END_CONDITION, ROW_GROUPS, COLUMN_GROUPS = range(8)
"""The conditions are those that neither side's pairs meet by themselves. In `groups`, entries
n and n + 1 after ROW_GROUPS are the range of buckets whose first patterns have kind n. If AXIS is
an angle's number, the pairs are those of the real parts, and stand for complex numbers."""
TILE_FLIP, TILE_Z = 8, 9
"""Of a rotation in a window, as patterns: its flip, and its Z outside the window. The window's own
patterns take the place of its rows."""
ROTATION_COLUMNS = 10

# factors: a row for each rotation
COS, SIN, SLOPE_WEIGHT, AXIS_REAL, AXIS_IMAGINARY = range(5)
"""With an axis, or in a window, the sine is SIN times the complex number in the last two."""

# buckets: pairs of patterns that a rotation treats alike. `pairs` has their positions.
FIRST_PAIR, FIRST_NEGATIVE, END_PAIR, OTHER_KIND, PARITIES = range(5)
"""Bit k of PARITIES is what the patterns add to the parity of the rotation's condition k."""
BUCKET_COLUMNS = 5

# The start of a thread's scratch. Most entries have a word for each lane.
LANE_ROWS, LANE_COLUMNS, LANE_SHARDS, LANE_ROW_ONES, LANE_COLUMN_ONES = range(0, 5 * LANES, LANES)
"""The spectators' local bits, their shard, and their ones, global qubits included."""
LANE_AXES, LANE_MATRICES, LANE_WIDTHS, LANE_PLANES, SPILL = range(5 * LANES, 10 * LANES, LANES)
MOST_ONES, MOST_ORDER = 17, 16
HEIGHTS, WIDTHS, FIRST_ROWS, FIRST_SLOTS, NEXT_SLOTS, CLASS_LANES = (
    10 * LANES + part * MOST_ONES * MOST_ORDER for part in range(6)
)
"""All but the last are by kind. That one says how many lanes each class has in this rank."""

# submatrices, in a thread's scratch
ROW_KIND, COLUMN_KIND, START, FIRST_ROW, END_ROW, FIRST_RUN, END_RUN, METHOD = range(8)
"""Its rows are a range of ROW_STARTS, which says where each lane has its first run of each."""
SUBMATRIX_WORDS = 8
BY_SQUARES, BY_LANE, BY_LINES = range(3)
"""How it is copied: by transpositions, an amplitude at a time, or as adjacent lanes."""
RUN_WORDS = LANES + 2
"""A run of adjacent columns: its distance from each lane's first, its first slot, its length."""
