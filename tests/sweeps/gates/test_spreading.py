"""First stages that are spread over all ranks, and adjoint sweeps that drop what is not reached."""

from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from qshard.arithmetic.gate_passes import DropPass
from qshard.arithmetic.operations import Rotation
from qshard.compiler.gates import stage_costs
from qshard.compiler.gates.framing import framed
from qshard.compiler.gates.spreading import spread
from qshard.compiler.gates.stages import stages_with_opening
from qshard.state.layout import Shape
from tests.support.gate_sweeps import KINDS, random_operations
from tests.sweeps.gates.test_light_cone import ladder
from tests.sweeps.gates.test_sweeps import check

MIXES = KINDS, ("rotation", "flip", "flip", "sign"), ("large unitary", "conditional", "flip")


@pytest.fixture(autouse=True)
def as_if_large(monkeypatch):
    monkeypatch.setattr(stage_costs, "_overhead_nanoseconds", lambda *_: 0.0)


def spread_out(operations, stages, shape, initial):
    options = stages, stages_with_opening(operations, shape)
    return spread([framed(each, shape, initial) for each in options if each], shape)


@pytest.mark.parametrize("real", [True, False])
@pytest.mark.parametrize(("qubits", "global_bits"), [(11, 1), (12, 3), (13, 2), (14, 4)])
@pytest.mark.parametrize("layers", [0, 5])
@pytest.mark.parametrize("mix", range(len(MIXES)))
def test_both_sweeps_match_numpy_and_are_zero_where_they_say(
    qubits, global_bits, real, layers, mix
):
    """A fifth of the angles are exactly 0."""
    rng, shape = (
        np.random.default_rng([qubits, real, layers, mix]),
        Shape(qubits, real, global_bits),
    )
    operations = ladder(qubits, layers) + random_operations(
        rng, qubits, 60 - 10 * layers, real, MIXES[mix]
    )
    operations = [
        replace(each, angle=place) if isinstance(each, Rotation) else each
        for place, each in enumerate(operations)
    ]
    angles = rng.uniform(-7, 7, len(operations)) * (rng.random(len(operations)) < 0.8)
    initial = int(rng.integers(1 << qubits))
    passes = check(rng, shape, operations, angles, initial, partial(spread_out, operations))
    assert not layers or any(isinstance(each, DropPass) for each in passes)
