"""The steps of one evaluation's grids, which all ranks choose alike."""

from typing import TYPE_CHECKING

from qshard.arithmetic.grid_steps import NO_GRID, GridSteps
from qshard.arrays import Floats
from qshard.errors import InputError
from qshard.kernels.state.rounding import subtract_multiple
from qshard.state.ownership import even_bounds

if TYPE_CHECKING:
    from qshard.rank.state import LocalState


def first_steps(state: "LocalState", params: Floats) -> GridSteps:
    """Choose the steps that hold until H psi is whole. A point with no gradient has none."""
    program = state.program
    assert program.plan.grid and program.step_rule
    try:
        slopes = program.plan.grid.slopes(program.tape, params)
    except InputError:
        return NO_GRID
    return state.keep("grids' steps", program.step_rule.first(state.work.angles, slopes))


def centre_lam(state: "LocalState", mean: float, spread: float) -> None:
    """Take `mean` times psi out of lam, which leaves the length `spread`, and choose new steps.

    That changes no derivative. But lam needs fewer bits, and magnifies psi's errors less.
    """
    work, rule = state.work, state.program.step_rule
    assert rule and work.lam is not None
    state.scan(subtract_multiple, work.lam, work.psi, mean)
    work.steps = state.keep("grids' steps", rule.adjoint(work.steps, work.angles, mean, spread))


def own_errors(state: "LocalState", params: Floats, steps: GridSteps) -> Floats | float:
    """Bound what the grids have added to each derivative of this rank's block."""
    grid, mesh = state.program.plan.grid, state.mesh
    if not (grid and steps.bound):
        return 0.0
    first, stop = even_bounds(len(params), mesh.ranks)[mesh.rank : mesh.rank + 2]
    outer, inner = grid.slopes(state.program.tape, params)[:, first:stop]
    errors: Floats = steps.error * outer + steps.inner_error * inner
    return state.keep("angles' slopes", errors)
