"""A test of one machine that needs no other machine.

Its ranks run their part of the forward sweep on made-up amplitudes, with its remaps and its digest.
A search for eigenstates has no circuit to speak of, so its ranks apply H instead.
Two machines that hold the same ranks in turn must get the same bits.
"""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.exchange.made_up_peers import make_up
from qshard.faults import fault_context, memory_fault_point
from qshard.kernels.state.digest import checksum_of
from qshard.numerics.seals import hash_of
from qshard.rank.eigen.starts import rest
from qshard.rank.eigen.trips import LAM, PSI, VectorTrip
from qshard.rank.state import LocalState


def rehearse(state: LocalState, params: Floats) -> int:
    """Return a hash of the result. All ranks of a machine must do so at once, and lose psi."""
    fault_context(phase="rehearsal")
    is_search = bool(state.program.plan.search)
    state.begin(params, with_lam=is_search)
    phase = "hamiltonian" if is_search else "forward"
    work, instructions = state.work, state.instructions(phase, None, None)
    with state.replay.suspended(), state.mesh.exchanger.with_made_up_peers() as peers:
        state.reset()
        start: tuple[Floats | Ints, ...] = state.start_of("forward")
        make_up(work.psi)
        if is_search:
            start = (_rehearse_trip(state),)
        work.is_rehearsal = True
        state.execute(instructions, phase)
        work.is_rehearsal, work.copies[:] = False, 0  # Made-up copies match no original.
        memory_fault_point("handover.rehearsed", work.psi)
        digests = state.digest_sums()
    vectors = state.vectors[: 1 + is_search]
    found = [*vectors, work.angles, work.checksum, *start, peers.heard, digests]
    return hash_of([*found, np.array([_flushes_subnormals()])])


def _rehearse_trip(state: LocalState) -> Ints:
    """Make psi and lam by the search's own algebra, and return its sums."""
    rest(state)
    make_up(state.vectors[LAM])
    trip = VectorTrip(state, {})
    noise = trip.project(trip.precondition(trip.random(1), 0.0, 1.0))
    psi = trip.combine([(1e-6, noise), (1.0, trip.read(PSI))])
    trip.dot(psi, trip.read(LAM))
    trip.write(PSI, psi)
    return trip.run_here()


def _flushes_subnormals() -> bool:
    """Tell whether a library has set the processor so. No made-up amplitude is that small."""
    return not checksum_of(np.ones(1, np.int64).view(float))
