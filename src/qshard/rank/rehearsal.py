"""A test of one machine that needs no other machine.

Its ranks run their part of the forward sweep on made-up amplitudes, with its remaps and its digest.
Two machines that hold the same ranks in turn must get the same bits.
"""

import numpy as np

from qshard.arrays import Floats
from qshard.exchange.made_up_peers import make_up
from qshard.faults import fault_context, memory_fault_point
from qshard.kernels.state.digest import checksum_of
from qshard.numerics.seals import hash_of
from qshard.rank.state import LocalState


def rehearse(state: LocalState, params: Floats) -> int:
    """Return a hash of the result. All ranks of a machine must do so at once, and lose psi."""
    fault_context(phase="rehearsal")
    state.begin(params)
    work, instructions = state.work, state.instructions("forward", None, None)
    with state.replay.suspended(), state.mesh.exchanger.with_made_up_peers() as peers:
        state.reset()
        start = state.start_of("forward")
        make_up(work.psi)
        state.execute(instructions)
        memory_fault_point("handover.rehearsed", work.psi)
        digests = state.digest_sums()
    found = [work.psi, work.angles, work.checksum, *start, peers.heard, digests]
    return hash_of([*found, np.array([_flushes_subnormals()])])


def _flushes_subnormals() -> bool:
    """Tell whether a library has set the processor so. No made-up amplitude is that small."""
    return not checksum_of(np.ones(1, np.int64).view(float))
