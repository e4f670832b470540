"""Bringing an answer to rank 0 along a binary tree, so that no other rank holds all of it."""

from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.rank.state import LocalState

_WORDS_AT_ONCE = 1 << 17


def add_to_first_rank(state: LocalState, parts: Floats) -> None:
    """One rank holds each value and the others add zero, which is exact. Theirs stay unchanged."""
    for piece in _pieces(parts) if state.mesh.ranks > 1 else ():
        total, others = piece.copy(), np.empty_like(piece)
        for parent, child in _tree(state):
            state.work.exchange_buffers(dict.fromkeys(parent, total), dict.fromkeys(child, others))
            if child:
                total += others
        if state.mesh.rank == 0:
            piece[:] = total


def add_everywhere(state: LocalState, totals: Ints) -> None:
    """`all_reduce` in place, which copies only a piece at a time."""
    for piece in _pieces(totals):
        piece[:] = state.mesh.all_reduce(piece)


def joined_on_first_rank(
    state: LocalState, rows: Ints, shorten: Callable[[Ints], Ints] = lambda rows: rows
) -> Ints:
    """Join all ranks' rows on rank 0, and `shorten` them after each join. Others get none."""
    for parent, child in _tree(state):
        count, exchange = np.array([float(len(rows))]), state.work.exchange_buffers
        exchange(dict.fromkeys(parent, count), dict.fromkeys(child, theirs := np.zeros(1)))
        own = len(rows)
        if theirs[0]:
            rows = np.concatenate([rows, np.empty((int(theirs[0]), rows.shape[1]), np.int64)])
        exchange(
            dict.fromkeys(parent if own else (), rows.ravel().view(np.float64)),
            dict.fromkeys(child if theirs[0] else (), rows[own:].ravel().view(np.float64)),
        )
        rows = rows[:0].copy() if parent else shorten(rows)
    return rows


def _tree(state: LocalState) -> Iterator[tuple[list[int], list[int]]]:
    """For each level, the rank that this one sends to and the one that it hears, if any."""
    rank, ranks = state.mesh.rank, state.mesh.ranks
    for step in (1 << level for level in range((ranks - 1).bit_length())):
        place = rank % (2 * step)
        yield [rank - step] * (place == step), [rank + step] * (place == 0 and rank + step < ranks)


def _pieces(values: Floats | Ints) -> Iterator[Any]:
    words = values.reshape(-1, copy=False)
    for first in range(0, len(words), _WORDS_AT_ONCE):
        yield words[first : first + _WORDS_AT_ONCE]
