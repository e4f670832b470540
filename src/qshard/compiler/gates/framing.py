"""A circuit from a basis state, as stages of real gates in the Pauli frame of its end."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from qshard.arithmetic.operations import Operation
from qshard.compiler.gates.pauli_frame import PauliFrame, real_gates
from qshard.compiler.gates.stages import Stage, backwards
from qshard.compiler.gates.tile_search import StageOperations, tile_sizes
from qshard.numerics.gf2 import units
from qshard.state.layout import Shape, mask_of, members_of


class FramedCircuit(NamedTuple):
    """What both sweeps are planned from. Stages and gates are listed from the circuit's end."""

    stages: list[StageOperations]
    start: int
    sign: int
    """The gates act on `sign` times the basis state `start`."""
    last: Stage
    """The operations at the circuit's end, the latest first, and the qubits that end global."""
    operations: list[Operation]
    has_headroom: bool = True
    """Whether its tiles must stay small enough for shards to be halved a few times."""


def framed(stages: Sequence[Stage], shape: Shape, initial: int) -> FramedCircuit:
    """The same stages, with X, CX, Z and CZ absorbed into the frame."""
    return _absorbed(PauliFrame(shape.axes), stages, shape, initial)


def followed_by(circuit: FramedCircuit, stages: Sequence[Stage], shape: Shape) -> FramedCircuit:
    """The circuit with more stages at its end, in the frame of the new end."""
    if not stages:
        return circuit
    frame, joint = PauliFrame(shape.axes), Stage((), circuit.last.global_mask)
    added = _absorbed(frame, [joint, *stages], shape, circuit.start)
    earlier = [
        StageOperations([*map(frame.conjugate, gates)], frame.flips(local), frame.values(parities))
        for gates, local, parities in circuit.stages
    ]
    return added._replace(
        stages=added.stages[:-1] + earlier,
        sign=added.sign * circuit.sign,
        operations=circuit.operations + added.operations,
        has_headroom=circuit.has_headroom,
    )


def _absorbed(
    frame: PauliFrame, stages: Sequence[Stage], shape: Shape, initial: int
) -> FramedCircuit:
    operations = [each for stage in stages for each in stage.operations]
    sizes, every = tile_sizes(shape, False, operations), (1 << shape.axes) - 1
    stages = list(_in_small_steps(backwards(stages), shape.shard_bits - sizes.lowest_bits))
    parts = []
    for stage in stages:
        mask = stage.global_mask
        gates = real_gates(
            stage.operations, frame, shape, mask, absorb=True, most_flips=sizes.new_bits
        )
        local, parities = frame.flips(units(every & ~mask)), frame.values(units(mask))
        parts.append(StageOperations(gates, local, parities))
    # The frame has not yet spread the last stage's local axes.
    parts[0] = parts[0]._replace(local=units(every & ~stages[0].global_mask))
    return FramedCircuit(parts, *frame.apply_to(initial), stages[0], operations)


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
