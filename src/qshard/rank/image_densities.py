"""Two-particle density matrices between a state and what a plan's operators make of it."""

import numpy as np

from qshard.arithmetic.plan import observable_phase
from qshard.arrays import Floats
from qshard.kernels.state.sums import clear
from qshard.rank.algebra.grids import rest, restore_row_order
from qshard.rank.algebra.operators import Operators
from qshard.rank.algebra.states import move_to_rest
from qshard.rank.algebra.trips import LAM, PSI
from qshard.rank.sector_density import measure_densities
from qshard.rank.state import LocalState


def image_densities(state: LocalState, numbers: range) -> Floats:
    """Measure them for these operators, summed over spins. psi stays as it is."""
    if state.layout != state.program.placement.resting_layout:
        move_to_rest(state)
    rest(state)
    state.scan(clear, state.vectors[LAM])  # Trips leave its padding alone.
    operators, found = Operators(state, {}, 0.0), []
    state.custody.watch(operators.digests)
    for phase in map(observable_phase, numbers):
        operators.mean(phase)
        densities = measure_densities(state, "density", state.program.operator_weights[phase])
        found.append(state.keep("density matrices", densities.summed()[1]))
        restore_row_order(state)
        trip = operators.trip()  # It compares both digests.
        trip.read(PSI)
        trip.read(LAM)
        trip.run()
    return np.array(found)
