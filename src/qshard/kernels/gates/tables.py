"""The columns of the tables that drive the gate kernels.

An *index* is a number in a pass's coordinates: a place in the tile, with the tile's *label* above
it. With two vectors, each 8 doubles of psi in scratch are followed by those of lam.
"""

MOST_TILE_BITS, MOST_BLOCK_BITS, MOST_MERGED = 20, 5, 12

# A pass. Its steps, rotations and live conditions are ranges of rows in other tables.
TILE_BITS, OUTER_MASK, SIGN = range(3)
FIRST_STEP, END_STEP, FIRST_ROTATION, END_ROTATION, FIRST_LIVE, END_LIVE = range(3, 9)
LABELS = 9
"""For each physical bit that names tiles, what it adds to the label."""
READ_SHIFTS = LABELS + 64
WRITE_SHIFTS = READ_SHIFTS + 64
"""For each physical bit that names tiles, how it moves the tile's origin in scratch."""
GATHER, SCATTER = WRITE_SHIFTS + 64, WRITE_SHIFTS + 65
PASS_COLUMNS = SCATTER + 1

# A copy. Each side has the offsets of a block's vectors, the order of each one's lanes, and the
# strides between blocks. Without permutes, an amplitude is read at a row's and a lane's source.
BLOCK_COUNT, SWAPPED_LANES, LANE_SOURCES, ROW_SOURCES = 0, 1, 8, 16
OFFSETS, LANE_ORDERS, STRIDES = 0, 8, 72
FROM, TO, COPY_COLUMNS = 24, 112, 200

# A step.
GROUP, PAIRS, CHANGE_COORDINATES, DENSE_BLOCK, SUBTILES, MERGED = range(6)
KIND, STEP_ROTATION, STEP_END_ROTATION, FIRST_CONDITION, END_CONDITION = range(5)
OUTER_BITS = COPY = ENTRIES = 5
INNER_BITS = 6
MEMBERS = OTHER_BLOCK = 7
VECTORS = 8
"""VECTORS are the strides of a walk: within a class of pairs or a subtile, and then between them.
The MEMBERS of SUBTILES are the groups or dense blocks that follow it."""
REGISTERS = FLIPS = VECTORS + MOST_TILE_BITS
SIGNS = FLIPS + MOST_BLOCK_BITS
STEP_COLUMNS = SIGNS + MOST_BLOCK_BITS

# A rotation. Its cosine and sine are in a table of floats.
X, Z, CODE, ANGLE, LEADS, ROTATION_COLUMNS = range(6)
"""A rotation LEADS if it is the first of one of the plan's steps. Only there is a tile scaled."""
FIRST_SEQUENCE = 256
"""A lower CODE is a case of `wide_groups`, and the others are loops of `narrow_groups`."""

# A condition. Flipping FIX changes it and no other. FIX is 0 if the label decides it.
MASK, VALUE, FIX = range(3)
BY_LANE = -1

# A rotation's slot in a thread's scratch. Coefficients and gradients come in two signs.
COEFFICIENTS, GRADIENTS, SUM = 0, 16, 32
COS, SIN, WEIGHT, RESCALE = range(40, 44)
SLOT = 48
