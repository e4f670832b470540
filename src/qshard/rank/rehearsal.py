"""A test of one machine that needs no other machine.

Its ranks run their part of a step's sweeps on made-up amplitudes, with the remaps and the digest.
A search for eigenstates only applies H, and a simulation runs one remap and a pass of each kind.
Two machines that hold a rank in turn must get the same bits, whichever other ranks they hold.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

import numpy as np

from qshard.arithmetic.plan import Phase
from qshard.arrays import Floats, Ints
from qshard.exchange.made_up_peers import MadeUpPeers, make_up
from qshard.faults import fault_context, memory_fault_point
from qshard.kernels.state.digest import checksum_of
from qshard.kernels.state.sums import clear
from qshard.numerics.checksums import hash_of
from qshard.numerics.exact import to_floats
from qshard.optimizers.method import alone
from qshard.placement.moves import Action, PassRange
from qshard.placement.passes.row import single_passes
from qshard.placement.schedule.phases import PhaseScheduler, one_by_one
from qshard.placement.schedule.tasks import WorkSchedule
from qshard.rank.algebra.grids import rest
from qshard.rank.algebra.trips import LAM, PSI, VectorTrip
from qshard.rank.evaluation import chain_rule_terms
from qshard.rank.state import LocalState
from qshard.rank.trial_stage import kinds_in, trial_stage


def rehearse(state: LocalState, params: Floats) -> int:
    """Hash the result. The rank loses its vectors."""
    fault_context(phase="rehearsal")
    plan, work = state.program.plan, state.work
    has_lam = plan.rests or "backward" in plan.phases
    vectors = state.vectors[: 1 + has_lam]
    state.drop_integrals()
    state.begin(params, has_lam)
    state.finish_tables(lambda own: [own])
    sweeps, hashes = list(_sweeps(state)), []
    with state.replay.suspended(), _apart(state) as peers:
        state.reset()
        start: tuple[Floats | Ints, ...] = state.start_of("forward")
        make_up(work.psi)
        for lam in vectors[1:]:
            state.scan(clear, lam)
        if plan.rests and not plan.loss:
            start = (_rehearse_trip(state),)
        for phase, schedule in sweeps:
            state.executor.run(schedule, phase)
            if schedule.tasks:  # The adjoint undoes the circuit, and might undo its mistakes too.
                hashes.append(hash_of([*vectors, work.checksum]))
        state.forget_copies()
        memory_fault_point("handover.rehearsed", work.psi)
        digests = state.digest_sums()
        if plan.loss:
            make_up(work.psi)
            start = *start, work.angles, _rehearse_trip(state)
        for lam in vectors[1:]:  # No sweep clears its padding.
            state.scan(clear, lam)
    sums = to_floats(np.vstack([work.energy_sum, work.angle_sums, work.density_sums]))
    if "backward" in plan.phases:
        sums = np.append(sums, chain_rule_terms(state, params, slice(None), alone))
    found = [np.array(hashes, np.uint64), work.psi, work.angles, sums, *start, peers.heard, digests]
    return hash_of([*found, np.array([_flushes_subnormals()])])


@contextmanager
def _apart(state: LocalState) -> Iterator[MadeUpPeers]:
    """Have the rank work as if it were alone on its machine, and make all others up."""
    work, overlaps = state.work, state.work.overlaps
    work.is_rehearsal, work.overlaps = True, state.mesh.ranks > 1
    with state.mesh.exchanger.with_made_up_peers() as peers:
        yield peers
    work.is_rehearsal, work.overlaps = False, overlaps


def _sweeps(state: LocalState) -> Iterator[tuple[str, WorkSchedule[Action]]]:
    """Yield the phases that are rehearsed, in order, each with its schedule."""
    plan, placed = state.program.plan, state.program.placement.phases
    scheduler = PhaseScheduler(plan, state.ownership, costs=state.program.placement.costs)
    if plan.rests and not plan.loss:
        yield "hamiltonian", scheduler.schedule("hamiltonian", placed["hamiltonian"])
        return
    if "hamiltonian" not in plan.phases:
        yield "forward", one_by_one(_sample_of(plan.phases["forward"], placed["forward"].actions))
        return
    for phase in "forward", "basis":
        yield phase, scheduler.schedule(phase, placed[phase])
    yield "singles", one_by_one(state.moves_of("singles"))
    yield (
        "hamiltonian",
        scheduler.schedule("hamiltonian", placed["hamiltonian"], plan.before_adjoint),
    )
    if "backward" in plan.phases:
        yield "backward", scheduler.schedule("backward", placed["backward"])


def _sample_of(phase: Phase, actions: Sequence[Action]) -> list[Action]:
    """Choose a remap, and a pass with each kernel. A whole stage may outlast a notice.

    They are late ones, since early passes skip the tiles that the circuit has not filled yet.
    """
    runs = (action for action in actions if isinstance(action, PassRange))
    chosen, kinds = _around(trial_stage(phase).start, phase, actions), set[type]()
    for one in reversed([one for run in runs for one in single_passes(run, phase)]):
        if not (own := kinds_in([phase.passes[one.start]])) <= kinds:
            chosen.append(one)
            kinds |= own
    return chosen


def _around(stop: int, phase: Phase, actions: Sequence[Action]) -> list[Action]:
    """List the pass before a stop, and all up to the one after it."""
    chosen = list[Action]()
    for action in actions:
        if chosen and isinstance(action, PassRange):
            return [*chosen, next(iter(single_passes(action, phase)))]
        if chosen:
            chosen.append(action)
        elif isinstance(action, PassRange) and action.stop == stop:
            chosen.append([*single_passes(action, phase)][-1])
    return chosen


def _rehearse_trip(state: LocalState) -> Ints:
    """Make psi and lam by the algebra of vectors, and return its sums."""
    rest(state)
    make_up(state.vectors[LAM])
    trip = VectorTrip(state, {})
    noise, plan = trip.random(1), state.program.plan
    if plan.search:
        noise = trip.project(trip.precondition(noise, 0.0, 1.0))
    turned = [] if plan.search or plan.shape.real else trip.times(0.5j, LAM)
    psi = trip.combine([(1e-6, noise), (1.0, trip.read(PSI)), *turned])
    trip.dot(psi, trip.read(LAM))
    trip.write(PSI, psi)
    return trip.run_here()


def _flushes_subnormals() -> bool:
    """Tell whether a library has set the processor so. No made-up amplitude is that small."""
    return not checksum_of(np.ones(1, np.int64).view(float))
