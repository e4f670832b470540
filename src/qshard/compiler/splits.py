"""Which numbers of global bits are worth a whole plan.

Each further bit makes the ranks more even, and makes the gates send more. Planning takes seconds,
so an estimate leaves out most splits. journal/planner-cliffs.md has the figures.
"""

from collections.abc import Callable

from msgspec.structs import replace

from qshard.arithmetic.operations import LoweredCircuit
from qshard.arrays import Ints
from qshard.compiler.operators.electron_tiles import LARGE_SHARD_BITS
from qshard.compiler.sector.gates import sweep_vectors
from qshard.compiler.sector.molecular.rotated import can_rotate
from qshard.compiler.sector.molecular.tour_estimate import operator_vectors
from qshard.placement.costs import PLANNED
from qshard.placement.dealing import busiest_share
from qshard.state.layout import MIN_SHARD_QUBITS, Shape
from qshard.state.ownership import even_global_bits
from qshard.state.sector_format import SectorFormat

_STEP_NANOSECONDS, _ROTATED_STEP_NANOSECONDS = 800, 550
"""The arithmetic for each double of a typical sector, without rotated bases and with them."""
_SEARCHED_SHARE = 0.7
"""About what the whole search for stages leaves of the bytes that its first rounds find."""
_LEAST_GAIN, _CLOSE, _HOPELESS = 1.05, 1.2, 1.25
"""Ratios of estimates: for a finer split to be planned too, for it to displace a coarser one, and
for one that cuts other sides to be dropped."""
_FEWEST_ESTIMATED_STATES = 1 << 16
"""A smaller sector's step is mostly waiting, so its split with the fewest bits is planned too."""
_MOST_COMPARED_BITS = 10
"""With more shards, placing two plans to compare them takes longer than making them."""
_FEW_OVERFLOW_SHARDS = 15 / 16


def full_splits(fewest: Shape, ranks: int) -> list[Shape]:
    """List the split with the fewest global bits, and perhaps one that evens out the ranks.

    The placement can cut the former finer, and only its overflow shards then travel more.
    """
    bits = min(even_global_bits(ranks), fewest.qubits - MIN_SHARD_QUBITS)
    is_near = ranks >= _FEW_OVERFLOW_SHARDS * (1 << fewest.global_bits)
    if bits == fewest.global_bits or (is_near and fewest.shard_bits >= LARGE_SHARD_BITS):
        return [fewest]
    return [fewest, replace(fewest, global_bits=bits)]


def promising_splits(
    shapes: list[Shape], ranks: int, circuit: LoweredCircuit, flips: Ints, vectors: int
) -> list[Shape]:
    """Return a sector's likeliest split, and perhaps one that cuts other sides or is finer.

    `flips` are those of the operators that are measured.
    """
    if len(shapes) == 1 or not shapes[0].sector:
        return shapes
    prices = {shape: _pricing(shape, ranks, flips, vectors) for shape in shapes}
    kinds = [[k for k in shapes if _cuts_columns(k) == cuts] for cuts in (False, True)]
    sweeps: dict[Shape, float] = {}

    def estimate(shape: Shape) -> float:
        """Price a split.

        Before its search, a sweep is taken to send as much as the coarser ones of its kind.
        """
        coarser = (
            each for each in kinds[_cuts_columns(shape)] if each.global_bits < shape.global_bits
        )
        least = max((sweeps.get(each, 0.0) for each in coarser), default=0.0)
        return prices[shape](sweeps.get(shape, least))

    def coarsest_near_best(kind: list[Shape]) -> Shape:
        """Take the coarsest split near the best.

        It sends less, and the placement can still cut it finer.
        """
        limit = _CLOSE * min(map(estimate, kind))
        return next(each for each in kind if estimate(each) <= limit)

    def likeliest() -> list[Shape]:
        first, *others = sorted(map(coarsest_near_best, filter(None, kinds)), key=estimate)
        is_padded = first.group_order > 1 and _cuts_columns(first)
        rivals = [k for k in others if is_padded or estimate(k) <= _HOPELESS * estimate(first)]
        finer = min(kinds[_cuts_columns(first)], key=estimate)
        if rivals or _LEAST_GAIN * estimate(finer) >= estimate(first):
            return [first, *rivals]
        return [first, finer] if first.global_bits <= _MOST_COMPARED_BITS else [finer]

    while unsearched := [each for each in likeliest() if each not in sweeps]:
        sweeps[unsearched[0]] = _SEARCHED_SHARE * sweep_vectors(circuit, unsearched[0])
    fewest = [min(shapes, key=lambda each: each.global_bits)]
    is_small = shapes[0].sector.size < _FEWEST_ESTIMATED_STATES
    return list(dict.fromkeys(fewest * is_small + likeliest()))


def _cuts_columns(shape: Shape) -> bool:
    return shape.global_bits > shape.global_row_bits


def _pricing(shape: Shape, ranks: int, flips: Ints, vectors: int) -> Callable[[float], float]:
    """Return a step's nanoseconds for each amplitude, as a function of what a sweep sends."""
    assert shape.sector
    load, operator = ranks * busiest_share(shape, ranks), operator_vectors(flips, shape, vectors)
    stored = SectorFormat.of(shape)
    padding = sum(map(stored.doubles, stored.prefixes)) / shape.stored_doubles
    arithmetic = _ROTATED_STEP_NANOSECONDS if can_rotate(shape) else _STEP_NANOSECONDS

    def price(sweep: float) -> float:
        sent = (2 * vectors - 1) * sweep + operator
        wire = (1 + load) / 2 * sent * PLANNED.sent_nanoseconds
        return padding * (load * arithmetic + wire)

    return price
