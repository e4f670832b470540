import numpy as np
import pytest

from qshard.arithmetic.gate_passes import MergedRotations
from qshard.arithmetic.operations import Flip, Rotation
from qshard.compiler.gates import tiles
from qshard.compiler.gates.framing import framed
from qshard.compiler.gates.stages import plan_stages
from qshard.kernels.gates.tables import MOST_MERGED
from qshard.state.layout import Shape
from tests.support.layers import diagonal_layers, staircase
from tests.sweeps.gates.test_sweeps import check, steps_in


def merged_sizes(passes):
    return [len(step.rotations) for step in steps_in(passes) if isinstance(step, MergedRotations)]


@pytest.mark.parametrize(("qubits", "global_bits"), [(6, 0), (9, 2), (13, 0), (17, 1)])
@pytest.mark.parametrize("width", [7, 13, 2 * MOST_MERGED + 5])
@pytest.mark.parametrize("initial", [None, 5])
def test_layers_of_diagonal_rotations_match_numpy(qubits, global_bits, width, initial):
    rng = np.random.default_rng([qubits, width])
    operations = diagonal_layers(rng, qubits, 2, width)
    angles = rng.uniform(-7, 7, len(operations))
    angles[::5] = np.pi  # Groups between the merged steps then rescale their tiles.
    sizes = merged_sizes(check(rng, Shape(qubits, False, global_bits), operations, angles, initial))
    assert width < 13 or max(sizes) > 4


def test_a_multiplexed_rotation_of_a_real_state_is_merged():
    rng, operations = np.random.default_rng(0), [Rotation(1 << k, 1 << k, (), k) for k in range(9)]
    for count in range(1, 17):
        operations += [Rotation(256, 256, (), 8 + count), Flip(8, count & -count)]
    passes = check(rng, Shape(9, True, 0), operations, rng.uniform(-7, 7, 25), 0)
    assert sum(merged_sizes(passes)) >= 16


def test_most_z_rotations_of_a_layered_ansatz_are_merged():
    shape = Shape(26, False, 0)
    circuit = framed(plan_stages(staircase(26, 12), shape), shape, 0)
    assert sum(merged_sizes(tiles.plan_sweep(circuit, shape, adjoint=True))) > 26 * 12 / 2
