"""Finds a small subspace over GF(2) that holds the flips of many gates which can run next.

A beam search adds one gate's flip at a time, and then runs every gate that the span and the
dependency graph allow. The flips 011, 110 and 101 touch three axes but span two dimensions, so all
three act within sets of four amplitudes. Tiles and register groups are both found this way.
"""

from collections.abc import Sequence
from itertools import chain
from typing import NamedTuple

import numpy as np

from qshard.arithmetic.gate_passes import MergedRotations, RealRotation, TileGate
from qshard.arrays import Ints
from qshard.kernels.bits import bit_count, parity, trailing_zeros
from qshard.kernels.gates.tables import MOST_BLOCK_BITS
from qshard.numerics.gf2 import Basis
from qshard.numerics.jit import compiled, inlined, kernel

WINDOW = 512
"""The most gates that one search looks at, and so the most that a pass holds."""

_WORDS = WINDOW // 64
_MOST_BRANCHES = 40
_UNIT = 1 << 20

# Columns of a gate. Its Pauli strings follow as (x, z), those that flip first.
_STRINGS, FLIPS, FIRST_STRING = range(3)

# Columns of a search state. It keeps its span modulo each of three subspaces.
_SCORE, _SIGNATURE, _SUPPORT, _RANKS = range(4)
_DONE = _RANKS + 3
_ROWS = _DONE + _WORDS


class SubspaceLimits(NamedTuple):
    """The subspaces that a search may choose. They have at most `rank` dimensions."""

    rank: int
    carried: Sequence[int] = ()
    new_rank: int = 64
    """The most dimensions beyond `carried`."""
    seen: Sequence[int] = ()
    seen_support: int = 0
    excess: int = 64
    """Together with `seen`, the span may touch this many more axes than it has dimensions."""
    inside: int = 0
    """Axes that every tile holds anyway. They count towards no limit."""
    rows: int = 0
    most_rows: int = 64
    most_others: int = 64
    """The span may touch so many of the axes in `rows`, and so many others."""


def string_table(gates: Sequence[TileGate]) -> Ints:
    """A row for each gate, with the Pauli strings that decide what it commutes with."""
    rows = []
    for gate in gates:
        if isinstance(gate, RealRotation):
            strings = [(gate.x, gate.z), *((0, mask) for mask, _ in gate.conditions)]
        elif isinstance(gate, MergedRotations):
            strings = [(rotation.x, rotation.z) for rotation in gate.rotations]
        else:
            strings = [(x, z) for _, x, z in gate.strings] + [(0, mask) for mask, _ in gate.zeros]
            if gate.is_complex:
                x, z = strings[len(gate.strings) - 1]
                strings[len(gate.strings) - 1] = x, z ^ strings.pop()[1]
        rows.append([len(strings), len(gate.flips), *chain.from_iterable(strings)])
    width = max(map(len, rows), default=1)
    return np.array([row + [0] * (width - len(row)) for row in rows], np.int64).reshape(-1, width)


def best_batches(
    table: Ints, pending: Ints, allowed: Ints, limits: SubspaceLimits, width: int, count: int = 1
) -> list[Ints]:
    """Up to `count` choices, the best first. Each lists the `pending` rows that run.

    Rows with a zero in `allowed` cannot run. Rows keep their order unless they commute.
    """
    quotients = np.zeros((3, 64), np.int64)
    for row, vectors in (1, limits.carried), (2, limits.seen):
        quotients[row, : len(vectors)] = Basis(vectors).rows
    excess = limits.excess + len(limits.seen)
    sides = limits.inside, limits.rows, limits.most_rows, limits.most_others
    bounds = np.array([limits.rank, limits.new_rank, excess, limits.seen_support, *sides], np.int64)
    window = pending[:WINDOW]
    runs = np.zeros((count, len(window)), np.int64)
    found = _search(table[window], allowed[window], quotients, bounds, width, runs)
    return [window[ran != 0] for ran in runs[:found]]


def spanning_flips(table: Ints, rows: Ints, start: Sequence[int] = ()) -> list[int]:
    """The independent vectors `start`, and then those of the gates' flips that widen the span."""
    vectors = np.zeros(64, np.int64)
    vectors[: len(start)] = start
    found: list[int] = vectors[: _span(table[rows], vectors, len(start))].tolist()
    return found


@inlined
def _reduce(vector: int, rows: Ints, first: int, count: int) -> int:
    for row in range(first, first + count):
        vector = min(vector, vector ^ rows[row])
    return vector


@compiled
def _span(table: Ints, vectors: Ints, count: int) -> int:
    rows = np.zeros_like(vectors)
    for place in range(count):
        rows[place] = _reduce(vectors[place], rows, 0, place)
    for gate in range(len(table)):
        for flip in range(table[gate, FLIPS]):
            vectors[count] = table[gate, FIRST_STRING + 2 * flip]
            rows[count] = _reduce(vectors[count], rows, 0, count)
            count += rows[count] != 0
    return count


@inlined
def commute(table: Ints, one: int, other: int) -> bool:
    for a in range(FIRST_STRING, FIRST_STRING + 2 * table[one, _STRINGS], 2):
        for b in range(FIRST_STRING, FIRST_STRING + 2 * table[other, _STRINGS], 2):
            one_x, one_z = table[one, a], table[one, a + 1]
            if parity((one_x & table[other, b + 1]) ^ (one_z & table[other, b])):
                return False
    return True


@compiled
def depths_behind(table: Ints, counts: Ints) -> Ints:
    """Find for each gate the largest sum of `counts` over a chain of gates that must precede it."""
    depths = np.zeros(len(table), np.int64)
    for gate in range(len(table)):
        for earlier in range(gate - 1, -1, -1):
            depth = depths[earlier] + counts[earlier]
            if depth > depths[gate] and not commute(table, earlier, gate):
                depths[gate] = depth
    return depths


@kernel
def _find_followers(table: Ints, followers: Ints) -> None:
    """The dependency graph's transitive closure: for each gate, a bit set of those after it."""
    for gate in range(len(table) - 1, -1, -1):
        for later in range(gate + 1, len(table)):
            known = (followers[gate, later >> 6] >> (later & 63)) & 1
            if not known and not commute(table, gate, later):
                followers[gate, later >> 6] |= 1 << (later & 63)
                for word in range(_WORDS):
                    followers[gate, word] |= followers[later, word]


@kernel
def _run(table: Ints, allowed: Ints, followers: Ints, state: Ints, work: Ints) -> int:
    """Run all that the span allows, and count the gates that could be next, listed in `work`."""
    branches = 0
    for word in range(_WORDS):
        work[word] = state[_DONE + word]
    for word in range((len(table) + 63) // 64):
        while ~work[word]:
            bit = trailing_zeros(~work[word])
            gate = 64 * word + bit
            if gate >= len(table):
                break
            work[word] |= 1 << bit
            outside = 1 - allowed[gate]
            for flip in range(table[gate, FLIPS]):
                outside |= _reduce(
                    table[gate, FIRST_STRING + 2 * flip], state, _ROWS, state[_RANKS]
                )
            if outside:
                for later in range(_WORDS):
                    work[later] |= followers[gate, later]
                if allowed[gate] and branches < _MOST_BRANCHES:
                    work[_WORDS + branches] = gate
                    branches += 1
            else:
                state[_DONE + word] |= 1 << bit
                state[_SCORE] += _UNIT - gate
                mixed = (gate + 1) * 0x1E3779B97F4A7C15
                state[_SIGNATURE] += (mixed ^ (mixed >> 29)) * 0x3F58476D1CE4E5B9
    return branches


@kernel
def _widen(state: Ints, flips: Ints, bounds: Ints) -> bool:
    """Add flips, each given modulo the three subspaces. False if that breaks a limit."""
    most_rank = bounds[0] + MOST_BLOCK_BITS
    for flip in range(len(flips)):
        state[_SUPPORT] |= flips[flip, 0]
        for quotient in range(3):
            first, rank = _ROWS + quotient * most_rank, state[_RANKS + quotient]
            rest = _reduce(flips[flip, quotient], state, first, rank)
            if rest:
                state[first + rank] = rest
                state[_RANKS + quotient] += 1
    excess = bit_count(state[_SUPPORT]) - state[_RANKS + 2]
    small = state[_RANKS] <= bounds[0] and state[_RANKS + 1] <= bounds[1]
    rows, others = state[_SUPPORT] & bounds[5], state[_SUPPORT] & ~bounds[5]
    narrow = bit_count(rows) <= bounds[6] and bit_count(others) <= bounds[7]
    return bool(small and narrow and excess <= bounds[2])


@inlined
def _copy(source: Ints, target: Ints) -> None:
    for column in range(len(source)):
        target[column] = source[column]


@kernel
def _offer(beam: Ints, state: Ints) -> None:
    """Replace the worst state, if this one is new and better."""
    worst = 0
    for place in range(len(beam)):
        if beam[place, _SIGNATURE] == state[_SIGNATURE] and beam[place, _SCORE] == state[_SCORE]:
            return
        if beam[place, _SCORE] < beam[worst, _SCORE]:
            worst = place
    if state[_SCORE] > beam[worst, _SCORE]:
        _copy(state, beam[worst])


@compiled
def _search(
    table: Ints, allowed: Ints, quotients: Ints, bounds: Ints, width: int, runs: Ints
) -> int:
    followers = np.zeros((len(table), _WORDS), np.int64)
    _find_followers(table, followers)
    flips = np.zeros((len(table), MOST_BLOCK_BITS, 3), np.int64)
    for gate in range(len(table)):
        for flip in range(table[gate, FLIPS]):
            table[gate, FIRST_STRING + 2 * flip] &= ~bounds[4]
            for quotient in range(3):
                vector = table[gate, FIRST_STRING + 2 * flip]
                flips[gate, flip, quotient] = _reduce(vector, quotients[quotient], 0, 64)
    columns = _ROWS + 3 * (bounds[0] + MOST_BLOCK_BITS)
    beams = np.zeros((bounds[0] + 1, width, columns), np.int64)
    best = np.zeros((len(runs), columns), np.int64)
    child = np.zeros(columns, np.int64)
    work = np.zeros((2, _WORDS + _MOST_BRANCHES), np.int64)
    beams[0, 0, _SUPPORT] = bounds[3]
    for rank in range(bounds[0] + 1):
        for place in range(width):
            state = beams[rank, place]
            if not state[_SCORE] and (rank or place):
                continue
            branches = _run(table, allowed, followers, state, work[0])
            _offer(best, state)
            for branch in range(branches if rank < bounds[0] else 0):
                gate = work[0, _WORDS + branch]
                _copy(state, child)
                if _widen(child, flips[gate, : table[gate, FLIPS]], bounds):
                    _run(table, allowed, followers, child, work[1])
                    _offer(beams[child[_RANKS]], child)
    for found in range(len(runs)):
        leader = 0
        for place in range(len(best)):
            if best[place, _SCORE] > best[leader, _SCORE]:
                leader = place
        if not best[leader, _SCORE]:
            return found
        best[leader, _SCORE] = 0
        for gate in range(len(table)):
            runs[found, gate] = (best[leader, _DONE + (gate >> 6)] >> (gate & 63)) & 1
    return len(runs)
