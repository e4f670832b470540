"""A request's work on each start of a circuit in turn, in the same two vectors."""

from collections.abc import Callable, Sequence
from typing import TypeVar

from qshard.arithmetic.grid_steps import mean_steps
from qshard.arrays import Floats
from qshard.faults import fault_context
from qshard.model.starts import mean_over_starts, start_points
from qshard.numerics.checksums import made_twice
from qshard.rank.evaluation import CheckedEvaluation
from qshard.rank.state import LocalState
from qshard.state.ownership import even_bounds

Found = TypeVar("Found")


def for_each_start(
    state: LocalState, params: Floats, work: Callable[[Floats, bool], Found]
) -> list[Found]:
    """Call `work` with each start's point, and whether it is the first start. List the results.

    The first start comes last, so that a step digests and saves the state of its own parameters.
    """
    if not len(state.program.starts):
        return [work(params, True)]
    points, checksum = made_twice("parameters", lambda: start_points(params, state.program.starts))
    found = []
    for number in reversed(range(len(points))):
        fault_context(start=number)
        found.append(work(points[number], number == 0))
        state.verify_checksums()
    checksum.check()
    return found[::-1]


def mean_evaluation(state: LocalState, parts: Sequence[CheckedEvaluation]) -> CheckedEvaluation:
    """Average the starts' results. The parameters that choose a start get the derivative 0."""
    if len(parts) == 1:
        return parts[0]
    gradients = [part.gradient for part in parts if part.gradient is not None]
    variances = [part.variance for part in parts if part.variance is not None]
    gradient = mean_over_starts(gradients) if gradients else None
    if gradient is not None:
        first = even_bounds(state.program.plan.parameter_count, state.mesh.ranks)[state.mesh.rank]
        gradient[: max(state.program.starts.shape[1] - first, 0)] = 0.0
    energy = mean_over_starts([part.energy for part in parts])
    variance = mean_over_starts(variances) if variances else None
    steps = mean_steps([part.steps for part in parts])
    mean = CheckedEvaluation(energy, variance, gradient, steps=steps)
    return state.keep("energy and derivatives", mean)
