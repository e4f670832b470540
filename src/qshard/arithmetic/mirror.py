"""Where the adjoint sweep passes through the states of the forward sweep.

A *position* counts the forward sweep's passes: position p is the state after the first p of them.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Sequence
from itertools import accumulate

from qshard.arithmetic.plan import Plan
from qshard.state.layout import Pass, Shape

FEWEST_KEPT_BYTES = 16 << 20
"""Of a vector. A smaller one waits for its peers, and not for its bytes."""


def is_worth_keeping(shape: Shape) -> bool:
    """Tell whether the state is divided, and so large that fewer bytes make a step shorter."""
    return shape.global_bits > 0 and 8 * shape.stored_doubles >= FEWEST_KEPT_BYTES


def may_keep_states(plan: Plan) -> bool:
    """Tell whether a step undoes its own forward sweep, and is worth keeping states of that."""
    is_step = "backward" in plan.phases and not (plan.loss or plan.space or plan.rests)
    return is_step and is_worth_keeping(plan.shape) and bool(plan.shape.sector or plan.is_mirrored)


def counterparts(forward: Sequence[Pass], adjoint: Sequence[Pass]) -> list[int | None]:
    """Find for each pass of the adjoint the forward pass whose gates it is about to undo.

    A full vector's sweeps must have the same passes. None for drop passes and changes of basis.
    """
    done = list(accumulate(len(doing.gates) for doing in forward))
    left = list(accumulate(len(undoing.gates) for undoing in reversed(adjoint)))[::-1]
    most = done[-1] if done else 0
    return [
        None if undoing.only_drops or not 0 < count <= most else bisect_left(done, count)
        for undoing, count in zip(adjoint, left, strict=True)
    ]


def positions_undone(plan: Plan) -> dict[int, int]:
    """Map the adjoint's passes before which psi is a state of the forward sweep to its position."""
    forward, adjoint = plan.phases["forward"].passes, plan.phases["backward"].passes
    found, unmatched, position = dict[int, int](), Counter[object](), 0
    for index, own in reversed(list(enumerate(counterparts(forward, adjoint)))):
        if own is None:
            if adjoint[index].only_drops and index + 1 in found:
                found[index] = found[index + 1]
            continue
        unmatched.update(adjoint[index].gates)
        for applied in forward[position : own + 1]:
            unmatched.subtract(applied.gates)
        unmatched, position = Counter({gate: n for gate, n in unmatched.items() if n}), own + 1
        if not unmatched:
            found[index] = position
    return found
