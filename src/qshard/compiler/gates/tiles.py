"""Plans the passes of a forward or adjoint sweep."""

from collections.abc import Iterator, Sequence
from itertools import pairwise

from msgspec.structs import replace

from qshard.arithmetic.gate_passes import GatePass, TilePass, reversed_pass
from qshard.arithmetic.operations import Operation
from qshard.compiler.gates.coordinates import make_passes
from qshard.compiler.gates.footprints import flipped_qubits
from qshard.compiler.gates.light_cone import split_off_light_cone
from qshard.compiler.gates.pauli_frame import PauliFrame, real_gates
from qshard.compiler.gates.stages import Stage, backwards
from qshard.compiler.gates.tile_search import StageOperations, TileSearch, TileSizes
from qshard.kernels.vector import LANE_BITS
from qshard.numerics.gf2 import units
from qshard.state.layout import Shape, mask_of, members_of

_HEADROOM_BITS = 3
_MOST_NARROW_FLIPS = 4
_MOST_PATHS = 16
_SEARCH_BUDGET = 80_000


def plan_passes(
    stages: Sequence[Stage],
    shape: Shape,
    *,
    adjoint: bool,
    initial: int | None = None,
    lowest: Sequence[int] = (),
) -> tuple[GatePass, ...]:
    """Passes that apply the stages' operations, or if `adjoint` undo them, in the order given.

    With `initial`, the circuit starts from that basis state: see `basis_state`. The passes then
    need no more remaps than the stages, but between the two ends their axes are not the qubits.
    `lowest` is what the pass beyond the circuit's end has at the lowest bits.
    """
    if not adjoint:
        stages = backwards(stages)
    sizes = _sizes(shape, adjoint, [each for stage in stages for each in stage.operations])
    passes: list[GatePass] = []
    if initial is None:
        for stage in stages:
            passes += _plan_in_place(stage, shape, sizes, lowest)
    else:
        passes = _plan_in_frame(stages, shape, sizes, lowest, initial)
    return tuple(passes) if adjoint else tuple(map(reversed_pass, reversed(passes)))


def _sizes(shape: Shape, adjoint: bool, operations: Sequence[Operation]) -> TileSizes:
    """A larger tile saves passes, but spills from a core's cache, and leaves fewer for threads."""
    bits = shape.shard_bits
    largest = 14 if bits < 22 else 15 if adjoint or bits < 25 else 16
    tile_bits = max(6, min(bits - _HEADROOM_BITS, largest))
    flips = sum(flipped_qubits(each).bit_count() for each in operations)
    # Wide rotations need a new dimension each, which is worth shorter runs in memory.
    is_wide = flips > _MOST_NARROW_FLIPS * len(operations) and not shape.global_bits
    new_bits = 8 if tile_bits < 15 else 9 + is_wide
    lowest_bits = max(LANE_BITS, tile_bits - new_bits)
    excess = max(0, min(bits - _HEADROOM_BITS - tile_bits, 4))
    paths = min(
        1 << max(0, bits // 2 - 9), _MOST_PATHS, 1 + _SEARCH_BUDGET // (1 + len(operations))
    )
    return TileSizes(tile_bits, lowest_bits, excess, paths, register_bits=3 if adjoint else 4)


def _plan_in_place(
    stage: Stage, shape: Shape, sizes: TileSizes, hint: Sequence[int]
) -> list[GatePass]:
    """Tile passes for any state. Every gate is executed, and the axes stay the qubits."""
    lowest = _lowest(stage, shape, sizes.lowest_bits, hint)
    identity = PauliFrame(shape.axes)
    gates = real_gates(
        stage.operations,
        identity,
        shape,
        stage.global_mask,
        absorb=False,
        most_flips=sizes.new_bits,
    )
    local = units(((1 << shape.axes) - 1) & ~stage.global_mask)
    search = TileSearch([1 << axis for axis in lowest], sizes, movable=False)
    schedule = search.schedule_stage(StageOperations(gates, local, units(stage.global_mask)), ())
    return make_passes(schedule, lowest, shape.axes, sizes.register_bits, None)[0]


def _plan_in_frame(
    stages: Sequence[Stage], shape: Shape, sizes: TileSizes, hint: Sequence[int], initial: int
) -> list[GatePass]:
    """Tile passes from a basis state, with X, CX, Z and CZ absorbed into a Pauli frame."""
    stages = list(_in_small_steps(stages, shape.shard_bits - sizes.lowest_bits))
    frame, parts = PauliFrame(shape.axes), []
    for stage in stages:
        gates = real_gates(
            stage.operations,
            frame,
            shape,
            stage.global_mask,
            absorb=True,
            most_flips=sizes.new_bits,
        )
        local = frame.flips(((1 << shape.axes) - 1) & ~stage.global_mask)
        parts.append(StageOperations(gates, local, frame.values(stage.global_mask)))
    # The frame has not yet spread the first stage's local axes.
    parts[0] = parts[0]._replace(local=units(((1 << shape.axes) - 1) & ~stages[0].global_mask))
    lowest = _lowest(stages[0], shape, sizes.lowest_bits, hint)
    search = TileSearch([1 << axis for axis in lowest], sizes, movable=True)
    schedule = []
    for part, following in pairwise(parts):
        schedule += search.schedule_stage(part, following.global_parities)
    for part in split_off_light_cone(parts[-1], shape.axes, sizes):
        schedule += search.schedule_stage(part, [])
    if not schedule or not schedule[-1].tile:
        schedule.append(search.empty_tile(parts[-1].local))
    start, sign = frame.apply_to(initial)
    passes, memory = make_passes(schedule, lowest, shape.axes, sizes.register_bits, start)
    *passes, last = passes
    assert isinstance(last, TilePass)
    return [*passes, replace(last, sign=sign, start=memory.coordinates(start))]


def _in_small_steps(stages: Sequence[Stage], most_swaps: int) -> Iterator[Stage]:
    """The lowest bits stay in place during a remap, so a tiny shard may need several."""
    mask = stages[0].global_mask
    for stage in stages:
        while (stage.global_mask & ~mask).bit_count() > most_swaps:
            leaving = members_of(mask & ~stage.global_mask)[:most_swaps]
            coming = members_of(stage.global_mask & ~mask)[:most_swaps]
            mask ^= mask_of(leaving + coming)
            yield Stage((), mask)
        mask = stage.global_mask
        yield stage


def _lowest(stage: Stage, shape: Shape, count: int, hint: Sequence[int]) -> tuple[int, ...]:
    """The imaginary axis is among them, which keeps it from becoming global under any name."""
    used = [axis for each in stage.operations[:64] for axis in members_of(flipped_qubits(each))]
    imaginary = members_of(shape.imaginary_mask)
    preferred = dict.fromkeys([*hint, *imaginary, *used, *range(shape.axes)])
    lowest = [axis for axis in preferred if not (stage.global_mask >> axis) & 1][:count]
    if not set(imaginary) <= set(lowest):
        lowest[-1:] = imaginary
    return tuple(lowest)
