"""The zeros of a young state that no parity proves, and that the exchange still leaves out.

Excitations that all empty the same few orbitals soon span the whole sector, but reach few of its
states. Those are listed one by one, for as long as they are few.
"""

from collections.abc import Iterator

import numpy as np

from qshard.arithmetic.gate_passes import RealRotation
from qshard.arithmetic.plan import Plan
from qshard.arithmetic.reach import reached_share
from qshard.arithmetic.sector_gates import SectorDirectPass, SectorGatePass
from qshard.arrays import Ints
from qshard.numerics.bit_tables import parities
from qshard.placement.passes.row import squeezed

_MOST_STATES = 1 << 20


def early_shares(plan: Plan) -> Iterator[float]:
    """Before each of a sector's first passes: what is sent, over what its parities would leave."""
    shape, forward = plan.shape, plan.phases["forward"]
    states = np.array([forward.basis_state & ~shape.imaginary_mask])
    for each in forward.passes:
        if not (shape.sector and isinstance(each, SectorGatePass | SectorDirectPass)):
            return
        shares = len(states) / shape.sector.size, reached_share(shape, each.reached)
        listed, proved = squeezed(np.ones(2), np.array(shares)).tolist()
        yield min(1.0, listed / proved)
        for rotation in each.rotations:
            states = _after(states, rotation, shape.imaginary_mask)
            if len(states) > min(_MOST_STATES, shape.sector.size // 4):
                return


def _after(states: Ints, rotation: RealRotation, imaginary_mask: int) -> Ints:
    """Both are sorted."""
    if not (flip := rotation.x & ~imaginary_mask):
        return states
    turned = states
    for mask, value in rotation.conditions:
        turned = turned if mask & imaginary_mask else turned[parities(turned & mask) == value]
    turned = np.sort(turned ^ flip)
    places = states.searchsorted(turned)
    is_new = states[places % len(states)] != turned
    return np.insert(states, places[is_new], turned[is_new])
