"""Leaves the rows' own terms to the adjoint sweep, which applies them after its first spin swap.

They are then terms of the columns, and nothing is borrowed. That is exact if they commute with all
gates that the adjoint has undone by then. See journal/late-terms.md.
"""

from itertools import takewhile
from typing import TypeVar

from msgspec.structs import replace

from qshard.arithmetic.plan import Plan
from qshard.arithmetic.sector_molecular import LateTermsPass
from qshard.state.layout import Pass

_Undone = TypeVar("_Undone", bound=Pass)


def starting_at(last_stop: int, adjoint: tuple[_Undone, ...]) -> tuple[_Undone, ...]:
    """Give the passes before the first swap the global axes of H's last stop, if they allow it."""
    first = tuple(takewhile(lambda undone: not undone.transposed, adjoint))
    if first == adjoint or any(own.tile & last_stop or own.exchanged_axes for own in first):
        return adjoint
    return *(replace(undone, global_axes=last_stop) for undone in first), *adjoint[len(first) :]


def with_late_terms(plan: Plan) -> Plan:
    """Return the plan of a gradient with a `LateTermsPass`, if its adjoint sweep allows one."""
    operator, adjoint = plan.phases["hamiltonian"], plan.phases["backward"]
    swap = next((at for at, undone in enumerate(adjoint.passes) if undone.transposed), None)
    if swap is None or not all(undone.spares_rows(plan.shape) for undone in adjoint.passes[:swap]):
        return plan
    rows, passes = plan.shape.sides[1].axes, list(operator.passes)
    for place, borrowing in enumerate(passes):
        if terms := borrowing.on_columns(rows):
            # It comes last in H psi, where a gradient can leave it out, and needs no move there.
            del passes[place]
            last_stop = passes[-1].global_axes
            passes.append(replace(borrowing, global_axes=last_stop))
            top = adjoint.passes[swap].global_axes
            late = LateTermsPass(tile=terms.tile, global_axes=top, transposed=True, terms=terms)
            undoing = *starting_at(last_stop, adjoint.passes)[:swap], late, *adjoint.passes[swap:]
            phases = {
                "hamiltonian": replace(operator, passes=tuple(passes), stops=(len(passes) - 1,)),
                "backward": replace(adjoint, passes=undoing, stops=(swap + 1,)),
            }
            return replace(plan, phases=plan.phases | phases)
    return plan
