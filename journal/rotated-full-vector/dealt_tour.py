"""The tour that lost: deal the full vector out by electron counts, and use a sector's passes.

    PYTHONPATH=. python journal/rotated-full-vector/dealt_tour.py count
    PYTHONPATH=. python journal/rotated-full-vector/dealt_tour.py time FCIDUMP THREADS

`count` deals 38 qubits out to 512 ranks, and counts the bytes. `time` runs one rank's arithmetic
on a real shard: the sorting of its home shard into blocks and back, and its sector's passes.
"""

import heapq
import sys
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from math import comb
from time import perf_counter

import numpy as np

from benchmarks.shard_time import LoneRank
from qshard.compiler.operators.tours import vectors_sent
from qshard.compiler.planner import make_plan
from qshard.formats import read_hamiltonian
from qshard.model.builder import CircuitBuilder
from qshard.model.problem import Problem
from qshard.state.layout import mask_of

ORBITALS, RANKS, SHARD = 19, 512, 1 << 29
HOME_ROWS, HOME_COLUMNS = 14, 15


def pieces_of(up, down):
    """Cut a sector by the fewest row orbitals for which every piece fits a rank."""
    for cut in range(ORBITALS):
        left = [up - prefix.bit_count() for prefix in range(1 << cut)]
        sizes = [comb(ORBITALS - cut, own) * comb(ORBITALS, down) for own in left if own >= 0]
        if max(sizes) <= SHARD:
            break
    return [size for size in sizes if size]


def count():
    sectors = [pieces_of(*counts) for counts in product(range(ORBITALS + 1), repeat=2)]
    loads = [0] * RANKS
    for size in sorted((size for pieces in sectors for size in pieces), reverse=True):
        heapq.heapreplace(loads, loads[0] + size)
    # An amplitude stays on its rank if its piece is the same at the next stop.
    leaving = sum(sum(own) - sum(size * size for size in own) / sum(own) for own in sectors)
    share = leaving / (RANKS * SHARD)
    print(f"dealt: 1 out, {4 * share:.2f} between stops, {2 * share:.2f} borrowed, 2 back", end="")
    print(f" = {3 + 6 * share:.2f} vectors; the fullest rank holds {max(loads) / SHARD:.3f} shards")
    rows = [range(12, 19), range(4, 11), [*range(4), *range(8, 11)], range(7)]
    stops = [mask_of(2 * orbital for orbital in own) for own in reversed(rows)]
    stops.append(mask_of(range(1, 14, 2)))
    parities, home = 3 << 60, (1 << 9) - 1
    sent = vectors_sent([*(stop | parities for stop in stops), home], home, 2)
    print(f"four stops of rows and one of columns: {sent:.2f} vectors")


def sort_into_blocks(source, target, threads):
    """Order a home shard's rows and columns by count, so that each peer's part is one block."""
    rows, columns = (
        np.argsort(np.bitwise_count(np.arange(1 << bits)), kind="stable")
        for bits in (HOME_ROWS, HOME_COLUMNS)
    )
    source, target = (vector[:SHARD].reshape(len(rows), -1) for vector in (source, target))

    def sort_rows(first):
        for row in range(first, first + 64):
            source[rows[row]].take(columns, out=target[row], mode="clip")

    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(sort_rows, range(0, len(rows), 64)))


def time_one_rank(path, threads):
    builder = CircuitBuilder(2 * ORBITALS)
    for qubit in range(ORBITALS):
        builder.x(qubit)
    for qubit in [*range(ORBITALS - 2, 2 * ORBITALS - 2), *reversed(range(ORBITALS - 2))]:
        builder.givens(builder.parameter(), qubit, qubit + 2)
    plan = make_plan(Problem(builder.build(), read_hamiltonian(path)), 16, storage="sector")
    assert plan.phases["hamiltonian"].turns_psi
    rank = LoneRank(plan, 16, threads)
    psi, lam = rank._state.work.psi, rank._state.work.lam
    began = perf_counter()
    for source, target in (psi, lam), (lam, psi), (psi, lam):
        sort_into_blocks(source, target, threads)
    sorted_at = perf_counter()
    rank._state.execute(rank._one_by_one("hamiltonian"), "hamiltonian")
    passes = (perf_counter() - sorted_at) * threads / len(psi)
    sorting = (sorted_at - began) * threads / SHARD
    print(
        f"ns for a double: {1e9 * sorting:.0f} to sort, {1e9 * passes:.0f} in the sector's passes"
    )


if __name__ == "__main__":
    count() if sys.argv[1] == "count" else time_one_rank(sys.argv[2], int(sys.argv[3]))
