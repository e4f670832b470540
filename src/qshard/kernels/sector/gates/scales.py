"""The scales that shears leave on a block, and the diagonal sums that the adjoint starts from.

Both have a number for each qubit of the tile, and both go through two short tables: one for a
pattern's low bits, and one for its high bits.
"""

from qshard.arrays import Floats, Ints
from qshard.kernels.complex_lanes import conjugate, inverse, read, times, write
from qshard.kernels.sector.gates import tables as t
from qshard.kernels.vector import LANES, load, splat, store, word
from qshard.numerics.jit import inlined

Strings = tuple[Floats, int, Ints]
"""A submatrix of a block, the distance to its imaginary parts or 0, and its elements' patterns."""
_LOW_MASK = (1 << t.LOW_BITS) - 1
_ENTRY = 2 * LANES


@inlined
def _table(qubits: int, is_high: int) -> tuple[int, int, int]:
    """Return where it starts in the room, its first qubit, and how many qubits it has."""
    low = min(qubits, t.LOW_BITS)
    if is_high:
        return t.PATTERN_TABLES + (_ENTRY << t.LOW_BITS), low, qubits - low
    return t.PATTERN_TABLES, 0, low


@inlined
def reset_scales(room: Floats, qubits: int) -> None:
    """Make each qubit's scale 1."""
    for qubit in range(qubits):
        write(room, t.SCALES + _ENTRY * qubit, (splat(1.0), splat(0.0)))


@inlined
def tabulate_scales(room: Floats, qubits: int, is_lam: int) -> None:
    """Fill both tables with products of the qubits' scales, or of their inverse conjugates."""
    for is_high in range(2):
        table, first, bits = _table(qubits, is_high)
        write(room, table, (splat(1.0), splat(0.0)))
        for bit in range(bits):
            scale, half = read(room, t.SCALES + _ENTRY * (first + bit)), _ENTRY << bit
            scale = conjugate(inverse(scale)) if is_lam else scale
            for entry in range(table, table + half, _ENTRY):
                write(room, entry + half, times(read(room, entry), scale))


@inlined
def apply_scales(room: Floats, strings: Strings, element: int) -> None:
    """Multiply one vector's amplitudes, which lie `element` doubles apart, by the tables."""
    (copy, plane, patterns), low, high = strings, _table(0, 0)[0], _table(0, 1)[0]
    for position in range(len(patterns)):
        pattern, at = word(patterns, position), element * position
        lower = read(room, low + _ENTRY * (pattern & _LOW_MASK))
        upper = read(room, high + _ENTRY * (pattern >> t.LOW_BITS))
        if plane:
            write(copy, at, times(times(lower, upper), read(copy, at, plane)), plane)
        else:
            store(copy, at, lower[0] * upper[0] * load(copy, at))


@inlined
def clear_diagonal(room: Floats, qubits: int) -> None:
    for is_high in range(2):
        table, _, bits = _table(qubits, is_high)
        for entry in range(table, table + (LANES << bits), LANES):
            store(room, entry, splat(0.0))


@inlined
def add_diagonal(room: Floats, strings: Strings) -> None:
    """Add each element's Im(conj(lam) psi) to both tables. The patterns ascend."""
    (copy, plane, patterns), low, high = strings, _table(0, 0)[0], _table(0, 1)[0]
    position = 0
    while position < len(patterns):
        upper = word(patterns, position) >> t.LOW_BITS
        total = load(room, high + LANES * upper)
        while position < len(patterns) and word(patterns, position) >> t.LOW_BITS == upper:
            at, entry = _ENTRY * position, low + LANES * (word(patterns, position) & _LOW_MASK)
            term = times(conjugate(read(copy, at + LANES, plane)), read(copy, at, plane))[1]
            store(room, entry, load(room, entry) + term)
            total, position = total + term, position + 1
        store(room, high + LANES * upper, total)


@inlined
def fold_diagonal(room: Floats, qubits: int) -> None:
    """Give each qubit the sum over the patterns in which it is 1."""
    for is_high in range(2):
        table, first, bits = _table(qubits, is_high)
        for bit in range(bits - 1, -1, -1):
            total, half = splat(0.0), LANES << bit
            for entry in range(table, table + half, LANES):
                upper = load(room, entry + half)
                store(room, entry, load(room, entry) + upper)
                total = total + upper
            store(room, t.DIAGONAL + LANES * (first + bit), total)
