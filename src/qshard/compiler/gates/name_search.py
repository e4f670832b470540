"""Finds commuting Pauli strings, the *names* of a shard, that commute with many gates to run next.

A beam search admits one gate's string at a time, and changes the Clifford frame so that each axis
is of one of three kinds. Any letter of an *open* axis could still be a name. Of a *fixed* axis only
Z could, and of a *taken* axis none. The letters that no name can have are dropped from all strings,
so a gate whose string vanishes runs for free. Y0 fixes one axis, and Z0 then takes it.
If all axes start fixed, the names are parities.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from qshard.arrays import Ints
from qshard.compiler.gates.subspace_search import FIRST_STRING, FLIPS, commute
from qshard.kernels.bits import bit_count, parity, trailing_zeros
from qshard.numerics.gf2 import restrict, units
from qshard.numerics.jit import compiled, inlined, kernel

_GATE = 1 << 16
"""The score of running a gate. One that would be free, but has to wait, is worth up to half."""
_TAKEN_AXIS = 3 * _GATE // 2
_BUCKET_BITS = 12

# Columns of a search state. The done rows follow as a bit set, then all rows' x, then their z.
_SCORE, _SIGNATURE, _FIXED, _TAKEN, _DONE = range(5)
# Columns of a candidate for the next beam, after the two that it shares with a state.
_PARENT, _ROW = 2, 3
# Columns of a row: one flip of a gate. The rows that it must follow come last, as a bit set.
_ALLOWED, _NEXT_ALIKE, _BEFORE = range(3)


class Freedom(NamedTuple):
    """The names that a stage can still have."""

    fixed: int
    taken: int
    letters: Ints
    """What is left of X on each axis, and then of Z. The first row has the x, the second the z."""

    @classmethod
    def of(cls, axes: int, only_parities: bool) -> "Freedom":
        letters = np.zeros((2, 2, axes), np.int64)
        letters[0, 0] = 1 << np.arange(axes)
        letters[1, 1] = 0 if only_parities else letters[0, 0]
        return cls((1 << axes) - 1 if only_parities else 0, 0, letters.reshape(2, -1))

    def names(self) -> list[tuple[int, int]]:
        """Return as many independent names as there are, each as (x, z)."""
        of_x, of_z = self.letters[0].reshape(2, -1).tolist()
        untaken = units((1 << len(of_x)) - 1 & ~self.taken)
        return [(restrict(axis, of_z), restrict(axis, of_x)) for axis in untaken]


class NameLimits(NamedTuple):
    """What a search may choose: names within `freedom` that commute with all `strings`."""

    freedom: Freedom
    most_taken: int
    allowed: Ints
    """For each gate, whether it may run."""
    strings: Sequence[tuple[int, int]] = ()


def best_choices(
    table: Ints, pending: Ints, limits: NameLimits, width: int, count: int
) -> list[tuple[Ints, Freedom]]:
    """Return up to `count` choices, the best first: the `pending` rows that run, and what is left.

    The rows are those of a `string_table`. They keep their order unless they commute.
    """
    flips = table[pending, FLIPS]
    gates, ends = np.repeat(pending, flips), np.cumsum(flips) - 1
    columns = FIRST_STRING + 2 * (np.arange(len(gates)) - np.repeat(ends + 1 - flips, flips))
    own = np.stack([table[gates, columns], table[gates, columns + 1]], axis=1)
    strings = np.concatenate([own, np.array(limits.strings, np.int64).reshape(-1, 2)])
    rows = np.zeros((len(gates), _BEFORE + (len(gates) + 63) // 64), np.int64)
    rows[:, _ALLOWED] = limits.allowed[gates]
    first, letters = _DONE + rows.shape[1] - _BEFORE, limits.freedom.letters
    state = np.zeros(first + 2 * len(gates) + letters.size, np.int64)
    state[_FIXED], state[_TAKEN], state[first:].reshape(2, -1)[:, len(gates) :] = limits.freedom
    choices = []
    for found in _search(table, gates, rows, strings, state, limits.most_taken, width, count):
        done = (found[_DONE + (ends >> 6)] >> (ends & 63)) & 1
        letters = found[first:].reshape(2, -1)[:, len(gates) :].copy()
        choices.append(
            (pending[done != 0], Freedom(int(found[_FIXED]), int(found[_TAKEN]), letters))
        )
    return choices


@inlined
def _strings(state: Ints, rows: Ints) -> tuple[Ints, Ints]:
    first = _DONE + rows.shape[1] - _BEFORE
    middle = (first + len(state)) // 2
    return state[first:middle], state[middle:]


@kernel
def _admit(state: Ints, rows: Ints, x: int, z: int) -> None:
    """Take a fixed axis that the string flips, or else fix an open one, so that it vanishes."""
    xs, zs = _strings(state, rows)
    flipped = x & state[_FIXED]
    if flipped:
        axis = flipped & -flipped
        for row in range(len(xs)):
            chosen = -int(xs[row] & axis != 0)
            xs[row], zs[row] = xs[row] ^ (x & chosen), zs[row] ^ (z & chosen)
        state[_FIXED] ^= axis
        state[_TAKEN] |= axis
    elif x | z:
        letters, own = (zs, z) if z else (xs, x)
        axis = own & -own
        for row in range(len(xs)):
            flip = axis * parity((xs[row] & z) ^ (zs[row] & x))
            chosen = -int(letters[row] & axis != 0)
            xs[row] = (xs[row] ^ (x & chosen)) & ~axis | flip
            zs[row] = (zs[row] ^ (z & chosen)) & ~axis
        state[_FIXED] |= axis


@inlined
def _is_ready(state: Ints, rows: Ints, row: int) -> bool:
    for word in range(row >> 6, -1, -1):
        if rows[row, _BEFORE + word] & ~state[_DONE + word]:
            return False
    return bool(rows[row, _ALLOWED])


@inlined
def _run(state: Ints, rows: Ints, row: int) -> None:
    state[_DONE + (row >> 6)] |= 1 << (row & 63)
    state[_SCORE] += _GATE - row
    mixed = (row + 1) * 0x1E3779B97F4A7C15
    state[_SIGNATURE] += (mixed ^ (mixed >> 29)) * 0x3F58476D1CE4E5B9


@inlined
def _is_done(state: Ints, row: int) -> bool:
    return bool((state[_DONE + (row >> 6)] >> (row & 63)) & 1)


@kernel
def _run_free_rows(state: Ints, rows: Ints) -> None:
    xs, zs = _strings(state, rows)
    for row in range(len(rows)):
        if not (xs[row] | zs[row] or _is_done(state, row)) and _is_ready(state, rows, row):
            _run(state, rows, row)


@inlined
def _bucket(x: int, z: int) -> int:
    mixed = x * 0x1E3779B97F4A7C15 + z * 0x3F58476D1CE4E5B9
    return (mixed >> (64 - _BUCKET_BITS)) & ((1 << _BUCKET_BITS) - 1)


@kernel
def _link_alike(state: Ints, rows: Ints, buckets: Ints) -> int:
    """Link each waiting row to the next one in its bucket. Return the first that has vanished."""
    xs, zs = _strings(state, rows)
    vanished = len(rows)
    for row in range(len(rows)):
        buckets[_bucket(xs[row], zs[row])] = len(rows)
    for row in range(len(rows) - 1, -1, -1):
        if xs[row] | zs[row]:
            bucket = _bucket(xs[row], zs[row])
            rows[row, _NEXT_ALIKE], buckets[bucket] = buckets[bucket], row
        elif not _is_done(state, row):
            rows[row, _NEXT_ALIKE], vanished = vanished, row
    return vanished


@kernel
def _try_row(state: Ints, rows: Ints, first: int, vanished: int, child: Ints) -> int:
    """Run in the head of a `child` what admitting a row would. Return what else it would free."""
    xs, zs = _strings(state, rows)
    for column in range(len(child)):
        child[column] = state[column]
    alike, waiting = first, 0
    while min(alike, vanished) < len(rows):
        row = min(alike, vanished)
        if row == vanished:
            vanished = rows[row, _NEXT_ALIKE]
        else:
            alike = rows[row, _NEXT_ALIKE]
            if xs[row] != xs[first] or zs[row] != zs[first]:
                continue
        if _is_ready(child, rows, row):
            _run(child, rows, row)
        else:
            waiting += len(rows) - row
    return _GATE * waiting // len(rows)


@kernel
def _offer(kept: Ints, offered: Ints) -> None:
    """Put it in its place among those kept, which fall in score, unless it has the same rows."""
    if offered[_SCORE] <= kept[-1, _SCORE]:
        return
    place = 0
    while place < len(kept) - 1 and kept[place, _SIGNATURE] != offered[_SIGNATURE]:
        place += 1
    if offered[_SCORE] <= kept[place, _SCORE]:
        return
    while place and kept[place - 1, _SCORE] < offered[_SCORE]:
        for column in range(len(offered)):
            kept[place, column] = kept[place - 1, column]
        place -= 1
    for column in range(len(offered)):
        kept[place, column] = offered[column]


@kernel
def _order_rows(table: Ints, gates: Ints, rows: Ints) -> None:
    for row in range(len(rows)):
        for earlier in range(row):
            if gates[earlier] == gates[row] or not commute(table, gates[earlier], gates[row]):
                rows[row, _BEFORE + (earlier >> 6)] |= 1 << (earlier & 63)


@kernel
def _begin(state: Ints, rows: Ints, strings: Ints) -> None:
    """Write the rows' strings in the state's frame, and admit the strings that follow them."""
    xs, zs = _strings(state, rows)
    axes = (len(xs) - len(rows)) // 2
    state[_SCORE] = state[_SIGNATURE] = (axes + 1) * _TAKEN_AXIS
    for row in range(len(strings)):
        x = z = 0
        for side in range(2):
            letters = strings[row, side]
            while letters:
                letter = len(rows) + side * axes + trailing_zeros(letters)
                x, z, letters = x ^ xs[letter], z ^ zs[letter], letters & (letters - 1)
        if row < len(rows):
            xs[row], zs[row] = x, z
        else:
            _admit(state, rows, x, z)
    _run_free_rows(state, rows)


@kernel
def _offer_children(
    beam: Ints, place: int, rows: Ints, most_taken: int, scratch: Ints, candidates: Ints
) -> None:
    state, child = beam[place], scratch[: _DONE + rows.shape[1] - _BEFORE]
    xs, zs = _strings(state, rows)
    vanished = _link_alike(state, rows, scratch)
    for row in range(len(rows)):
        taken = bit_count(state[_TAKEN]) + (xs[row] & state[_FIXED] != 0)
        if xs[row] | zs[row] and taken <= most_taken and _is_ready(state, rows, row):
            waiting = _try_row(state, rows, row, vanished, child)
            child[_SCORE] += waiting // 2 - taken * _TAKEN_AXIS
            child[_PARENT], child[_ROW] = place, row
            _offer(candidates, child[: _ROW + 1])


@kernel
def _grow(parent: Ints, rows: Ints, row: int, state: Ints) -> None:
    for column in range(len(state)):
        state[column] = parent[column]
    xs, zs = _strings(state, rows)
    _admit(state, rows, xs[row], zs[row])
    _run_free_rows(state, rows)


@compiled
def _search(
    table: Ints,
    gates: Ints,
    rows: Ints,
    strings: Ints,
    state: Ints,
    most_taken: int,
    width: int,
    count: int,
) -> Ints:
    _order_rows(table, gates, rows)
    _begin(state, rows, strings)
    beam, grown = np.zeros((width, len(state)), np.int64), np.zeros((width, len(state)), np.int64)
    best, scratch = np.zeros((count, len(state)), np.int64), np.zeros(1 << _BUCKET_BITS, np.int64)
    _offer(beam, state)
    size = 1
    while size:
        candidates = np.zeros((width, _ROW + 1), np.int64)
        for place in range(size):
            _offer(best, beam[place])
            _offer_children(beam, place, rows, most_taken, scratch, candidates)
        size = 0
        while size < width and candidates[size, _SCORE]:
            _grow(beam[candidates[size, _PARENT]], rows, candidates[size, _ROW], grown[size])
            size += 1
        beam, grown = grown, beam
    while not best[count - 1, _SCORE]:
        count -= 1
    return best[:count]
