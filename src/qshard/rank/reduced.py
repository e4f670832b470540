"""Reduced density matrices of qubits that are local, as sums of products of amplitudes.

Each amplitude is cut into digits so short that a matrix product of them is exact. So BLAS may add
in any order, and the bits are the same on any ranks. journal/entanglement.md has the bounds.
"""

import threading
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.errors import CorruptionError
from qshard.kernels.state.digest import checksum_of
from qshard.numerics.bit_tables import extract_bits
from qshard.numerics.gf2 import units
from qshard.rank.collecting import add_everywhere
from qshard.rank.queries import Reduced
from qshard.rank.state import LocalState
from qshard.state.layout import bits_of, members_of

_FIRST_BITS, _DIGIT_BITS, _DIGITS = 25, 19, 3
_MOST_SHORT_DOUBLES = 1 << 30
"""In a longer vector, the products of the second and third digits could add up to 1e-12."""
_PANEL_DOUBLES, _FEWEST_RESTS, _MOST_RESTS = 1 << 17, 128, 1 << 12
_TILE_ENTRIES, _ALL_PANEL_DOUBLES = 1 << 18, 1 << 23
_ADDITIONS_PER_CARRY = 512


class _Side(NamedTuple):
    """Rows or columns of a grid, as a table by the other qubits' values and the chosen ones'."""

    rests: Ints
    patterns: Ints
    offsets: Ints


class _Grouped(NamedTuple):
    """Amplitudes with every pair of a row's and a column's rest, and with each of some patterns."""

    rests: tuple[Ints, Ints]
    offsets: tuple[Ints, Ints]
    """By a rest, and by the numbers of `places`."""
    places: tuple[Ints, Ints]
    patterns: Ints
    """Ascending logical indices, so all imaginary parts follow all real ones."""


def reduced_band(state: LocalState, chosen: int, query: Reduced) -> Floats:
    """Return on rank 0 some rows of the real part plus the imaginary part of these qubits' matrix.

    Bit k of its indices is the kth lowest qubit. It is not divided by the norm.
    """
    shape, size = state.program.plan.shape, 1 << chosen.bit_count()
    assert not bits_of(chosen | shape.imaginary_mask, state.layout) >> state.ownership.shard_bits
    band = range(size)[query.first : query.stop]
    sums = _Sums(_DIGITS + (shape.stored_doubles > _MOST_SHORT_DOUBLES), len(band), size)
    blocks = state.keep("places of amplitudes", [*_blocks(state, chosen | shape.imaginary_mask)])
    panels = iter([(block, part) for block in blocks for part in _panels(block)])
    checksums = [0] * state.team.size

    def work(_: object, thread: int) -> None:
        for block, part in panels:
            checksums[thread] += _add_panel(state, block, part, chosen, band, query, sums)
            state.note_file_progress()

    widest = max((len(block.patterns) for block in blocks), default=1)
    state.team.run(work, threads=_ALL_PANEL_DOUBLES // (_FEWEST_RESTS * widest))
    own = (sum(checksums) - int(state.work.checksum[0])) % (1 << 64)
    if state.mesh.all_reduce(np.array([own], np.uint64).view(np.int64))[0]:
        raise CorruptionError("the state is damaged: a copy of it changed while it was used")
    sums.carry()
    add_everywhere(state, sums.words)
    return sums.rounded() if state.mesh.rank == 0 else np.zeros((0, size))


class _Sums:
    """A matrix of exact sums, in a word for each level of digits. Any thread may add to it."""

    def __init__(self, levels: int, rows: int, columns: int) -> None:
        self.words = np.zeros((levels, rows, columns), np.int64)
        self._added, self._additions = np.zeros(levels, np.int64), 0
        self._turn = threading.Lock()

    def add(self, rows: Ints, columns: Ints, words: Ints) -> None:
        places, added = (rows[:, None] * self.words.shape[2] + columns).ravel(), words.sum((1, 2))
        with self._turn:
            for own, more in zip(self.words, words, strict=True):
                own.reshape(-1)[places] += more.ravel()
            self._added += added
            self._additions += 1
            if self._additions == _ADDITIONS_PER_CARRY:
                self.carry()

    def carry(self) -> None:
        """Check the words, and leave one digit in each but the first."""
        if (self.words.sum((1, 2)) != self._added).any():
            raise CorruptionError("a sum is damaged in memory")
        self._normalise()
        self._added, self._additions = self.words.sum((1, 2)), 0

    def rounded(self) -> Floats:
        self._normalise()
        found = np.zeros(self.words.shape[1:])
        for word in self.words[::-1]:
            found = found / (1 << _DIGIT_BITS) + word
        return found / (1 << 2 * _FIRST_BITS)

    def _normalise(self) -> None:
        for level in range(len(self.words) - 1, 0, -1):
            self.words[level - 1] += self.words[level] >> _DIGIT_BITS
            self.words[level] &= (1 << _DIGIT_BITS) - 1


def _blocks(state: LocalState, chosen: int) -> Iterator[_Grouped]:
    """Join the parts of the rank's grids that have the same rests."""
    alike = defaultdict[tuple[bytes, bytes], list[tuple[_Side, _Side]]](list)
    for _, grid in state.ownership.grids_of(state.mesh.rank, state.layout):
        starts, rows, columns = grid.relabelled(state.layout)
        across = [*_sides(columns, np.arange(len(columns)), chosen)]
        for down in _sides(rows, starts, chosen):
            for side in across:
                alike[down.rests.tobytes(), side.rests.tobytes()].append((down, side))
    for parts in alike.values():
        patterns, places, firsts = [], [], np.zeros((2, 1), np.int64)
        for down, side in parts:
            patterns.append((down.patterns[:, None] | side.patterns).ravel())
            counts = len(down.patterns), len(side.patterns)
            places.append(firsts + np.indices(counts).reshape(2, -1))
            firsts = firsts + np.array(counts)[:, None]
        order = np.argsort(every := np.concatenate(patterns))
        of_rows, of_columns = (np.hstack([part[k].offsets for part in parts]) for k in (0, 1))
        in_rows, in_columns = np.hstack(places)[:, order]
        rests = parts[0][0].rests, parts[0][1].rests
        yield _Grouped(rests, (of_rows, of_columns), (in_rows, in_columns), every[order])


def _sides(indices: Ints, offsets: Ints, chosen: int) -> Iterator[_Side]:
    """Split rows or columns into tables. Rests with the same least pattern share all of them."""
    order = np.lexsort((indices & chosen, indices & ~chosen))
    indices, offsets = indices[order], offsets[order]
    _, firsts, counts = np.unique(indices & ~chosen, return_index=True, return_counts=True)
    least = indices[firsts] & chosen
    for pattern, first in zip(*np.unique(least, return_index=True), strict=True):
        table = firsts[least == pattern, None] + np.arange(counts[first])
        yield _Side(indices[table[:, 0]] & ~chosen, indices[table[0]] & chosen, offsets[table])


def _panels(block: _Grouped) -> Iterator[tuple[slice, slice]]:
    """Cut a block's pairs of rests into rectangles."""
    rests = min(max(_PANEL_DOUBLES // len(block.patterns), _FEWEST_RESTS), _MOST_RESTS)
    height, width = map(len, block.rests)
    across = min(width, rests)
    for top in range(0, height, down := rests // across):
        for left in range(0, width, across):
            yield slice(top, top + down), slice(left, left + across)


def _add_panel(
    state: LocalState,
    block: _Grouped,
    part: tuple[slice, slice],
    chosen: int,
    band: range,
    query: Reduced,
    sums: _Sums,
) -> int:
    """Add a panel's products, and return the checksum of the amplitudes that went into them."""
    rows, columns = (block.offsets[k][part[k]][:, block.places[k]] for k in (0, 1))
    values = state.work.psi[(rows[:, None] + columns).reshape(-1, len(block.patterns))]
    digits = _digits(values)
    if query.is_fermionic:  # The chosen modes move to the front, past the other electrons.
        rests = (block.rests[0][part[0], None] | block.rests[1][part[1]]).reshape(-1, 1)
        passed = np.zeros_like(block.patterns)
        for mode in units(chosen):
            passed ^= np.where(block.patterns & mode, mode - 1, 0)
        digits *= 1.0 - 2.0 * (np.bitwise_count(rests & passed) & 1)
    left = right = digits
    if not state.program.plan.shape.real:
        real, imaginary = np.split(digits, 2, axis=2)
        left = np.concatenate([real + imaginary, imaginary - real], axis=1)
        right = np.concatenate([real, imaginary], axis=1)
    numbers = extract_bits(block.patterns[: right.shape[2]], members_of(chosen))
    first, stop = numbers.searchsorted([band.start, band.stop]).tolist()
    for top in range(first, stop, height := _TILE_ENTRIES // len(numbers)):
        own = slice(top, min(top + height, stop))
        words = [
            sum(
                left[k, :, own].T @ right[level - k]
                for k in range(_DIGITS)
                if 0 <= level - k < _DIGITS
            )
            for level in range(len(sums.words))
        ]
        sums.add(numbers[own] - band.start, numbers, np.array(words).astype(np.int64))
    return int(checksum_of(values.ravel()))


def _digits(values: Floats) -> Floats:
    found, rest = np.empty((_DIGITS, *values.shape)), values * (1 << _FIRST_BITS)
    for digit in found:
        np.rint(rest, out=digit)
        rest -= digit
        rest *= 1 << _DIGIT_BITS
    return found
