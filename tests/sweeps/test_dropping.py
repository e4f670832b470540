"""A drop pass zeroes just what fails its conditions, and the placement counts what is left."""

import numpy as np
import pytest

from qshard.arithmetic.gate_passes import DropPass
from qshard.arithmetic.reach import reached_by, reached_share
from qshard.numerics.exact import to_floats, zero_sums
from qshard.placement.dealing import deal, split
from qshard.placement.passes.row import Holdings
from qshard.placement.sector_walk import sector_layout
from qshard.state.layout import Shape, conditions_at
from qshard.state.ownership import Ownership, even_bounds
from qshard.state.sector import Sector
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.binding import Binding
from qshard.sweeps.dropping import DropSweep
from tests.support.sector_gates import bare_workspace
from tests.support.sectors import logical_indices

QUBITS, RANKS, INITIAL = 18, 3, 0xFF
DOUBLES = [1 << i | 2 << j | 1 << a | 2 << b for i, j, a, b in np.ndindex(8, 8, 16, 16)
           if i % 2 == j % 2 == a % 2 == b % 2 == 0 and min(a, b) >= 8]  # fmt: skip


def stored(storage, real, rng):
    order = rng.permutation(QUBITS).tolist()
    if storage == "full":
        shape = Shape(QUBITS, real, 3)
        layout = (*range(QUBITS, shape.axes), *order)
        return shape, layout, Ownership(shape.shard_bits, even_bounds(8, RANKS))
    shape = split(Shape(QUBITS, real, 0, Sector(0x15555, 0x2AAAA, ((4, 4),))), 2, 1)
    return shape, sector_layout(shape, order), deal(shape, RANKS)


def meets(indices, conditions):
    return np.all([np.bitwise_count(indices & mask) % 2 == value for mask, value in conditions], 0)


def test_doubles_keep_the_excitation_level_even_and_leave_other_qubits_alone():
    shape = Shape(QUBITS, True, 0, Sector(0x15555, 0x2AAAA, ((4, 4),)))
    *unflipped, (level, _) = conditions = reached_by(DOUBLES, INITIAL, shape)
    assert unflipped == [(1 << 16, 0), (1 << 17, 0)]
    assert level in {0xFF, 0xFF00, 0xAA55, 0x55AA}
    assert reached_share(shape, conditions) == pytest.approx((5 / 9) ** 2 / 2)


@pytest.mark.parametrize("sliced", [False, True])
@pytest.mark.parametrize("real", [True, False])
@pytest.mark.parametrize("storage", ["full", "sector"])
def test_only_what_fails_a_condition_is_zeroed_and_its_squares_are_counted(storage, real, sliced):
    rng = np.random.default_rng([real, sliced])
    shape, layout, ownership = stored(storage, real, rng)
    kept = reached_by([*DOUBLES, shape.imaginary_mask], INITIAL, shape)
    counted = Holdings(ownership).reached(conditions_at(kept, layout))
    sweep = DropSweep(DropPass(tile=0, kept=kept), Binding(layout, shape, ownership))
    part = Slice(1 << 9 | 1 << 13, 1 << 13) if sliced else WHOLE
    for rank in range(RANKS):
        indices = logical_indices(ownership, rank, layout)
        physical = logical_indices(ownership, rank, range(shape.axes))
        before = rng.normal(size=(2, len(indices)))
        work = bare_workspace(2, list(before.copy()), np.zeros(0), zero_sums(0))
        work.rank, work.first_index = rank, int(physical[0])
        sweep.run(work, part=part)
        dropped = ~meets(indices, kept) & (physical & part.fixed == part.value)
        assert np.array_equal([work.psi, work.lam], np.where(dropped, 0, before))
        squares = (before[:, dropped] ** 2).sum(axis=1)
        np.testing.assert_allclose(to_floats(work.dropped_squares), squares, rtol=1e-13)
        assert counted[rank] == pytest.approx(meets(indices, kept).sum(), rel=0.1)
