"""The passes that apply a circuit to a sector."""

from collections.abc import Iterable, Iterator, Sequence
from functools import cache, partial
from itertools import chain, groupby, takewhile
from typing import NamedTuple, cast

import numpy as np
from msgspec.structs import asdict, replace

from qshard.arithmetic.angle_combinations import Combination
from qshard.arithmetic.gate_passes import DropPass, RealRotation
from qshard.arithmetic.operations import LoweredCircuit, Rotation, Sign, Superposition
from qshard.arithmetic.product_start import ProductStart, SpinFactor
from qshard.arithmetic.sector_gates import (
    PhasedRotation,
    SectorGatePass,
    SectorSweepPass,
    as_direct_pass,
)
from qshard.arrays import Ints
from qshard.compiler.gates.footprints import NEEDS, WEIGHT, footprints
from qshard.compiler.gates.pauli_frame import PauliFrame, real_rotations
from qshard.compiler.gates.subset_search import search_subsets
from qshard.compiler.sector.gate_tiles import TileLimits, in_place_limits, tile_limits
from qshard.compiler.sector.idle_rotations import without_idle_rotations
from qshard.compiler.sector.phase_frame import PhasedOperation, without_z_rotations
from qshard.compiler.sector.product_start import FactorGates, product_opening
from qshard.compiler.sector.shears import in_windows, with_shears
from qshard.compiler.sector.skipping import with_drops, with_reach
from qshard.compiler.sector.spin_symmetry import treats_spins_alike
from qshard.compiler.sector.stages.segments import Segment, plan_segments
from qshard.compiler.sector.stages.spin_swaps import can_swap_spins, is_transposed
from qshard.compiler.sector.strips.choice import StripPlanner
from qshard.compiler.sector.strips.orders import with_orders
from qshard.compiler.sector.strips.sizes import strip_sizes
from qshard.numerics.gf2 import echelon_form, union, units
from qshard.state.layout import Shape, mask_of, members_of

_BLOCK_BYTES = 1600 << 10, 300 << 10
"""Large blocks need fewer passes, and small ones stay in a core's cache."""
_LABELLED_BLOCK_BYTES = 3200 << 10, 300 << 10
"""Here more passes also mean more shuffles."""
_SMALL_BLOCK_SAVING = 0.035
"""For each rotation of all amplitudes, in units of the copies of one pass."""
_IN_PLACE_COST = 0.5
"""In the same units, if the amplitudes are rotated one by one and not copied. Free qubits halve
it, since their few passes can use threads."""
_FEWEST_TILE_QUBITS = 12
"""With fewer, finding a block takes longer than copying it."""
_FEWEST_SKIPPING = 5
"""With so many unflipped spectators, a pass visits too few blocks to repay a shuffle."""
_FEWEST_PRUNED_STATES = 1 << 19
"""In a smaller sector, idle rotations take no time worth saving. See journal/idle-gates.md."""
_MOST_EFFORT = 1 << 28
_MOST_ROTATIONS = 4096
"""In a pass. Each thread has an exact sum for each."""
_Orders = Iterable[tuple[SectorSweepPass, tuple[int, ...]]]
"""Passes, each with its column axes in the order in which later passes need them."""


class GatePlan(NamedTuple):
    forward: tuple[SectorSweepPass, ...]
    adjoint: tuple[SectorSweepPass | DropPass, ...]
    last_global_mask: int
    """The qubits that are global after the forward sweep."""
    combinations: tuple[Combination, ...]
    start: Superposition | None
    """The circuit's, with the signs that were commuted to it."""
    product: ProductStart | None = None
    """What the sweeps leave out of the circuit's first gates."""


def plan_gates(
    circuit: LoweredCircuit,
    shape: Shape,
    start_global_mask: int | None,
    *,
    is_pool: bool = False,
    is_trained: bool = True,
    swaps_last: bool = False,
    may_factor: bool = False,
) -> GatePlan:
    """A pool meets any state, and reads only its own angles. A circuit's passes may read more.

    Unless the circuit `is_trained`, long searches would cost more than they save.
    With `swaps_last`, a last orbital rotation of the columns comes after a spin swap.
    If it `may_factor`, the sweeps may start at a product.
    """
    phased, combinations = without_z_rotations(circuit, not is_pool)
    rotations, start = _real_rotations(phased, circuit, shape)
    rotations = rotations if is_pool else _worth_applying(rotations, circuit, shape)
    rotations, product = (
        _after_product(rotations, circuit, shape) if may_factor else (rotations, None)
    )
    table = _table_of(rotations, shape)
    spread = echelon_form(product.flips) if product else circuit.start_flips
    initial = None if is_pool else circuit.initial
    segments, _ = plan_segments(
        rotations, table, shape, initial, start_global_mask, spread, is_trained, swaps_last
    )
    flips = {each.x for each in rotations}
    free = ((1 << circuit.qubits) - 1) & ~sum(circuit.conserved) if circuit.conserved else 0
    block_bytes = _LABELLED_BLOCK_BYTES if shape.sector and shape.sector.labels else _BLOCK_BYTES

    strips, sizes = None, strip_sizes(shape)
    usual = tile_limits(shape, block_bytes[0] // 2, flips, free)
    one_sided, batches = usual._replace(is_one_sided=True), partial(_greedy_batches, table, shape)
    if sizes and rotations:
        strips = StripPlanner(sizes, rotations, initial, spread)
        segments = list(strips.divided(segments, partial(batches, usual)))
    if not in_place_limits(shape, free):
        segments = list(with_shears(segments, rotations, shape, (usual, one_sided), batches))

    in_plain_blocks = [part for part in segments if not (part.inner or part.is_sheared)]

    @cache
    def in_blocks(limits: TileLimits) -> list[list[SectorSweepPass]]:
        flipped = union(spread)
        return list(_passes(segments, rotations, table, shape, limits, free, flipped, is_trained))

    def count(limits: TileLimits) -> int:
        return sum(not each.exchanged_axes for own in in_blocks(limits) for each in own)

    def best_limits(vectors: int) -> TileLimits:
        large, small = (tile_limits(shape, each // vectors, flips, free) for each in block_bytes)
        numbers = (k for part in in_plain_blocks for k in part.rotations)
        turns = sum(1 / (1 << len(rotations[number].conditions)) for number in numbers)
        saving, in_place = _SMALL_BLOCK_SAVING * turns, in_place_limits(shape, free)
        if in_place and count(large) > _IN_PLACE_COST * turns / (1 + bool(free)):
            return in_place
        # Small blocks seldom take fewer than a third more passes.
        pays = 3 * saving > count(large) and count(small) - count(large) < saving
        return small if pays else large

    def sweep(vectors: int) -> list[SectorSweepPass]:
        limits, passes = best_limits(vectors), list[SectorSweepPass]()
        for number, segment in enumerate(segments):
            if strips and segment.inner:
                passes += strips.passes(segment, vectors, is_trained)
            elif segment.is_sheared:
                passes += (_sheared(own, shape, vectors) for own in in_blocks(one_sided)[number])
            else:
                passes += in_blocks(limits)[number]
        passes = passes if initial is None else list(_from_start(passes, initial, spread, shape))
        return list(_ordered(passes if vectors == 1 else passes[::-1], limits))

    forward, undone = sweep(1), sweep(2)
    adjoint: Sequence[SectorSweepPass | DropPass] = undone
    if shape.global_bits and initial is not None:
        forward = with_reach(forward, initial, spread, shape)
        adjoint = list(with_drops(undone, initial, spread, shape))
    home = segments[-1].global_mask
    return GatePlan(tuple(forward), tuple(adjoint), home, combinations, start, product)


def has_mirror_symmetry(circuit: LoweredCircuit, shape: Shape) -> bool:
    """Say whether exchanging the spins provably keeps the circuit's state, up to a phase."""
    if not (shape.sector and shape.sector.is_square):
        return False
    phased, combinations = without_z_rotations(circuit, True)
    rotations, _ = _real_rotations(phased, circuit, shape)
    return treats_spins_alike(rotations, _table_of(rotations, shape), combinations, circuit, shape)


def sweep_vectors(circuit: LoweredCircuit, shape: Shape) -> float:
    """Estimate the vectors that a forward sweep sends, by the first rounds of the stage search."""
    rotations, _ = _real_rotations(without_z_rotations(circuit, True)[0], circuit, shape)
    rotations = _worth_applying(rotations, circuit, shape)
    table, spread = _table_of(rotations, shape), circuit.start_flips
    found = plan_segments(rotations, table, shape, circuit.initial, None, spread, is_trained=False)
    return found.sent


def sign_passes(exchanged: Sequence[int], shape: Shape, top: int) -> tuple[SectorSweepPass, ...]:
    """A CZ between each qubit and those of its mask, on any state. They undo themselves."""
    rotations = [
        RealRotation(0, 0, ((1 << qubit, 1), (others, 1)), -1.0, 0.0)
        for qubit, others in enumerate(exchanged)
        if others
    ]
    if not rotations:
        return ()
    table = footprints([_for_search(each, k, shape) for k, each in enumerate(rotations)])
    limits = tile_limits(shape, _BLOCK_BYTES[-1], set(), 0)
    segments, every = [Segment(top, np.arange(len(rotations)))], (1 << shape.qubits) - 1
    return tuple(next(_passes(segments, rotations, table, shape, limits, 0, every)))


def ending_with(
    forward: Sequence[SectorSweepPass], global_axes: int
) -> tuple[SectorSweepPass, ...]:
    """Give the last stage these global axes if it can take them, which saves the remap to them."""
    ends = (k for k, each in enumerate(forward, 1) if each.global_axes != forward[-1].global_axes)
    start = max(ends, default=0)
    is_allowed = all(each.allows_global(global_axes) for each in forward[start:])
    if not (start and global_axes and is_allowed):
        return tuple(forward)
    return *forward[:start], *(replace(each, global_axes=global_axes) for each in forward[start:])


def _passes(
    segments: Sequence[Segment],
    rotations: Sequence[RealRotation],
    table: Ints,
    shape: Shape,
    limits: TileLimits,
    free: int,
    flipped: int,
    is_trained: bool = True,
) -> Iterator[list[SectorSweepPass]]:
    """Yield the passes of each segment, but none for one that takes strips or other `limits`.

    A tile keeps the columns that it does not flip, since they lengthen its runs.
    """
    previous = 0
    effort = is_trained * _effort(shape) // max(1, sum(not each.is_direct for each in segments))
    for top, numbers, is_direct, inner, _, spared, is_sheared in segments:
        transposed, passes = is_transposed(top, shape), list[SectorSweepPass]()
        sides = limits.oriented(transposed)
        is_left_out = inner or is_sheared != limits.is_one_sided
        previous &= 0 if is_left_out else sides.column_axes
        for number in numbers.tolist() if is_direct else ():
            direct = as_direct_pass(rotations[number], shape.imaginary_mask)
            assert direct
            passes.append(replace(direct, global_axes=top, transposed=transposed))
        if is_direct or is_left_out:
            flipped |= union(rotations[number].x for number in numbers.tolist())
            yield passes
            continue
        for batch in search_subsets(table[numbers], sides.rules(top, previous), effort):
            members = [rotations[number] for number in numbers[batch.operations].tolist()]
            columns = batch.inside & sides.column_axes
            previous = columns or previous
            for first in range(0, len(members), _MOST_ROTATIONS):
                own = tuple(members[first : first + _MOST_ROTATIONS])
                tile = (union(each.x for each in own) & ~shape.imaginary_mask) | columns
                spare = units(batch.inside & ~tile & flipped & ~spared)
                tile |= sum(spare[: max(0, _FEWEST_TILE_QUBITS - tile.bit_count())])
                found = SectorGatePass(tile=tile, rotations=own, free=free & ~tile)
                passes.append(replace(found, global_axes=top, transposed=transposed))
                flipped |= union(each.x for each in own)
        yield passes


def _after_product(
    rotations: list[RealRotation], circuit: LoweredCircuit, shape: Shape
) -> tuple[list[RealRotation], ProductStart | None]:
    """Take out the first gates, if they make a product and that pays."""
    opening = product_opening(rotations, _table_of(rotations, shape), circuit.initial, shape)
    if circuit.start or not opening:
        return rotations, None
    columns, rows = map(_factor, opening.sides)
    return opening.rest, ProductStart((columns, rows), opening.signs)


def _factor(side: FactorGates) -> SpinFactor:
    shape, initial, rotations = side
    limits = tile_limits(shape, _BLOCK_BYTES[-1], {turn.x for turn in rotations}, 0)
    table, whole = _table_of(rotations, shape), Segment(0, np.arange(len(rotations)))
    passes = next(_passes([whole], rotations, table, shape, limits, 0, 0, False))
    confined = tuple(_from_start(passes, initial, (), shape))
    return SpinFactor(shape, initial, cast(tuple[SectorGatePass, ...], confined))


def _sheared(whole: SectorSweepPass, shape: Shape, vectors: int) -> SectorSweepPass:
    return in_windows(whole, _table_of(whole.rotations, shape), shape, vectors)


def _worth_applying(
    rotations: list[RealRotation], circuit: LoweredCircuit, shape: Shape
) -> list[RealRotation]:
    """Leave out those that meet only zeros, where that saves time."""
    if not shape.sector or shape.sector.size < _FEWEST_PRUNED_STATES:
        return rotations
    flipped = union(circuit.start_flips) | shape.imaginary_mask
    acting = list(without_idle_rotations(rotations, circuit.initial, flipped))
    # Without its idle gates, an orbital rotation gets stages that swap spins at a worse moment.
    may_swap = shape.global_bits and can_swap_spins(shape)
    if may_swap and _across_spins(acting, shape) == _across_spins(rotations, shape):
        return rotations
    return acting


def _table_of(rotations: Sequence[RealRotation], shape: Shape) -> Ints:
    """Return their footprints, in which those that flip a qubit have weight."""
    table = footprints([_for_search(each, number, shape) for number, each in enumerate(rotations)])
    table[:, NEEDS] &= ~shape.imaginary_mask
    table[:, WEIGHT] = table[:, NEEDS] != 0
    return table


def _across_spins(rotations: Iterable[RealRotation], shape: Shape) -> int:
    """Count the rotations that flip both rows and columns."""
    columns, rows = shape.sides
    return sum(bool(turn.x & rows.axes and turn.x & columns.axes) for turn in rotations)


def _greedy_batches(table: Ints, shape: Shape, limits: TileLimits, segment: Segment) -> list[Ints]:
    """Return the rotations of each pass of blocks that the quickest search finds."""
    top, numbers = segment.global_mask, segment.rotations
    rules = limits.oriented(is_transposed(top, shape)).rules(top, 0)
    return [numbers[batch.operations] for batch in search_subsets(table[numbers], rules)]


def _from_start(
    passes: Iterable[SectorSweepPass], initial: int, spread: Sequence[int], shape: Shape
) -> Iterator[SectorSweepPass]:
    """Each acts only where the qubits that are still unflipped have their `initial` values."""
    unflipped = ((1 << shape.qubits) - 1) & ~union(spread)
    for each in passes:
        yield each.confined(unflipped, initial)
        unflipped &= ~union(rotation.x for rotation in each.rotations)


def _for_search(rotation: RealRotation, number: int, shape: Shape) -> Rotation:
    """A rotation about its Pauli string, whose angle is its number."""
    x, z, conditions = rotation.x, rotation.z, rotation.conditions
    if isinstance(rotation, PhasedRotation):
        return Rotation(
            x | shape.imaginary_mask, z | shape.imaginary_mask, (*conditions, (x & -x, 0)), number
        )
    return Rotation(x, z, conditions, number)


def _real_rotations(
    operations: Sequence[PhasedOperation], circuit: LoweredCircuit, shape: Shape
) -> tuple[list[RealRotation], Superposition | None]:
    """List the operations as real rotations, in order.

    Z and CZ are commuted to the start, where they are signs of its basis states.
    """
    frame = PauliFrame(shape.axes)
    backwards = [
        frame.conjugate(rotation if axis < 0 else PhasedRotation(**asdict(rotation), axis=axis))
        for each, axis in reversed(operations)
        if not (isinstance(each, Sign) and frame.absorb(each, 0))
        for rotation in reversed(real_rotations(each, shape))
    ]
    if start := circuit.start:
        start = replace(start, amplitudes=start.amplitudes * frame.signs_of(start.states))
    elif frame.apply_to(circuit.initial)[1] < 0:
        backwards.append(RealRotation(0, 0, (), -1.0, 0.0))
    return backwards[::-1], start


def _effort(shape: Shape) -> int:
    """The search's budget: about as long as one step takes, and at most a second."""
    assert shape.sector
    return min(8 * shape.sector.size, _MOST_EFFORT)


def _ordered(passes: Sequence[SectorSweepPass], limits: TileLimits) -> Iterator[SectorSweepPass]:
    if limits.in_place:
        yield from passes
        return
    tiled, ordered = (each for each in passes if not each.exchanged_axes), []
    # So far only strip passes have lowest axes.
    for (transposed, inner), run in groupby(tiled, lambda p: (p.transposed, mask_of(p.lowest))):
        alike, sides = list(run), limits.oriented(transposed)
        ordered.append(with_orders(alike) if inner else _with_column_orders(alike, sides))
    coming = chain.from_iterable(ordered)
    yield from (each if each.exchanged_axes else next(coming) for each in passes)


def _with_column_orders(
    passes: Sequence[SectorSweepPass], limits: TileLimits
) -> Iterator[SectorSweepPass]:
    """Each pass writes its columns back in the order in which later passes need them.

    So those that it shares with the next tile lie lowest, and those that go global lie highest.
    """
    next_use, orders = dict.fromkeys(members_of(limits.column_axes), len(passes)), []
    for number in reversed(range(len(passes))):
        columns = members_of(passes[number].tile & limits.column_axes)
        orders.append(tuple(sorted(columns, key=next_use.__getitem__)))
        next_use |= dict.fromkeys(columns, number)
    with_orders = _reordering_lowest if limits.has_labels else _reordering_tiles
    return with_orders(zip(passes, reversed(orders), strict=True), limits)


def _reordering_tiles(passes: _Orders, limits: TileLimits) -> Iterator[SectorSweepPass]:
    lowest: tuple[int, ...] = ()
    for each, order in passes:
        if not order:
            yield each
            continue
        if len(lowest) < limits.shared or not set(lowest) <= set(order):
            lowest = order
        yield replace(each, lowest=lowest if limits.shuffles else (), order_after=order)
        lowest = order[: limits.shared]


def _reordering_lowest(passes: _Orders, limits: TileLimits) -> Iterator[SectorSweepPass]:
    """Set each pass's lowest columns.

    With labels, reordering the columns above a spectator would move a block to other places. So the
    run of lowest columns shrinks from pass to pass, until a shuffle renews it.
    """
    lowest: tuple[int, ...] = ()
    for each, order in passes:
        if not (order and limits.shuffles):
            yield each
            continue
        lowest = tuple(takewhile(order.__contains__, lowest))
        skipping = (each.unflipped & ~each.tile).bit_count() >= _FEWEST_SKIPPING
        if len(lowest) < limits.shared and not skipping:
            lowest = order
        after = tuple(axis for axis in order if axis in lowest)
        yield replace(each, lowest=lowest, order_after=after)
        lowest = after
