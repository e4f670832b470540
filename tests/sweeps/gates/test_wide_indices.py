"""Sixteen tiny shards pose as part of a 40-qubit state."""

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.gate_passes import StreamPass, TilePass, basis_state
from qshard.arithmetic.operations import Flip, Sign, Unitary
from qshard.compiler.gates.framing import framed
from qshard.compiler.gates.stages import Stage
from qshard.compiler.gates.tiles import plan_sweep
from qshard.kernels.team import Team, allocate
from qshard.numerics.exact import to_floats, zero_sums
from qshard.numerics.gf2 import combine
from qshard.state.layout import Shape, bits_of, mask_of
from qshard.sweeps.workspace import Workspace
from tests.support.binding import bind_full
from tests.support.gate_sweeps import (
    applied,
    by_axis,
    gradient,
    random_operations,
)

QUBITS = (*range(8), 31, 32, 35, 39)
SHAPE = Shape(40, True, 32)
INDICES = by_axis(np.arange(1 << 12), QUBITS)


def spread(mask):
    return combine([1 << qubit for qubit in QUBITS], mask)


def widened(operation):
    if isinstance(operation, Flip):
        return Flip(QUBITS[operation.target], spread(operation.controls))
    if isinstance(operation, Sign):
        return Sign(spread(operation.qubits))
    conditions = tuple((spread(mask), value) for mask, value in operation.conditions)
    if isinstance(operation, Unitary):
        return Unitary(tuple(QUBITS[q] for q in operation.qubits), operation.matrix, conditions)
    return replace(operation, x=spread(operation.x), z=spread(operation.z), conditions=conditions)


def places(layout):
    """For each physical place in the sixteen shards, the small state's index."""
    return by_axis(np.arange(1 << 12), [QUBITS.index(layout[qubit]) for qubit in QUBITS])


def run(passes, vectors, angles):
    lowest, team, sums = passes[0].lowest, Team(1), zero_sums(len(angles))
    layout = (*lowest, *(axis for axis in range(40) if axis not in lowest))
    states = [allocate(1 << 12) for _ in vectors]
    for state, vector in zip(states, vectors, strict=True):
        state[:] = vector[places(layout)]
    for each in passes:
        assert layout[: len(each.lowest)] == each.lowest and bits_of(each.tile, layout) < 1 << 8
        sweep = bind_full([each], layout, 8, len(vectors) == 2)
        before = [state.copy() for state in states]
        for first in range(0, 1 << 12, 1 << 8):

            def stream(_, flip, __, consume, own=INDICES[first : first + 256], before=before):
                consume(0, [state[np.searchsorted(INDICES, own ^ flip)] for state in before])

            psi, lam = (*(state[first : first + 256] for state in states), None)[:2]
            sweep.run(Workspace(team, psi, lam, spread(first), angles, sums, zero_sums(), stream))
        layout = each.layout_after(layout)
    return states[0][np.argsort(places(layout))], to_floats(sums)


def test_bits_above_31_control_sign_and_flip():
    rng, initial = np.random.default_rng(2), 0b1011_0010_1101
    operations = random_operations(rng, 12, 200, True)
    angles, lam = rng.uniform(-7, 7, 200), rng.normal(size=1 << 12) / 64
    stages = [Stage(tuple(map(widened, operations)), mask_of(range(8, 40)))]
    forward = plan_sweep(framed(stages, SHAPE, spread(initial)), SHAPE, adjoint=False)
    adjoint = plan_sweep(framed(stages, SHAPE, spread(initial)), SHAPE, adjoint=True)
    assert set(map(type, forward)) == {TilePass, StreamPass}

    start = (spread(initial) == INDICES) + 0j
    psi, _ = run(forward, [basis_state(forward, spread(initial)) == INDICES], angles)
    np.testing.assert_allclose(psi, applied(start, operations, angles), atol=1e-13, rtol=0)
    _, sums = run(adjoint, [psi, lam], angles)
    np.testing.assert_allclose(sums, gradient(start, lam, operations, angles), atol=1e-13, rtol=0)
