"""Generators that give every active orbital a part in the state, so that it can relax.

An orbital that is exactly empty or full feels no force. If it suits the state badly, the pool
promises nothing for it either, and ADAPT-VQE would end at a saddle point of CASSCF.
"""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.chemistry.molecule import qubit_map
from qshard.model.adaptation import Adaptation
from qshard.model.relaxation import Relaxation
from qshard.state.layout import mask_of

_ROUNDING = 1e-9
"""Of the steepest slope."""


def for_idle_orbitals(
    adaptation: Adaptation, space: Relaxation, chosen: Ints, slopes: Floats
) -> Ints:
    """Choose the steepest move of an electron pair for each orbital that has had none.

    Where no such move has a slope, any double excitation of the orbital serves.
    """
    limits, gates = adaptation.limits, adaptation.pool.gates
    flips = np.array([mask_of(gates[members[0]].qubits) for members in adaptation.members])
    sizes, taken = abs(slopes), list[int]()
    is_double, has_slope = np.bitwise_count(flips) > 2, sizes > _ROUNDING * sizes.max()
    for orbital in (1 << qubit_map(space.active, space.spin_order)).sum(axis=0):
        for serves in flips & orbital == orbital, is_double & (flips & orbital != 0):
            if serves[chosen].any() or serves[taken].any():
                break
            if (serves & has_slope).any():
                taken.append(int((sizes * serves).argmax()))
                break
    room = min(limits.batch or len(taken), limits.max_angles - len(chosen))
    return np.array(taken[:room], np.int64)
