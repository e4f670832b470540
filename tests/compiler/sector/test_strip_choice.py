"""At real sizes, the planner gives each run of gates to the kernel that suits it."""

from itertools import product

import numpy as np
import pytest

from qshard.arithmetic.operations import Rotation
from qshard.arithmetic.sector_gates import SectorStripPass
from qshard.compiler.sector.gates import plan_gates
from qshard.placement.dealing import finest_split, most_shards
from tests.support.sector_gates import circuit_and_shape

QUBITS, SPINS, FILLED = 28, [0x5555555, 0xAAAAAAA], 0x3FFF


def hops(spin):
    """From each filled orbital to each empty one."""
    return [(1 << 2 * i | 1 << 2 * a) << spin for i, a in product(range(7), range(7, 14))]


def planned(moves, is_pool=False):
    """Each move is one hop, or one of each spin."""
    operations = []
    for angle, own in enumerate(moves):
        together = [(sum(hop & -hop for hop in own), 0)] * (len(own) - 1)
        conditions = *((hop, 1) for hop in own), *together
        operations.append(Rotation(sum(own), own[0] & -own[0], conditions, angle))
    circuit, shape = circuit_and_shape(QUBITS, operations, FILLED, SPINS, True)
    return plan_gates(circuit, shape, None, is_pool=is_pool), shape


def doubles_then_singles():
    doubles = np.random.default_rng(0).permutation(list(product(hops(0), hops(1))))[:200]
    return [*doubles.tolist(), *([hop] for hop in hops(0) + hops(1))]


@pytest.mark.parametrize("direction", ["forward", "adjoint"])
def test_scattered_doubles_take_half_strips_and_the_singles_blocks(direction):
    plan, shape = planned(doubles_then_singles())
    passes = getattr(plan, direction)
    halved = [own for own in passes if isinstance(own, SectorStripPass) and own.parities]
    widths = [rotation.x.bit_count() for own in halved for rotation in own.rotations]
    assert widths == [4] * 200
    assert sum(isinstance(own, SectorStripPass) for own in passes) == len(halved)
    assert most_shards(finest_split(shape, [own.tile for own in halved])) >= 8


def test_a_pool_meets_any_state_and_so_skips_nothing():
    passes = planned(doubles_then_singles(), is_pool=True)[0].adjoint
    strips = [own for own in passes if isinstance(own, SectorStripPass)]
    assert strips and not any(own.parities or own.unflipped for own in strips)
