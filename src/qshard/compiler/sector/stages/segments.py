"""Cuts a sector's rotations into runs that share their global axes."""

from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import groupby, pairwise
from typing import NamedTuple

import numpy as np

from qshard.arithmetic.gate_passes import RealRotation
from qshard.arithmetic.reach import fixed_by, reached_by, reached_share, stored_parities
from qshard.arithmetic.sector_gates import as_direct_pass
from qshard.arrays import Floats, Ints
from qshard.compiler.recent import remembered
from qshard.compiler.sector.stages.graph import GateGraph
from qshard.compiler.sector.stages.search import Path, Prices, StageSearch
from qshard.compiler.sector.stages.spin_swaps import (
    can_swap_spins,
    is_transposed,
    last_column_rotation,
    put_off_until_swaps,
)
from qshard.numerics.bit_tables import parities
from qshard.numerics.gf2 import Basis, dot, union, units
from qshard.placement.costs import PLANNED
from qshard.placement.dealing import split
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.state.layout import Parities, Shape, Side

_CHUNK_GATES = 8192
"""So many gates are searched at a time, so that time and memory grow only with their number."""
_MOST_PARITIES = 3
_MOST_CONSTRAINTS = 63
"""The qubits and those parities share the bits of a signed word."""
_GATES_A_PASS = 12
_MOST_EFFORT = 1 << 30


class Segment(NamedTuple):
    """Rotations that flip no global axis, or else ones that each take a direct exchange."""

    global_mask: int
    rotations: Ints
    """Their numbers, in an order in which they may act."""
    is_direct: bool = False
    inner: tuple[int, ...] = ()
    """If the rotations take strip passes, the inner axes of those."""
    parities: Parities = ()
    """The parities by which the strips are sorted."""
    spared: int = 0
    """Axes that are to stay out of all tiles, since the Hamiltonian may want them global."""
    is_sheared: bool = False
    """Whether the rotations take passes of shears."""


class SegmentedSweep(NamedTuple):
    segments: list[Segment]
    """At least one, and the last is not transposed."""
    sent: float
    """About so many vectors."""


def plan_segments(
    rotations: Sequence[RealRotation],
    footprints: Ints,
    shape: Shape,
    initial: int | None,
    start_global_mask: int | None,
    spread: Sequence[int] = (),
    is_trained: bool = True,
    swaps_last: bool = False,
) -> SegmentedSweep:
    """Search for the cheapest stages. The search is short unless the circuit `is_trained`.

    Without an `initial` basis state, the rotations may meet any state. With one, the others of
    the start differ from it by sums of the masks in `spread`.
    """
    if not (shape.global_bits and rotations):
        whole = Segment(start_global_mask or _highest_axes(shape), np.arange(len(rotations)))
        return SegmentedSweep([whole], 0.0)
    qubits = (1 << shape.qubits) - 1
    flips = np.array([*spread, *(each.x & qubits for each in rotations)])
    lasting = [] if initial is None else _lasting_parities(flips, shape)
    breaks = flips.copy()
    for bit, mask in enumerate(lasting, shape.qubits):
        breaks |= parities(flips & mask) << bit
    broken, flips, breaks = breaks[: len(spread)], flips[len(spread) :], breaks[len(spread) :]
    shares = [reached_share(shape, [(each, dot(each, initial or 0))]) for each in units(qubits)]
    shares += [0.5] * len(lasting)
    unsplit = split(shape, 0, 0)
    touched = np.array([_touched(each, unsplit) for each in rotations])

    top, unbroken = start_global_mask or 0, 0 if initial is None else (1 << len(shares)) - 1
    unbroken &= ~union(broken.tolist())
    may_swap = initial is not None and can_swap_spins(shape)
    body, tail = np.arange(len(rotations)), np.zeros(0, np.int64)
    if may_swap and swaps_last:
        end = body[-_CHUNK_GATES:]
        graph = GateGraph(footprints[end], flips[end], breaks[end], touched[end])
        tail = end[last_column_rotation(rotations[-_CHUNK_GATES:], graph, shape)]
        body = np.delete(body, tail)
    choices = [[shape.oriented(tail.size > 0).sides]]
    if may_swap:
        choices.append([*choices[0], shape.oriented(tail.size == 0).sides])
    segments, prices, sent = list[Segment](), _prices(shape), 0.0
    for first in range(0, len(body), _CHUNK_GATES):
        own = body[first : first + _CHUNK_GATES]
        effort = min(_MOST_EFFORT, 4 * shape.stored_doubles) * len(flips[own]) // len(rotations)
        effort, found = is_trained * effort // len(choices), []
        for splits in choices:
            cut = union(side.axes for sides in splits for side in sides if side.global_bits)
            tables = footprints[own], flips[own] & cut, breaks[own], touched[own]
            found.append(_searched(tables, splits, prices, shares, top, unbroken, effort))
        path, graph = min(found, key=lambda each: each[0].price)
        stages = put_off_until_swaps(path.stages(), graph, flips[own], shape)
        for (mask, _), alike in groupby(stages, lambda each: (each.top, each.unbroken)):
            gates = np.sort(np.concatenate([each.gates for each in alike]))
            for turn, numbers in enumerate(graph.rounds(gates, mask)):
                segments += [Segment(mask, own[numbers], turn % 2 == 1)] if len(numbers) else []
        top, unbroken = stages[-1].top, stages[-1].unbroken
        sent += path.price
    remaps = sum(old.global_mask != new.global_mask for old, new in pairwise(segments))
    directs = sum(len(each.rotations) for each in segments if each.is_direct)
    sent -= remaps * prices.remap + directs * prices.direct
    if tail.size:
        top = _highest_axes(shape) if is_transposed(top, shape) else top
        last = Segment(top, tail, spared=shape.sides[1].axes)
        return SegmentedSweep([*_joined(segments), last], sent + 1)
    if is_transposed(top, shape):
        segments[-1:] = _ending_untransposed(segments[-1], flips, shape)
    return SegmentedSweep(list(_joined(segments)), sent)


@remembered
def _searched(
    tables: tuple[Ints, Ints, Ints, Floats],
    splits: Sequence[tuple[Side, ...]],
    prices: Prices,
    shares: Sequence[float],
    top: int,
    unbroken: int,
    effort: int,
) -> tuple[Path, GateGraph]:
    """Search the graph of these tables. The estimate of a split asks the same as later plans."""
    graph = GateGraph(*tables)
    return StageSearch(graph, splits, prices, shares).cheapest(top, unbroken, effort), graph


def _highest_axes(shape: Shape) -> int:
    return sum(sum(units(side.axes)[side.local_bits :]) for side in shape.sides)


def _ending_untransposed(last: Segment, flips: Ints, shape: Shape) -> list[Segment]:
    """All that follows the circuit takes the rows to be those of the `shape`."""
    rows, others, final = shape.sides[1], last.rotations[:-1], last.rotations[-1:]
    top = sum(units(rows.axes & ~int(flips[final[0]]))[-rows.global_bits :])
    return [last._replace(rotations=others)] * bool(len(others)) + [Segment(top, final)]


def _joined(segments: Sequence[Segment]) -> Iterator[Segment]:
    for (top, is_direct), alike in groupby(
        segments, lambda each: (each.global_mask, each.is_direct)
    ):
        yield Segment(top, np.concatenate([each.rotations for each in alike]), is_direct)


def _lasting_parities(flips: Ints, shape: Shape) -> list[int]:
    """The parities of several qubits that hold for longest, in the circuit's own order."""
    spanned = Basis(dict.fromkeys(flips.tolist())).vectors
    found, most = Basis(), min(_MOST_PARITIES, _MOST_CONSTRAINTS - shape.qubits)
    for length in range(len(spanned), max(0, len(spanned) - most), -1):
        fixed, _, others = fixed_by(reached_by(spanned[:length], 0, shape))
        known = Basis([*units(fixed), *stored_parities(shape), *found.vectors])
        found.extend(known.extend(others), most)
    return found.vectors


@lru_cache(_CHUNK_GATES)
def _touched(rotation: RealRotation, shape: Shape) -> float:
    direct = as_direct_pass(rotation, shape.imaginary_mask)
    return sum(reached_share(shape, half) for half in direct.halves) if direct else np.inf


def _prices(shape: Shape) -> Prices:
    """Each exchange also waits for its peers, and ends a pass before it is full."""
    trip, doubles = PLANNED_RATES["sector gate trips"], shape.stored_doubles >> shape.global_bits
    peers = (1 << shape.global_bits) - 1
    waits = (PLANNED.hop_nanoseconds + each * PLANNED.message_nanoseconds for each in (peers, 1))
    remap, direct = (trip / 2 + each / max(1, doubles) for each in waits)
    swap = PLANNED_RATES["moves"] + 2 * PLANNED_RATES["sector shuffles"]
    prices = remap + PLANNED_RATES["sector remaps"], direct, trip / _GATES_A_PASS, swap
    return Prices(*(each / PLANNED.sent_nanoseconds for each in prices))
