"""One small shard poses as part of a 40-qubit state."""

import numpy as np
import pytest

from qshard.chemistry import jordan_wigner
from qshard.compiler.operators.planner import plan_hamiltonian
from qshard.kernels.team import allocate
from qshard.model.pauli import PauliSum
from qshard.numerics.exact import zero_sums
from qshard.state.layout import Shape, bring_lowest
from qshard.sweeps.workspace import Workspace
from tests.support import operators
from tests.support.binding import bind_full


@pytest.mark.parametrize("molecular", [False, True])
def test_signs_from_index_bits_above_31(molecular):
    rng = np.random.default_rng(0)
    if molecular:
        small = jordan_wigner(operators.random_molecule(rng, 7))
    else:
        small = operators.random_paulis(rng, 14, 200, 4, real=True)
    # Modes 0 to 6 stay and modes 7 to 13 go to the top, so that strings cross the idle ones.
    below = np.bitwise_count(small.x & 0x7F).astype(np.int64) & 1
    x, z = (masks & 0x7F | masks >> 7 << 33 for masks in (small.x, small.z))
    wide = PauliSum.from_masks(x, z | below * ((1 << 33) - (1 << 7)), small.coefficients, 0.0)
    shape, shard = Shape(40, True, 26), 0b10_1100_0000_0000_0000_0000_0100 << 14 | 1 << 33
    idle = tuple(range(7, 33))
    plan = plan_hamiltonian(wide, shape, entry_global_mask=(1 << 33) - (1 << 7))
    assert hasattr(plan.passes[-1], "doubles") == molecular

    state = operators.random_state(rng, 14, real=True)
    natural = (*range(7), *range(33, 40))
    result = np.zeros(1 << 14)
    for each in plan.passes:
        local = bring_lowest(natural, each.lowest)
        psi, lam = operators.rearranged(state, natural, local), allocate(1 << 14)
        unused = np.empty(0), zero_sums(0), zero_sums(), None
        work = Workspace(operators.team_of(1), psi, lam, shard, *unused)
        bind_full([each], local + idle, 14).run(work)
        result += operators.rearranged(lam, local, natural)

    assert shard.bit_count() % 2 == 1
    signed = PauliSum.from_masks(small.x, small.z, small.coefficients * (1 - 2 * below), 0.0)
    expected = operators.apply_plainly(signed, state)
    np.testing.assert_allclose(result, expected.real, atol=1e-12, rtol=0)
