"""Any order that the footprints allow gives the same bits, and a missing footprint is found."""

import numpy as np
import pytest
from msgspec.structs import replace

from qshard.arithmetic.operator_passes import ClearPass
from qshard.arithmetic.plan import Phase
from qshard.errors import CorruptionError
from qshard.kernels.state.sums import clear
from qshard.placement import placement as placing
from qshard.placement.moves import LentRound, Remap
from qshard.placement.passes.table import TABLE
from qshard.placement.schedule import footprints, phases, rounds
from qshard.placement.schedule.checking import ScheduleError
from qshard.placement.schedule.memory import ClassSums, RoundBuffers, psi
from qshard.placement.schedule.tasks import ComputeSlice, WorkSchedule
from qshard.rank.program import Program
from qshard.rank.state import LocalState
from qshard.sweeps.clearing import ClearSweep
from tests.support.lending import AMPLE, placed
from tests.support.meshes import run_on_mesh
from tests.support.order_cases import SUBJECTS, answers, lending, run_case, stepping, subject

LENT = "lent, bk, one stop"


@pytest.mark.parametrize("seed", range(len(SUBJECTS)), ids=list(SUBJECTS))
def test_a_random_case_has_the_bits_of_one_rank_and_the_values_of_numpy(seed):
    assert run_case(seed)


def without(stages, change):
    """Return what takes something out of the footprints of these stages of lent psi."""

    def put_back(patch):
        def lacking(action, pair):
            found = footprints.footprint_of_stage(action, pair)
            return change(found) if action.stage in stages else found

        patch.setattr(rounds, "footprint_of_stage", lacking)

    return put_back


def blind_to_psi(footprint):
    writes = (own for own in footprint.writes if own not in psi())
    return replace(footprint, writes=tuple(map(beside_psi, writes)), reads=())


def beside_psi(memory):
    return replace(memory, displaces_psi=False) if isinstance(memory, RoundBuffers) else memory


def without_sums(footprint):
    return replace(footprint, writes=tuple(k for k in footprint.writes if k != ClassSums()))


def clear_in_the_first_slice(patch):
    def run(sweep, work, passes, part):
        if work.lam is not None and not part.value:
            work.team.run(clear, work.lam)

    row = TABLE[ClearPass]
    patch.setattr(ClearPass, "only_clears_lam", False)
    patch.setattr(ClearSweep, "run", run)
    patch.setitem(TABLE, ClearPass, type(row)(**vars(row) | {"coupled_bits": lambda *_: 0}))


EVERY_STAGE = "open", "lend", "send", "compute", "return", "take back"
GAPS = {
    "open reads psi": (LENT, without(["open"], blind_to_psi)),
    "a lend reads psi": (LENT, without(["lend"], lambda own: replace(own, reads=()))),
    "buffers lie in psi": (
        LENT,
        without(EVERY_STAGE, lambda own: replace(own, writes=(*map(beside_psi, own.writes),))),
    ),
    "taking back writes psi": ("lent, bk", without(["take back"], without_sums)),
    "clearing is not sliced": ("tour, bk", clear_in_the_first_slice),
    "qubits stay local": (
        "reduced, full",
        lambda patch: patch.setattr(placing, "local_afterwards", lambda *_: 0),
    ),
}
"""Each with a subject that shows it."""


@pytest.mark.parametrize("gap", GAPS)
def test_the_random_cases_fail_if_a_gap_is_put_back(gap, monkeypatch):
    name, put_back = GAPS[gap]
    subject(name)
    put_back(monkeypatch)
    monkeypatch.setattr(phases, "check", lambda _: None)
    with pytest.raises((CorruptionError, AssertionError)):
        for seed in range(40):
            run_case(seed, name, most_ranks=7)
    monkeypatch.undo()
    assert run_case(seed, name, most_ranks=7)


def lend_before_the_moves(tasks):
    """Make the worst order of tasks whose lent stages do not name psi."""
    order = sorted(range(len(tasks)), key=lambda at: not isinstance(tasks[at].action, LentRound))
    return WorkSchedule(tasks, [[ComputeSlice(at)] for at in order])


@pytest.mark.parametrize("spare_bytes", [0, AMPLE], ids=["displaced", "beside"])
@pytest.mark.parametrize(("size", "gradient"), [(1, False), (1e-6, False), (1e-6, True)])
def test_psi_that_is_lent_before_its_remap_is_found_twice(size, gradient, spare_bytes, monkeypatch):
    """First in the schedule, and if that check is left out, by psi's digest."""
    plan, requests, wanted = stepping(*lending("bk", 0, 4), size)
    program, request = Program(plan, placed(plan, 3, spare_bytes)), requests[not gradient]
    assert Remap in map(type, program.placement.phases["hamiltonian"].actions)
    found = answers(program, [request], [1, 1, 1])
    np.testing.assert_allclose(found, wanted[: len(found)], rtol=0, atol=1e-10)

    without(EVERY_STAGE, blind_to_psi)(monkeypatch)
    monkeypatch.setattr(phases, "schedule", lend_before_the_moves)
    with pytest.raises(ScheduleError, match="before the end of Remap"):
        answers(program, [request], [1, 1, 1])
    monkeypatch.setattr(phases, "check", lambda _: None)
    with pytest.raises(CorruptionError):
        answers(program, [request], [1, 1, 1])


def test_gates_that_end_with_a_spin_swap_leave_lam_alone():
    plan = subject("loss, sector")[0].plan
    gates = Phase("gates", (ClearPass(tile=0),), repeats=True)
    plan = replace(plan, phases=plan.phases | {"back to rest": gates})
    program = Program(plan, placing.place(plan, 1))

    def lam_after(mesh):
        state = LocalState(program, mesh, 1)
        state.work.lam = state.vectors[1]
        state.work.lam[:] = 1.0
        state.run("back to rest")
        return state.work.lam.min()

    assert run_on_mesh(lam_after, [1]) == [1.0]
