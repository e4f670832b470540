"""Which exchanges carry values on a grid, and what share of their bits TCP then needs."""

from collections.abc import Iterable
from statistics import fmean

from msgspec.structs import replace

from qshard.arithmetic.grid import Rounding
from qshard.arithmetic.plan import STEP_PHASES, Phase, Plan
from qshard.placement.costs import UNROUNDED_SHARE, packed_share
from qshard.placement.moves import PassRange, Remap, RoundStage
from qshard.placement.walk import PlacedPhase

_RESIDUE_BITS, _UNROUNDED_RESIDUE_BITS = 5.5, 17.0
"""What is left of a dense psi that is reduced, in bits above its grid's step or its last digits."""
_LENT_VECTORS = {"send": (0,), "return": (1,)}


def with_shares(plan: Plan, name: str, placed: PlacedPhase) -> PlacedPhase:
    """Give each remap of a phase the share that follows from the roundings before it."""
    if not (plan.grid and name in STEP_PHASES):
        return placed
    phase, actions = plan.phases[name], []
    ends = {own.index + 1: own.bits for own in phase.roundings or () if not own.is_inside}
    psi = lam = 0.0
    if name not in ("forward", "backward"):
        psi = (plan.phases["forward"].roundings or ())[-1].bits[0]
    for action in placed.actions:
        if isinstance(action, Remap):
            action = replace(action, share=_share((psi, lam)[: action.vectors]))
        for index in range(action.start, action.stop) if isinstance(action, PassRange) else ():
            keeps_psi = phase.kind == "operator" and not phase.passes[index].turns_psi
            psi, lam = ends.get(index + 1, (psi * keeps_psi, 0.0))
        actions.append(action)
    return replace(placed, actions=tuple(actions))


def share_in_pass(phase: Phase, index: int, stage: RoundStage | None = None) -> float:
    """Return the share of what a pass sends by itself, or one stage of its lending."""
    vectors = _LENT_VECTORS.get(stage, ()) if stage else range(phase.vectors)
    roundings: Iterable[Rounding] = phase.roundings or ()
    bits = next((own.bits for own in roundings if own.is_inside and own.index == index), (0.0, 0.0))
    return _share([bits[vector] for vector in vectors] or [0.0])


def with_psi_reduced(share: float, vectors: int) -> float:
    """Return what is left of a share if only psi's low bits travel. See `with_kept_states`."""
    bits = _RESIDUE_BITS if share < UNROUNDED_SHARE else _UNROUNDED_RESIDUE_BITS
    return share - max(0.0, share - packed_share(bits)) / vectors


def _share(bits: Iterable[float]) -> float:
    return fmean([packed_share(own) if own else UNROUNDED_SHARE for own in bits])
