"""The columns of the tables that the strip kernel reads.

A *strip* is the adjacent amplitudes that differ only in the lowest column bits, the *inner* bits.
Its *key* is the rest of their physical index. A *tile* is the strips whose keys differ by sums of
a pass's flips, and a strip's *coordinates* say which of the basis's flips lead to it from the
tile's *corner*.

The *kind* of an inner string has its number of ones, and below that a bit for each bit of its label
and for each of the pass's parities. A key asks for one kind, which is the *live part* of its strip.
"""

# sizes: one row for the whole sweep
ROW_BITS, COLUMN_BITS, INNER_BITS, SHARD_BITS, LABEL_BITS, VECTORS = range(6)
STARTS, FOUND, STRIPS, GROUPS, GROUP_OF_KIND, PAIRS, RANGES, NEEDED, SUMS, COPY = range(6, 16)
"""Where parts of a tile's scratch start. STARTS has each strip's offset, or -1, by its coordinates.
FOUND lists the strips, and STRIPS has them again, in groups of one kind."""
TILE_WORDS = 16
"""A thread has scratch for two tiles."""

# The start of a tile's scratch
END_STRIPS, END_GROUPS, END_RANGES, END_QUEUE = range(4)
"""The queue has the next tile's ranges after the tile's own."""
BUNDLE, FETCHED = 4, 5
GAINED, LOST = 8, 16
"""Each lane's two sums for the derivative of the current rotation."""
HEADER_WORDS = 24

# passes
FIRST_ROTATION, END_ROTATION, DIMENSIONS = range(3)
PIVOTS = 3
"""The bits that are 0 in every corner."""
FIXED, FIXED_VALUE = 4, 5
"""Bits that have one value in all keys."""
KIND_BITS, TESTS = 6, 7
"""Of its conditions, so many give the bits of a kind, highest first. Corners meet the rest."""
ORDER = 8
"""Where `lists` has the order of a strip during the pass: see `order_parts`."""
SORTING, REORDERING, UNSORTING = 9, 10, 11
"""Where `lists` has the source of each place, or -1. The first two act before the rotations.
Reordering moves only the live part."""
STAYING, STAYING_VALUE = 12, 13
"""Unsorting leaves out the strips whose keys have that value in these bits."""
MOST_DIMENSIONS, MOST_TESTS = 16, 8
BASIS = 14
CONDITIONS = BASIS + MOST_DIMENSIONS
"""A mask of the key and a parity for each."""
PASS_COLUMNS = CONDITIONS + 2 * MOST_TESTS

# rotations, with masks of a key, and actions, which are their masks of the inner bits
X, Z, TESTED, ONES = range(4)
"""The first member of a pair has just ONES among the TESTED bits."""
WINDOWS = 4
"""There `windows` has two bounds for each kind of first member: where its full windows begin, and
where its partial ones do. The end of the last follows."""
ANGLE, STEP, ACTION, MIRROR = range(5, 9)
"""Of a rotation. STEP is its flip in a tile's coordinates. MIRROR is 1 if the members of a pair get
opposite signs."""
ACTION_ORDER, ACTION_KIND_BITS = 5, 6

# windows: up to 8 pairs, whose members lie within 8 places of each strip
FIRST_LANES, SECOND_LANES, PLACES = range(3)
"""A byte for each lane of either member, and the place of lane 0 of each, in PLACE_BITS bits."""
WINDOW_WORDS = 3
ACTIVE, NEGATIVE = 0x80, 0x40
"""Flags in a lane's byte. Its lowest bits are the lane of the partner."""
PLACE_BITS = 16
"""Without AVX-512 a partial window has a word for each pair, with fields of so many bits: both
places, and both lanes. Its highest bit is the sign."""

# shards
PREFIX, MATRICES = 0, 1
"""MATRICES has four words for each number of ones in a row."""
OFFSET, STRIDE, PLANE_DOUBLES, COLUMN_ONES = range(4)
MATRIX_WORDS = 4

# strips, groups and pairs of strips, in a thread's scratch
KEY, COORDINATES, KIND = range(3)
FIRST_STRIP, END_STRIP = range(2)
"""A group has these and a KIND."""
FIRST_START, SECOND_START, SIGN = range(3)
ENTRY_WORDS = 3
