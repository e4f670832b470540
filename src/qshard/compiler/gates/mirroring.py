"""Makes a full vector's forward sweep the adjoint's passes in reverse.

Its passes change what its axes mean. Only then do both sweeps pass through the same vectors, so
that ranks can keep states of the one for the other. See docs/internals/kept-states.md.
"""

from functools import partial
from typing import cast

from msgspec.structs import replace

from qshard.arithmetic.gate_passes import GatePass
from qshard.arithmetic.plan import Phase, Plan
from qshard.compiler.gates.stages import stage_starts
from qshard.compiler.gates.tile_search import tile_sizes
from qshard.compiler.gates.tile_steps import regrouped
from qshard.state.layout import Parities


def with_mirrored_sweeps(plan: Plan) -> Plan:
    """Return such a plan, unless its adjoint sweep also undoes a change of basis."""
    if plan.phases["basis"].passes:
        return plan
    adjoint, passes = plan.phases["backward"], list[GatePass]()
    reached: Parities = ()
    regroup = partial(regrouped, register_bits=tile_sizes(plan.shape, False, ()).register_bits)
    for undoing in (cast(GatePass, own) for own in reversed(adjoint.passes) if own.gates):
        # What the adjoint's vectors have reached after this pass includes what psi has before it.
        passes.append(replace(undoing.with_steps(regroup).reversed(), reached=reached))
        reached = undoing.reached
    stops = stage_starts(passes, plan.shape)
    forward = Phase("gates", tuple(passes), stops=stops, basis_state=adjoint.basis_state)
    return replace(plan, phases=plan.phases | {"forward": forward}, is_mirrored=True)
