"""Plans the passes of a forward or adjoint sweep."""

from collections.abc import Sequence
from itertools import pairwise

from msgspec.structs import replace

from qshard.arithmetic.gate_passes import DropPass, GatePass
from qshard.compiler.gates.coordinates import make_passes
from qshard.compiler.gates.footprints import flipped_qubits
from qshard.compiler.gates.framing import FramedCircuit
from qshard.compiler.gates.light_cone import split_off_light_cone
from qshard.compiler.gates.pauli_frame import PauliFrame, real_gates
from qshard.compiler.gates.reaching import Reach
from qshard.compiler.gates.stages import Stage, backwards
from qshard.compiler.gates.tile_search import StageOperations, TileSearch, TileSizes, tile_sizes
from qshard.numerics.gf2 import units
from qshard.state.layout import Shape, members_of


def plan_sweep(
    circuit: FramedCircuit,
    shape: Shape,
    *,
    adjoint: bool,
    lowest: Sequence[int] = (),
) -> tuple[GatePass | DropPass, ...]:
    """Passes that run the circuit from its basis state, or if `adjoint` undo it.

    They need no more remaps than its stages, but between the two ends their axes are not the
    qubits: see `basis_state`. `lowest` is what the pass beyond its end has at the lowest bits.
    """
    sizes = tile_sizes(shape, adjoint, circuit.operations, circuit.has_headroom)
    parts = circuit.stages
    lowest = _lowest(circuit.last, shape, sizes.lowest_bits, lowest)
    search = TileSearch([1 << axis for axis in lowest], sizes, movable=True)
    stages = [search.schedule_stage(part, then.global_parities) for part, then in pairwise(parts)]
    cone = split_off_light_cone(parts[-1], shape.axes, sizes)
    stages.append([each for part in cone for each in search.schedule_stage(part, [])])
    schedule = [each for stage in stages for each in stage]
    if not schedule or not schedule[-1].tile:
        stages[-1].append(search.empty_tile(parts[-1].local))
        schedule.append(stages[-1][-1])
    passes, memories = make_passes(schedule, lowest, shape.axes, sizes.register_bits, circuit.start)
    first = passes.pop()
    passes.append(replace(first, sign=circuit.sign, start=memories[-1].coordinates(circuit.start)))
    if not shape.global_bits:
        return _directed(passes, adjoint)
    reach = Reach(circuit, stages, memories, shape)
    return tuple(reach.adjoint(passes)) if adjoint else _directed([*reach.forward(passes)], False)


def plan_passes(stages: Sequence[Stage], shape: Shape, *, adjoint: bool) -> tuple[GatePass, ...]:
    """Passes that apply the operations to any state, or if `adjoint` undo them, as ordered."""
    if not adjoint:
        stages = backwards(stages)
    sizes = tile_sizes(shape, adjoint, [each for stage in stages for each in stage.operations])
    passes = [each for stage in stages for each in _plan_in_place(stage, shape, sizes)]
    return _directed(passes, adjoint)


def _directed(passes: list[GatePass], adjoint: bool) -> tuple[GatePass, ...]:
    """Passes are planned from the circuit's end."""
    return tuple(passes) if adjoint else tuple(each.reversed() for each in reversed(passes))


def _plan_in_place(stage: Stage, shape: Shape, sizes: TileSizes) -> list[GatePass]:
    """Every gate is executed, and the axes stay the qubits."""
    lowest = _lowest(stage, shape, sizes.lowest_bits, ())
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


def _lowest(stage: Stage, shape: Shape, count: int, hint: Sequence[int]) -> tuple[int, ...]:
    """The imaginary axis is among them, which keeps it from becoming global under any name."""
    used = [axis for each in stage.operations[:64] for axis in members_of(flipped_qubits(each))]
    imaginary = members_of(shape.imaginary_mask)
    preferred = dict.fromkeys([*hint, *imaginary, *used, *range(shape.axes)])
    lowest = [axis for axis in preferred if not (stage.global_mask >> axis) & 1][:count]
    if not set(imaginary) <= set(lowest):
        lowest[-1:] = imaginary
    return tuple(lowest)
