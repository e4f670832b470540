"""A pass on each slice in turn gives what it gives on the whole, and touches no other slice."""

import numpy as np
import pytest

from qshard.arithmetic.slicing import touched_bits
from qshard.compiler.operators.planner import plan_hamiltonian
from qshard.numerics.exact import zero_sums
from qshard.state.layout import Shape, members_of
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.workspace import Workspace
from tests.support.binding import bind_full
from tests.support.operators import random_layout, random_paulis, team_of


@pytest.mark.parametrize("real", [True, False])
def test_a_pass_with_a_partner_in_the_shard(real):
    rng, shape = np.random.default_rng(real), Shape(16, real, 8)
    planned = plan_hamiltonian(random_paulis(rng, 16, 60, 16, real), shape).passes
    psi, before = rng.normal(size=(2, 1 << shape.axes)) / 256
    checked = 0
    for each in (each for each in planned if each.partner):
        layout = random_layout(rng, each, shape, shape.axes)
        free = members_of(len(psi) - 1 & ~touched_bits(each, layout, shape.axes))
        if not free:
            continue
        fixed, results = 1 << int(rng.choice(free)), []
        sweep = bind_full([each], layout, shape.axes)
        for parts in [WHOLE], [Slice(fixed, fixed), Slice(fixed, 0)]:
            lam, energy = before.copy(), zero_sums()
            for part in parts:
                inside = np.arange(len(psi)) & part.fixed == part.value
                source, outside = np.where(inside, psi, np.nan), lam[~inside]
                unused = np.empty(0), zero_sums(0)
                sweep.run(Workspace(team_of(2), source, lam, 0, *unused, energy, None), part=part)
                assert np.array_equal(lam[~inside], outside)
            results.append((lam.tobytes(), energy.tolist()))
        assert results[0] == results[1]
        checked += 1
    assert checked >= 5
