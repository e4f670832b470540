"""At a mark psi is kept or computed again, with the same bits whatever the ranks and the memory."""

import numpy as np
import pytest

from qshard import codec
from qshard.errors import CorruptionError
from qshard.model import reference
from qshard.placement.moves import Keep, Lay, PassRange, Recall, Regain
from qshard.placement.passes import sector_gates
from qshard.rank.executor import Executor
from qshard.rank.program import Program
from qshard.rank.requests import Evaluate
from qshard.rank.worker import Worker
from tests.rank.test_take_over import Relay
from tests.support.marks import RANKS, case, placed
from tests.support.meshes import run_on_mesh
from tests.support.ranks import run_ranks
from tests.support.schedules import allow_tiny_pieces

KINDS = ["layers", "full", "uccsd", "complex", "total count", "irrep", "late terms", "lucj"]
KINDS += ["product", "even"]


@pytest.fixture(autouse=True)
def as_if_large(monkeypatch):
    allow_tiny_pieces(monkeypatch)
    monkeypatch.setattr(sector_gates, "_DIRECT_ROUND_DOUBLES", 400)


def numbers_in(outcome):
    return np.array([outcome.energy, *outcome.gradient])


def evaluated(plan, params, ranks, share, **options):
    """Return the numbers and the bytes sent. A second request finds the first one's copies."""
    requests = [Evaluate(params[::-1].copy(), True), Evaluate(params, True)]
    options = {"transport": "tcp", "placement": placed(plan, ranks, share)} | options
    reports = run_ranks(plan, ranks, requests, **options)[-1]
    return numbers_in(reports[0].outcome), sum(report.bytes_sent for report in reports)


def actions_of(placement):
    return list(placement.phases["backward"].in_order())


@pytest.mark.parametrize("kind", KINDS)
def test_answers_are_right_and_have_the_same_bits_with_any_memory_and_ranks(kind):
    problem, params, unmarked, plan = case(kind)
    assert len(plan.phases["backward"].marks) > 1
    found, sent = evaluated(plan, params, RANKS, 1)
    energy, gradient = reference.energy_and_gradient(problem.circuit, problem.hamiltonian, params)
    np.testing.assert_allclose(found, [energy, *gradient], rtol=0, atol=1e-11)
    assert sent < evaluated(unmarked, params, RANKS, 1)[1]
    for ranks, share, options in [
        (RANKS, 0, {}),
        (RANKS, 0.4, {"threads": 2}),
        (1, 0.5, {}),
        (2, 1, {"transport": "auto"}),
        (3, 1, {}),
        (7, 0.7, {"transport": "auto", "machines": [4, 3]}),
    ]:
        assert evaluated(plan, params, ranks, share, **options)[0].tobytes() == found.tobytes()


def test_the_cases_have_every_way_to_a_mark():
    every = [placed(case(kind)[3], RANKS, share) for kind in KINDS for share in (0, 0.4, 1)]
    actions = [action for placement in every for action in actions_of(placement)]
    roles = {action.role for action in actions if isinstance(action, PassRange)}
    assert roles == {"own", "redone", "replayed", "journalled", "lam"}
    assert any(isinstance(action, Lay) and action.items.journals for action in actions)
    assert {"SpinSwap", "RowShuffle", "CheckRedone"} <= {
        type(action).__name__ for action in actions
    }


@pytest.mark.parametrize("kind", KINDS)
def test_with_ample_memory_psi_is_never_sent_back_and_with_none_nothing_is_kept(kind):
    plan = case(kind)[3]
    ample, none = placed(plan, RANKS, 1), placed(plan, RANKS, 0)
    assert not any(isinstance(own, Lay) for own in actions_of(ample))
    assert none.spare_bytes == 0 < ample.spare_bytes
    forward = none.phases["forward"].in_order()
    assert not any(isinstance(own, Keep | Recall | Regain) for own in [*forward, *actions_of(none)])


@pytest.mark.parametrize("share", [0.3, 0.6, 1])
@pytest.mark.parametrize("kind", ["layers", "uccsd", "irrep"])
def test_ranks_keep_no_more_than_the_placement_says(kind, share, tmp_path):
    _, params, _, plan = case(kind)
    program = Program(plan, placement := placed(plan, RANKS, share))

    def serve(mesh):
        worker, sizes = Worker(program, mesh, 1, tmp_path), [0]
        keeper, carry_out = worker._state.keeper, worker._state.keeper.carry_out

        def measured(*arguments):
            carry_out(*arguments)
            kept = list(keeper._kept.values())
            sizes.append(sum(own.nbytes for one in kept for own in list(one.arrays.values())))

        keeper.carry_out = measured
        for _ in range(2):
            worker.handle(Evaluate(params, True))
        return max(sizes)

    # Parities and labels divide so few amplitudes unevenly.
    assert max(run_on_mesh(serve, [RANKS])) <= 1.3 * placement.spare_bytes


@pytest.mark.parametrize(
    ("kind", "share"),
    [("layers", 1), ("layers", 0.4), ("uccsd", 1), ("uccsd", 0.4), ("late terms", 1)],
)
def test_a_step_goes_on_from_every_pause_point_without_its_copies(kind, share, tmp_path):
    _, params, _, plan = case(kind)
    program, request = (
        Program(plan, placed(plan, 2, share)),
        Evaluate(params, True, kind == "late terms"),
    )

    def serve(mesh):
        relay = Relay(program, mesh, tmp_path)
        return relay.handle(request).outcome, relay.handovers

    (outcome, handovers), _ = run_on_mesh(serve, [2], deadline_s=600, transport="tcp")
    assert handovers > 2 * len(plan.phases["backward"].marks) // 3
    assert numbers_in(outcome).tobytes() == evaluated(plan, params, RANKS, 1)[0].tobytes()


def strikes(plan, params, share, folder, damage):
    """Damage the last rank before each of its computations in turn, and count what is seen.

    Return how many strikes were detected, and how many changed a result undetected.
    """
    program = Program(plan, placed(plan, 2, share))

    def attempt(due, mesh):
        worker, seen, compute = Worker(program, mesh, 1, folder), [], Executor._compute

        def struck(executor, action, phase, part):
            if phase == "backward" and seen.append(action) is None and len(seen) == due:
                mesh.rank and damage(worker._state)
            compute(executor, action, phase, part)

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Executor, "_compute", struck)
            try:
                return codec.encode(worker.handle(Evaluate(params, True)).outcome), seen
            except CorruptionError:
                return None, seen

    def serve(mesh):
        clean, seen = attempt(0, mesh)
        found = [attempt(due, mesh)[0] for due in range(1, len(seen) + 1, -(-len(seen) // 60))]
        return found.count(None), len(found) - found.count(None) - found.count(clean)

    return run_on_mesh(serve, [2], deadline_s=600)[0]


def largest_of(values):
    return np.argmax(abs(values))


def damage_psi(state):
    state.work.psi[largest_of(state.work.psi)] += 1.1e-10


def damage_all_of(kind):
    def damage(state):
        for (own, _), kept in state.keeper._kept.items():
            for values in [array for array in kept.arrays.values() if array.size][: own == kind]:
                values[0] = np.nextafter(values[0], 2)

    return damage


@pytest.mark.parametrize("share", [0, 0.4, 1])
@pytest.mark.parametrize("kind", ["layers", "uccsd"])
def test_damage_to_a_psi_that_is_discarded_later_is_detected(kind, share, tmp_path):
    _, params, _, plan = case(kind)
    detected, missed = strikes(plan, params, share, tmp_path, damage_psi)
    assert detected > 5 and not missed


@pytest.mark.parametrize(
    ("kind", "kept"), [("layers", "copy"), ("uccsd", "copy"), ("uccsd", "journal")]
)
def test_a_last_bit_that_changes_in_what_is_kept_is_detected(kind, kept, tmp_path):
    _, params, _, plan = case(kind)
    detected, missed = strikes(plan, params, 1, tmp_path, damage_all_of(kept))
    assert detected > 3 and not missed
