"""Brings states to the resting layout, as the first vector of a trip."""

import math
from collections.abc import Callable

import numpy as np

from qshard.arithmetic.plan import target_phase
from qshard.arrays import Floats
from qshard.errors import CorruptionError
from qshard.kernels.state.sums import clear
from qshard.rank.algebra.grids import rest, restore_row_order
from qshard.rank.algebra.operators import Operators
from qshard.rank.algebra.trips import PSI, HeldVector, VectorTrip
from qshard.rank.health import expect
from qshard.rank.loss_terms import TargetState
from qshard.rank.padding import check_padding
from qshard.rank.saving import load_state
from qshard.rank.state import LocalState
from qshard.storage.manifest import CIRCUIT_END

_PROOF_SEED = -2


def restart(state: LocalState) -> None:
    """Make psi the state on which the circuit acts."""
    if not state.program.plan.origin:
        return state.reset()
    state.layout = state.program.placement.resting_layout
    state.scan(clear, state.vectors[PSI])  # Where padding lies depends on the layout.
    trip, origin = trip_with_origin(state)
    trip.write(PSI, origin)
    trip.run()
    return begin_checksum(state, trip.checksum(PSI, written=True))


def trip_with_origin(state: LocalState) -> tuple[VectorTrip, HeldVector]:
    """Begin a trip that reads the held vector on which the circuit acts."""
    origin, slot = state.program.plan.origin, len(state.vectors) - 1
    assert origin
    trip = VectorTrip(state, {slot: origin.digest})
    return trip, trip.read(slot)


def begin_checksum(state: LocalState, whole: int) -> None:
    """Let gates keep up psi's checksum from that which a trip has found."""
    own = whole % (1 << 64) if state.mesh.rank == 0 else 0
    state.work.checksum[:] = np.array(own, np.uint64).view(np.int64)


def run_to_rest(state: LocalState) -> None:
    """Make psi the circuit's state at the present angles. lam stays as it is."""
    state.work.lam = None
    restart(state)
    state.run("forward")
    move_to_rest(state)


def move_to_rest(state: LocalState) -> None:
    """Take psi on from the end of the forward sweep. Afterwards lam is in use."""
    state.work.lam = None
    if state.program.plan.origin:
        restore_row_order(state, vectors=1)
    state.run("basis", "hamiltonian")
    state.work.lam = state.vectors[1]


def make_target(state: LocalState, target: TargetState) -> None:
    """Make psi a target. lam is lost."""
    if stored := target.stored:
        state.point = np.zeros(0), np.array([stored.state.phase]), False
        load_state(state, state.folder_of(stored.run), stored.state, CIRCUIT_END)
    elif target.circuit is None:
        state.begin(target.params)
        run_to_rest(state)
    else:
        _run_other_circuit(state, target.circuit, target.params)
    state.work.lam = state.vectors[1]


def _run_other_circuit(state: LocalState, number: int, params: Floats) -> None:
    tape, combinations, *_ = state.program.target_tapes[number]
    state.point = combinations.after(tape.values(params)), np.zeros(1), False
    state.reset(phase := target_phase(number))
    state.run(phase, "forward")
    restore_row_order(state)


def make_noise(state: LocalState) -> Operators:
    """Make psi a fixed random unit vector, on which machines are tested. lam is lost."""
    rest(state)
    for vector in state.vectors[:2]:
        state.scan(clear, vector)
    operators = Operators(state, {}, 0.0)
    state.custody.watch(operators.digests)
    write_noise(operators, within_span=False)
    return operators


def write_noise(operators: Operators, *, within_span: bool) -> None:
    """Write a fixed random unit vector to psi."""

    def noise_of(trip: VectorTrip) -> HeldVector:
        noise = trip.random(_PROOF_SEED)
        return trip.project(noise) if within_span else noise

    trip = operators.trip()
    square = trip.dot(noise := noise_of(trip), noise)
    trip.run()
    trip = operators.trip()
    trip.write(PSI, trip.combine([(1 / math.sqrt(square()), noise_of(trip))]))
    trip.run()


def trip_after_gates(state: LocalState, digests: dict[int, int]) -> tuple[VectorTrip, HeldVector]:
    """Begin a trip that reads a state which has just been made, and checks it as a digest does."""
    check_padding(state)
    digests.pop(PSI, None)
    kept_up, trip = int(state.mesh.all_reduce(state.work.checksum)[0]), VectorTrip(state, digests)
    psi = trip.read(PSI)
    norm: Callable[[], float] = trip.dot(psi, psi)

    def check() -> None:
        if (trip.checksum(PSI, written=False) - kept_up) % (1 << 64):
            raise CorruptionError("the state is damaged: it changed between two passes of gates")
        expect(state.program.plan, "its norm", norm(), 1.0)

    state.keep("state's digests and norm", kept_up % (1 << 64))
    trip.check = check
    return trip, psi
