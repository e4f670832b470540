"""Takes one spin's own terms twice in place of the other's, for a state that treats both alike.

The energy is then the same at all parameters, and so is its gradient. H psi is not, so the phase
ends with two passes that make it so, and a step leaves those out. See journal/product-start.md.
"""

import math

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.plan import Plan
from qshard.arithmetic.rotated import RotatedRowsPass
from qshard.arithmetic.terms import terms_of
from qshard.bases.budget import is_within_budget
from qshard.compiler.operators.integrals import integrals_of
from qshard.compiler.removal import Rules
from qshard.compiler.sector.late_terms import starting_at
from qshard.compiler.sector.molecular.same_spin import same_spin_pass
from qshard.model.pauli import PauliSum
from qshard.state.layout import Pass, Shape

_Rewritten = tuple[list[Pass], list[Pass]]
"""The passes of a step, and those that complete H psi."""


def with_doubled_terms(plan: Plan, hamiltonian: PauliSum, rules: Rules) -> Plan | None:
    """Rewrite the plan of a circuit that `treats_spins_alike`. None unless H does so too."""
    operator = plan.phases["hamiltonian"]
    passes: list[Pass] = list(operator.passes)
    rewritten = _without_rows(passes, plan.shape) or _without_columns(passes, plan.shape)
    if plan.phases["basis"].passes or not rewritten:
        return None
    unit = rules.unit_of(hamiltonian, "backward" in plan.phases)
    difference = _spin_difference(hamiltonian, plan.shape, unit)
    if difference and not is_within_budget(plan.cleanup + difference, unit):
        return None
    kept, completing = rewritten
    last = kept[-1]
    tail = [replace(own, global_axes=last.global_axes, reached=last.reached) for own in completing]
    phases = {"hamiltonian": replace(operator, passes=(*kept, *tail), stops=(len(kept),))}
    if adjoint := plan.phases.get("backward"):
        phases["backward"] = replace(adjoint, passes=starting_at(last.global_axes, adjoint.passes))
    cleanup = plan.cleanup + difference
    return replace(plan, phases=plan.phases | phases, cleanup=cleanup, doubles_own_terms=True)


def _spin_difference(hamiltonian: PauliSum, shape: Shape, unit: float) -> float:
    """Bound the norm of the difference between the spins' own terms."""
    integrals = integrals_of(terms_of(hamiltonian, shape), shape, shape.sides[1].axes, unit)
    one, other = (same_spin_pass(integrals, shape, on_rows=on_rows) for on_rows in (False, True))
    differences = one.one_body - other.one_body, one.two_body - other.two_body
    return math.fsum(math.fsum(np.abs(table).ravel().tolist()) for table in differences)


def _without_rows(passes: list[Pass], shape: Shape) -> _Rewritten | None:
    """Leave out the rows' terms, if they have a pass of their own."""
    columns = shape.sides[0].axes
    rows = [own for own in passes if own.on_columns(columns)]
    kept = _doubled([own for own in passes if not own.on_columns(columns)], on_rows=False)
    if len(rows) != 1 or not kept:
        return None
    return kept, [*rows, rows[0].on_columns(columns).with_own_terms_times(-1, on_rows=False)]


def _without_columns(passes: list[Pass], shape: Shape) -> _Rewritten | None:
    """Leave out the columns' terms, if the rows' share the bases of the terms between the spins."""
    stop, *others = passes
    left = stop.with_own_terms_times(0, on_rows=False)
    if not (stop.column_blocks and left and (kept := _doubled([left, *others], on_rows=True))):
        return None
    mirrored = RotatedRowsPass(tile=0, blocks=stop.column_blocks)
    negated = replace(mirrored, blocks=tuple(block.times(-1) for block in mirrored.blocks))
    return kept, [mirrored.on_columns(shape.sides[0].axes), negated]


def _doubled(passes: list[Pass], on_rows: bool) -> list[Pass] | None:
    """Take one side's own terms twice, which rounds nothing. None unless one pass has them."""
    doubled = [own.with_own_terms_times(2, on_rows=on_rows) for own in passes]
    if sum(map(bool, doubled)) != 1:
        return None
    return [twice or own for twice, own in zip(doubled, passes, strict=True)]
