"""How much memory a placed plan needs. docs/reference/performance.md has the measurements."""

from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import accumulate, pairwise
from math import comb
from typing import NamedTuple

from qshard import codec
from qshard.arithmetic.plan import Plan
from qshard.model.relaxation import OrbitalPairs, Relaxation
from qshard.placement.passes.row import PassSetting
from qshard.placement.passes.table import row_of
from qshard.placement.placement import place_whole
from qshard.state.layout import Pass
from qshard.state.ownership import Ownership

MIB = 1 << 20
MACHINE_BYTES = 320 * MIB
"""The agent, the interpreter, the kernels and the tables, which a machine's ranks share."""
_RANK_BYTES = 48 * MIB
"""Exchange buffers, and the pages of the interpreter that a forked rank makes its own."""
_THREAD_BYTES = 10 * MIB
"""Its scratch memory, unless a sector's blocks need more."""
_SMALLEST_RANK_BYTES = 12 * MIB
_PEER_BYTES, _PEERS_IN_SMALLEST, _MOST_COUNTED_PEERS = 128 << 10, 8, 64
"""A small rank needs more for its links if it has many."""
_STRING_BYTES = 320
"""Of shared tables, for each string of a sector's sides. It counts if one side has nearly all."""
_DENSITY_BYTES = 480
"""For each element of a two-particle matrix: three pairs of spins, and copies of their sums."""
_REFILL_BYTES, _LEAVING_BYTES = 560, 800
"""Likewise, with half storage: a rank's own tables of H, and its Pauli terms for the variance."""
_EVEN_REFILL_BYTES = 320
"""Likewise, with even storage: the turned integrals, a fit, and the tables of its weights."""
_FACTOR_BYTES = 64
"""For each double of a product's factors: itself, tables, sums, and copies of those on the wire."""
_MACHINE_COPIES, _RANK_COPIES = 8, 3
"""Of a large request, on its way through the agent and the job server, and into a rank."""
_HUGE_PAGE_BYTES = 2 * MIB
_USUAL_PLAN_BYTES, _BYTES_PER_PLAN_BYTE = 2 * MIB, 20
"""`MACHINE_BYTES` covers a plan up to that size."""


class Reserve(NamedTuple):
    """Enough for a machine, however many of the ranks it gets, and whichever."""

    rank_bytes: int
    machine_bytes: int


class Memory:
    """The bytes that the ranks of a plan need, with so many threads each."""

    def __init__(self, plan: Plan, ownership: Ownership, threads: int) -> None:
        scratch = max(threads * _THREAD_BYTES, scratch_bytes(plan, ownership, threads))
        held = 8 * sum(row_of(own).held_doubles(own, at) for own, at in _passes(plan, ownership, 1))
        densities, turned = _density_bytes(plan), _turned_bytes(plan) + _factor_bytes(plan)
        peers = max(0, min(ownership.ranks, _MOST_COUNTED_PEERS) - _PEERS_IN_SMALLEST)
        least = _SMALLEST_RANK_BYTES + _PEER_BYTES * peers
        self.bytes_a_double = 8 * plan.vectors
        """What a rank needs for each further double of its share."""
        self.by_rank = [
            vectors + max(usual, least + panels + turned) + densities + held
            for rank, panels in enumerate(_sector_scratch_bytes(plan, ownership, threads))
            for vectors in [plan.vectors * _in_huge_pages(8 * ownership.doubles_of(rank))]
            # A tile's scratch is touched only as far as the vectors fill it.
            for usual in [min(_RANK_BYTES + scratch, least + 2 * threads * vectors)]
        ]
        """Each one's own."""
        self._shared_bytes = MACHINE_BYTES + _string_bytes(ownership) + _plan_bytes(plan)
        if plan.relaxation:
            self._add_relaxation(plan.relaxation)
        if plan.whole:
            whole = Memory(plan.whole, place_whole(plan.whole, ownership).ownership, threads)
            self.by_rank = list(map(max, self.by_rank, whole.by_rank))

    def _add_relaxation(self, space: Relaxation) -> None:
        """Every rank is sent the stored integrals, and rank 0 transforms them."""
        size, stored = len(space.irreps), 8 * OrbitalPairs(space.irreps).integral_count
        together = max(Counter(space.irreps[: space.occupied]).values())
        self._shared_bytes += _MACHINE_COPIES * stored
        self.by_rank = [own + _RANK_COPIES * stored for own in self.by_rank]
        self.by_rank[0] += 4 * stored + 8 * size**2 * (10 * space.occupied**2 + together * size)

    def fullest_machine(self, together: int) -> int:
        """Count the fullest machine's bytes, if ranks fill them in order, so many `together`."""
        firsts = range(0, len(self.by_rank), together)
        own = max(sum(self.by_rank[first : first + together]) for first in firsts)
        return self._shared_bytes + own

    def by_machine(self, counts: Iterable[int]) -> list[int]:
        """Add up each machine's bytes, if the ranks fill the machines in order, so many on each."""
        bounds = pairwise(accumulate(counts, initial=0))
        return [self._shared_bytes + sum(self.by_rank[first:end]) for first, end in bounds]

    def reserve(self, together: int) -> Reserve:
        """What a few ranks need beyond the others is reserved once a machine, not for each rank."""
        largest = sorted(self.by_rank, reverse=True)[: max(2, together)]
        return Reserve(largest[-1], self._shared_bytes + sum(largest) - len(largest) * largest[-1])


def scratch_bytes(plan: Plan, ownership: Ownership, threads: int) -> int:
    """Find the scratch memory of the pass that needs most.

    All sweeps of a rank share that memory.
    """
    passes = _passes(plan, ownership, threads)
    return 8 * max((row_of(each).scratch_doubles(each, at) for each, at in passes), default=0)


def _passes(plan: Plan, ownership: Ownership, threads: int) -> Iterator[tuple[Pass, PassSetting]]:
    for phase in plan.phases.values():
        setting = PassSetting(plan.shape, phase, ownership, threads)
        yield from ((each, setting) for each in phase.passes)


def _sector_scratch_bytes(plan: Plan, ownership: Ownership, threads: int) -> list[int]:
    """A panel has all its lanes for every string of a side, however few amplitudes fill them."""
    everywhere, doubles = 0, [0] * ownership.ranks
    for each, setting in _passes(plan, ownership, threads) if ownership.sector else ():
        if by_rank := row_of(each).scratch_by_rank:
            doubles = list(map(max, doubles, by_rank(each, setting)))
        else:
            everywhere = max(everywhere, row_of(each).scratch_doubles(each, setting))
    return [8 * max(everywhere, each) for each in doubles]


def _in_huge_pages(vector_bytes: int) -> int:
    """Round a vector's size up to whole huge pages, unless it is too small to get any."""
    has_huge_pages = vector_bytes >= _HUGE_PAGE_BYTES // 2
    return vector_bytes + has_huge_pages * (-vector_bytes % _HUGE_PAGE_BYTES)


def _plan_bytes(plan: Plan) -> int:
    """Count what a large plan takes of a machine, in its copies and the tables made from it."""
    return _BYTES_PER_PLAN_BYTE * max(0, len(codec.encode(plan)) - _USUAL_PLAN_BYTES)


def _string_bytes(ownership: Ownership) -> int:
    if not (stored := ownership.sector):
        return 0
    bits = stored.row_bits + stored.global_row_bits, stored.column_bits + stored.global_column_bits
    return _STRING_BYTES * sum(
        comb(bits[side], ones) for side in (0, 1) for ones in {each[side] for each in stored.counts}
    )


def _density_bytes(plan: Plan) -> int:
    """Every rank sums all the elements."""
    vectors = (phase.vectors for phase in plan.phases.values() if phase.kind == "density")
    planes = 1 if plan.shape.real else 2
    return _DENSITY_BYTES * (plan.qubits // 2) ** 4 * planes * max(vectors, default=0)


def _factor_bytes(plan: Plan) -> int:
    """Count what each rank holds while it writes a product, or contracts lam with it."""
    factors = (factor for product in plan.products.values() for factor in product.factors)
    return _FACTOR_BYTES * sum(factor.shape.stored_doubles for factor in factors)


def _turned_bytes(plan: Plan) -> int:
    """Count what each rank makes of a step's turned integrals. An analysis makes more."""
    if plan.shape.is_even:
        return _EVEN_REFILL_BYTES * (plan.qubits // 2) ** 4
    if not plan.whole:
        return _REFILL_BYTES * bool(plan.relaxation) * (plan.qubits // 2) ** 4
    return (_REFILL_BYTES + _LEAVING_BYTES * bool(plan.whole.analysis)) * (plan.qubits // 2) ** 4
