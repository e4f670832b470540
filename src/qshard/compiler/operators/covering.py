"""Covering designs: few blocks of axes, such that each given set lies inside one of them.

For example, {0,1,2,3}, {0,1,4,5} and {2,3,4,5} hold all 15 pairs of six axes. A Metropolis search
with fixed seeds tries a number of blocks, and the number grows until the search succeeds.
The sets are the axes that the terms of a Hamiltonian flip. Each block becomes a tile or a set of
local axes, so fewer blocks mean fewer passes or remaps. Sets and blocks are bit masks.
"""

from functools import lru_cache

import numpy as np

from qshard.arrays import Ints
from qshard.kernels.bits import bit_count, deposit
from qshard.numerics.bit_tables import deposit_bits, extract_bits
from qshard.numerics.jit import inlined, kernel
from qshard.state.layout import members_of

_MOVES = 4000
_SEEDS = 3


def covering_design(sets: Ints, size: int) -> list[int]:
    """Blocks of at most `size` axes that cover `sets`, the one that covers most coming first."""
    members = members_of(int(np.bitwise_or.reduce(sets)))
    blocks = _design(np.unique(extract_bits(sets, members)).tobytes(), len(members), size)
    return [int(block) for block in deposit_bits(np.array(blocks, np.int64), members)]


@lru_cache(256)
def _design(packed: bytes, points: int, size: int) -> tuple[int, ...]:
    sets = np.frombuffer(packed, np.int64).copy()
    if points <= size:
        return ((1 << points) - 1,) if len(sets) else ()
    count = -(-points // size)
    while True:
        for seed in range(1, _SEEDS + 1):
            blocks = np.zeros(count, np.int64)
            if _search(sets, points, size, seed, blocks, np.zeros_like(sets)):
                return _fullest_first(sets, blocks.tolist())
        count += 1 + count // 16


def _fullest_first(sets: Ints, blocks: list[int]) -> tuple[int, ...]:
    """Order the blocks greedily, and shrink each to the sets that it is the first to hold."""
    ordered = []
    while len(sets):
        best = max(blocks, key=lambda block: np.count_nonzero(sets & ~block == 0))
        ordered.append(int(np.bitwise_or.reduce(sets[sets & ~best == 0])))
        sets = sets[sets & ~best != 0]
    return tuple(ordered)


@inlined
def next_random(random: int) -> int:
    return (random * 6364136223846793005 + 1442695040888963407) & ((1 << 63) - 1)


@inlined
def random_member(mask: int, random: int) -> int:
    return deposit(1 << ((random >> 30) % bit_count(mask)), mask)


@kernel
def _search(sets: Ints, points: int, size: int, random: int, blocks: Ints, held: Ints) -> bool:
    """Fill `blocks` so that they cover all sets, or return False. `held` counts each set's blocks.

    A move changes one axis of a block towards a set that none holds. If it uncovers `loss` more
    sets than it covers, it is accepted with probability 8^-loss.
    """
    for number in range(len(blocks)):
        while bit_count(blocks[number]) < size:
            random = next_random(random)
            blocks[number] |= random_member(((1 << points) - 1) & ~blocks[number], random)
        for index in range(len(sets)):
            held[index] += sets[index] & ~blocks[number] == 0
    for _ in range(_MOVES):
        random = next_random(random)
        wanted = (random >> 30) % len(sets)
        for _ in range(len(sets)):
            if held[wanted]:
                wanted = (wanted + 1) % len(sets)
        if held[wanted]:
            return True
        random = next_random(random)
        number = (random >> 30) % len(blocks)
        old = blocks[number]
        random = next_random(random)
        grown = old | random_member(sets[wanted] & ~old, random)
        random = next_random(random)
        new = grown ^ random_member(old & ~sets[wanted], random)
        loss = 0
        for index in range(len(sets)):
            after = held[index] + (sets[index] & ~new == 0) - (sets[index] & ~old == 0)
            loss += (after == 0) - (held[index] == 0)
        random = next_random(random)
        if loss <= 0 or (random >> 20) % (1 << min(3 * loss, 40)) == 0:
            blocks[number] = new
            for index in range(len(sets)):
                held[index] += (sets[index] & ~new == 0) - (sets[index] & ~old == 0)
    return False
