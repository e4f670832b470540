import numpy as np
import pytest

from qshard.arithmetic.operations import Flip, Rotation, Sign
from qshard.compiler.gates import tiles
from qshard.compiler.gates.framing import framed
from qshard.compiler.gates.stages import plan_stages
from qshard.compiler.gates.subspace_search import WINDOW
from qshard.compiler.gates.tile_search import TileSizes
from qshard.state.layout import Shape
from tests.support.gate_sweeps import random_operations
from tests.support.layers import staircase
from tests.sweeps.gates.test_sweeps import check


def ladder(qubits, layers):
    operations = []
    for layer in range(layers):
        operations += [Rotation(1 << k, 1 << k, (), layer * qubits + k) for k in range(qubits)]
        operations += [Flip(k + 1, 1 << k) for k in range(layer % 2, qubits - 1, 2)]
        operations += [Sign(3 << k) for k in range(1 - layer % 2, qubits - 1, 2)]
    return operations


def rotations_on_whole_state(passes):
    steps = (step for each in passes if not each.live for step in each.steps)
    return sum(len(group.rotations) for step in steps for group in getattr(step, "groups", ()))


@pytest.mark.parametrize("real", [True, False])
@pytest.mark.parametrize("global_bits", [0, 1])
def test_a_circuit_with_its_light_cone_split_off_matches_numpy(real, global_bits, monkeypatch):
    splits, split = [], tiles.split_off_light_cone
    monkeypatch.setattr(
        tiles, "tile_sizes", lambda _, adjoint, *__: TileSizes(7, 3, 2, 2, 4 - adjoint)
    )
    monkeypatch.setattr(
        tiles, "split_off_light_cone", lambda *given: splits.append(split(*given)) or splits[-1]
    )
    rng = np.random.default_rng([real, global_bits])
    operations = ladder(16, 6) + random_operations(rng, 16, 12, real, ["flip", "unitary"])
    check(rng, Shape(16, real, global_bits), operations, rng.uniform(-7, 7, 96), 77)
    assert [len(each) for each in splits] == [2 if real and global_bits else 3] * 2


def test_a_cone_goes_on_beyond_the_window_of_the_search():
    """In a staircase, qubit q of layer k needs only the first q + k + 1 qubits."""
    shape, layers = Shape(26, False, 0), 24
    circuit = framed(plan_stages(staircase(26, layers), shape), shape, 0)
    parts = tiles.split_off_light_cone(circuit.stages[-1], shape.axes, TileSizes(15, 6, 4, 1))
    reached = [sum(2 * max(0, qubits - k) for k in range(layers)) for qubits in (24, 21)]
    assert reached[0] > WINDOW
    assert [len(part.gates) for part in parts[1:]] == [reached[0] - reached[1], reached[1]]


@pytest.mark.parametrize("layers", [4, 30])
def test_the_light_cone_saves_rotations_and_keeps_room_for_more_ranks(layers, monkeypatch):
    shape = Shape(26, True, 0)
    stages = plan_stages(ladder(26, layers), shape)
    passes = tiles.plan_sweep(framed(stages, shape, 0), shape, adjoint=False)
    monkeypatch.setattr(tiles, "split_off_light_cone", lambda stage, *_: [stage])
    unsplit = tiles.plan_sweep(framed(stages, shape, 0), shape, adjoint=False)
    assert rotations_on_whole_state(passes) <= rotations_on_whole_state(unsplit)
    assert layers < 30 or rotations_on_whole_state(passes) < 26 * layers - 150
    assert max(each.tile.bit_count() for each in passes) <= 23
