"""The part of H psi with other parities than a tapered state's. It adds only to the variance."""

from dataclasses import replace

import numpy as np

from qshard.arithmetic.operator_passes import PauliPass
from qshard.arithmetic.terms import Terms
from qshard.arrays import Ints
from qshard.compiler.operators.flip_tiles import streams
from qshard.kernels.state.sums import clear
from qshard.numerics.exact import carry, zero_sums
from qshard.placement.moves import moves_between
from qshard.rank.outside_sector import Images
from qshard.rank.state import LocalState
from qshard.state.layout import MIN_SHARD_QUBITS, bring_lowest, members_of
from qshard.sweeps.binding import Binding
from qshard.sweeps.hamiltonian.paulis import PauliSweep

_MOST_TILE_BITS = 12


def square_of_other_parities(
    state: LocalState, terms: Terms, images: Images, factor: float = 1.0
) -> Ints:
    """This rank's share of its squared length, as an exact sum. It overwrites lam.

    The `terms` of H that change a parity are multiplied by `factor`.
    The tile follows from the plan alone, so the bits do not depend on the placement.
    """
    plan, square = state.program.plan, zero_sums()
    shape, layout, shard_bits = plan.shape, state.layout, state.ownership.shard_bits
    size = min(max(MIN_SHARD_QUBITS, *map(int.bit_count, plan.tiles)), _MOST_TILE_BITS)
    lowest = (*members_of(shape.imaginary_mask), *range(size))[:size]
    state.execute(moves_between(layout, bring_lowest(layout, lowest), shard_bits))
    work = replace(state.work, energy_sum=zero_sums(), lam_sum=images.added)
    assert work.lam is not None
    changed, flips = np.divmod(terms.x, 1 << shape.axes)
    for parities in np.unique(changed):
        own = Terms(flips, terms.z, factor * terms.coefficients)[changed == parities]
        passes = [
            PauliPass(tile=tile, lowest=lowest, partner=partner, terms=members)
            for tile, _, partner, members in streams(own, lowest)
        ]
        state.scan(clear, work.lam)
        PauliSweep(passes, Binding(state.layout, shape, state.ownership)).run(work)
        square += images.square(state, work.lam)
        carry(square)
    state.execute(moves_between(state.layout, layout, shard_bits))
    return square
