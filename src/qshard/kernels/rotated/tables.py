"""The formats of a program and of its tables. Addresses and offsets count bytes.

A *panel* has one vector for each string of one side, sorted by electron count and then by value.
Its lanes are 8 strings of the other side. While a program runs, each 8 rows of a matrix are
stored as such a panel, which is called a *band*.

A program is a list of *trips*. A trip runs the same *steps* on each of its *items*, which are
bands, or sets of 8 columns, or borrowed panels. Threads share out the items.
"""

FIRST_STEP, END_STEP, TICKETS, TICKET_BOUNDS, WAITS, TRIP_WORDS = range(6)
"""The columns of the table of trips. One that waits starts after all earlier ones have ended."""

KIND, SOURCE, TARGET, COUNT, TABLE, WEIGHTS, DETAIL = range(7)
"""The columns of the table of steps. The source and the target are slots."""

PSI, LAM, X, Y = range(4)
"""The slots: the item's part of each vector, and a thread's two panels of scratch memory."""

(
    LOAD_ROWS,
    STORE_ROWS,
    LOAD_COLUMNS,
    STORE_COLUMNS,
    MOVE,
    CLEAR,
    DISCARD,
    GATHER,
    SCATTER,
    OVERLAP,
    TURN,
    WEIGH_LANES,
    HOP,
    SORT_BANDS,
    SKIP_EMPTY_BAND,
    SKIP_EMPTY_COLUMNS,
    MEASURE,
    KEEP_EVEN,
    FILL_TABLE,
    DROP_TABLE,
) = range(20)
"""The kinds of step. `trips.py` runs those that reach into a matrix, and `steps.py` the others.

A skip passes over the next `COUNT` steps if it finds only zeros. In a band it reads the strings of
a gather's `DETAIL` entries. It reads columns in the source and the target, as a load does.
An overlap is added `DETAIL` times to the energy, and to lam's sum times the double at `WEIGHTS`.
Its `TABLE` may ask it to discard its target, or name a slot that it moves that to.
A scatter discards its source if that is Y.
The steps that fill and drop a hop's table of weights have the fields of that hop.

A measurement has a hop's cores and `COUNT` pairs, and adds to exact sums from number `DETAIL` on.
`WEIGHTS` lists the lanes' strings, or is 0. A step that keeps the even half has a gather's entries,
and in `WEIGHTS` a mask of each band's odd lanes. A borrowed panel's is the word before its starts.

Moves and turns keep the overlap of psi and lam. So lam's sum gets that overlap where the vectors
enter a program, and each change of it by a term, and loses it where they leave. The check of that
sum then also shows values that have changed places.
"""

NOTES_OVERLAP, CLEARS = 1, 2
"""Flags in a hop's `COUNT`: it adds its change of the overlap to lam's sum, or starts from zero."""

STAYS, DISCARDED = -1, -2
"""What else an overlap's `TABLE` can say of its target."""

EXCHANGES, SKIPS_CACHES = 1, 2
"""Flags in the `COUNT` of a step that stores columns. An exchange also loads the next item's."""

PSI_ROWS, LAM_ROWS, HEIGHT, WIDTH, SIGN_MASKS, COLUMN_STRINGS, HEADS, HEAD_DOUBLES = range(8)
"""The words that describe a matrix. Each band has a *head* in psi and one in lam: some vectors that
stand in for the start of its first row, which the band before it may cover."""

PIECE_STARTS, LIVE_LANES = 2, 3
"""The table of items has the rows `PSI` and `LAM` of addresses. Borrowed panels also need these."""

RUN_BITS, RUN_ORBITS, RUN_ENTRIES, RUN_HALVINGS, RUN_SETTLES, RUN_FETCHES, RUN_WORDS = range(7)
"""A turn is a list of runs of equal butterflies. A run scales by sqrt(1/2) for each halving.
Only one that *settles* applies the signs after its butterflies."""
TURN_AHEAD = 32
"""A run that *fetches* asks for the string so many entries on. The table has that many to spare."""
MOST_BUTTERFLY_BITS = 8
SIGN_BEFORE, SIGN_AFTER, TURN_ENTRY_BYTES = range(4, 7)
"""A turn's entry is a vector's offset in a panel, and then a byte for each sign."""
NEGATED = 8
"""The byte of a minus sign. In the entries of a gather it is added to the offset."""
ODD = 8
"""It is added to the entries of the odd strings, in a step that keeps the even half."""

MEMBERS, LOWER_MEMBERS, PAIR_BYTES, CHUNK_COUNT = range(4)
CHUNKS, LOWER, UPPER, OPENED, CLOSED, SCHEDULE, TABLE_SLOT, TABLE_START, TABLE_END = range(4, 13)
"""The words that describe the cores of one electron count. A hop within a spin may have a table of
each core's weights. It lies between these offsets of the first thread's panel in that slot."""
FEWEST_TABLED_ITEMS = 12
"""Filling a table takes as long as it saves on eight items."""
CORES, FIRST_CORE, ANCHOR, FIRST_LOWER, FIRST_UPPER, END_OPENED, END_CLOSED, CHUNK_WORDS = range(8)
"""The words of a chunk. The anchor is its first core's, and moves on by a vector for each core."""
OFFSET, COLUMN, ROW, MEMBER_BYTES = 0, 4, 6, 8
"""The bytes of a member: its signed offset from the anchor, and its place among the weights."""
FETCH, SECOND_FETCH, STEP, SCHEDULE_ENTRIES = range(4)
"""A core's entries in the schedule. A fetch is a signed offset from the anchor, or 0 for none."""
STRINGS_A_FETCH = 2
MOST_UNROLLED = 15
"""Cores with more members share one loop."""
TABLED_MEMBERS = range(5, 14)
"""Cores of other sizes are too rare to repay a table's loops."""

MOST_ORBITALS = 31
UPPER_WEIGHTS, UPPER_PLACES = 64 * 512, 8
"""So far behind the lanes' weights, each orbital has places for those with the upper members."""
SPARE_DOUBLES = 8 * 768
"""A thread has room for two words, a vector of weights for each pair of orbitals, and those."""
OWN_DOUBLES = 32 + SPARE_DOUBLES
"""A thread's scratch memory before its panels: its sums, its slots and that room."""


def lower_members(members: int) -> int:
    """Return how many of a core's members differ in their orbitals within a chunk."""
    return min(members, members // 2 + 1)


def unrolled_vectors(members: int) -> int:
    """Return how many vectors of weights are stepped without a loop: all at half filling."""
    return min(17, (members - 1) * (2 * members - 1) // 8)
