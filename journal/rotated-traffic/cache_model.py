"""Counts how often a hop of 9 electrons in 19 orbitals fetches a string, for orders of its cores.

    python journal/rotated-traffic/cache_model.py

A tile of cores uses the block of strings with its own upper orbitals, and every block with one more
electron there. The cache drops the block that was used least recently.
"""

from collections import OrderedDict
from math import comb

import numpy as np

ORBITALS, ELECTRONS, STRING_BYTES = 19, 9, 128
CACHE_KIB = 256, 512, 1024, 2048, 4096


def fetches_of_a_string(order, sizes, capacity):
    cache, held, missed = OrderedDict(), 0, 0
    upper = [1 << bit for bit in reversed(range(len(sizes).bit_length() - 1))]
    for tile in order.tolist():
        for block in *(tile | added for added in upper if not tile & added), tile:
            if cache.pop(block, None) is None:
                held, missed = held + sizes[block], missed + sizes[block]
            cache[block] = sizes[block]
            while held > capacity:
                held -= cache.popitem(last=False)[1]
    return missed / sum(sizes)


def orders(upper_orbitals):
    tiles = np.arange(1 << upper_orbitals)
    gray = tiles ^ tiles >> 1
    yield "ascending", tiles
    yield "Gray code", gray
    for middle_orbitals in range(4, upper_orbitals + 1):
        highest, middle = np.divmod(tiles, 1 << middle_orbitals)
        lap = np.argsort(gray)[highest]
        direction = 1 - 2 * (lap & 1)
        keys = -direction * middle, direction * np.bitwise_count(middle), lap
        yield f"by the count of {middle_orbitals}", np.lexsort(keys)


def main():
    for tile_orbitals in 8, 10, 11:
        upper_orbitals = ORBITALS - tile_orbitals
        left = [ELECTRONS - block.bit_count() for block in range(1 << upper_orbitals)]
        sizes = [comb(tile_orbitals, count) if count >= 0 else 0 for count in left]
        for name, order in orders(upper_orbitals):
            capacities = (1024 * kib // STRING_BYTES for kib in CACHE_KIB)
            counts = (fetches_of_a_string(order, sizes, capacity) for capacity in capacities)
            print(f"tiles of {tile_orbitals}, {name}:", *(f"{count:.2f}" for count in counts))


if __name__ == "__main__":
    main()
