"""A rehearsal is alike on sound machines, and shows what a step by all ranks would show."""

import numpy as np
import pytest

from qshard import codec
from qshard.compiler.planner import make_plan
from qshard.exchange import remap
from qshard.model.problem import Problem
from qshard.placement.placement import place
from qshard.procedures.procedure import Ask, JointAnswer
from qshard.rank import state
from qshard.rank.executor import Executor
from qshard.rank.program import Program
from qshard.rank.progress import ProgressEstimator
from qshard.rank.requests import Prepare
from qshard.rank.trial_stage import kinds_in
from qshard.rank.worker import Worker
from tests.compiler.pinned import PROBLEMS
from tests.rank.test_take_over import planned, steps
from tests.support import damage
from tests.support.clusters import small_problem
from tests.support.meshes import run_on_mesh
from tests.support.schedules import allow_tiny_pieces

PLANS = (
    *("wide rotation", "tapered", "rotated vector", "small irrep", "complex sector", "half"),
    *("rotated sector", "bridged", "late terms", "sector with Pauli terms", "several starts"),
)


@pytest.mark.parametrize("machines", [[1, 1, 1], [2, 1]])
@pytest.mark.parametrize("name", PLANS)
def test_a_rehearsal_depends_on_the_rank_and_on_nothing_that_it_did_before(
    name, machines, tmp_path, monkeypatch
):
    allow_tiny_pieces(monkeypatch)
    _, plan, params = planned(name)
    program, step = Program(plan, place(plan, 3)), steps(None, params)[0]

    def rehearse(mesh):
        fresh, used = (Worker(program, mesh, threads, tmp_path) for threads in (1, 2))
        first = fresh.rehearse(params)
        found, wanted = (codec.encode(each.handle(step).optimizer) for each in (used, fresh))
        assert found == wanted
        return first, used.rehearse(params)

    fresh, used = zip(*run_on_mesh(rehearse, machines, threads=2), strict=True)
    assert fresh == used and len(set(fresh)) == 3


@pytest.mark.parametrize(
    "name", ["wide rotation", "rotated vector", "small irrep", "complex sector", "rotated sector"]
)
def test_a_rehearsal_does_not_depend_on_which_ranks_share_a_machine(name, tmp_path, monkeypatch):
    allow_tiny_pieces(monkeypatch)
    _, plan, params = planned(name)
    program, step = Program(plan, place(plan, 4)), steps(None, params)[0]

    def rehearse(mesh):
        worker = Worker(program, mesh, 1, tmp_path)
        worker.handle(step)
        return worker.rehearse(params)

    groupings = [1, 1, 1, 1], [2, 1, 1], [1, 2, 1], [1, 1, 2], [2, 2], [3, 1], [1, 3], [4]
    assert len({tuple(run_on_mesh(rehearse, machines)) for machines in groupings}) == 1


def rehearsed_passes(plan, folder):
    program, passes = Program(plan, place(plan, 2)), []

    def rehearse(mesh):
        pytest.MonkeyPatch().setattr(
            Executor, "_run_passes", lambda *run: passes.extend(range(*run[2:4]))
        )
        Worker(program, mesh, 1, folder).rehearse(np.ones(plan.parameter_count))
        return passes

    first, second = run_on_mesh(rehearse, [1, 1])
    assert first == second
    return first


def test_a_simulation_rehearses_one_remap_and_few_passes(tmp_path):
    plan = make_plan(Problem(small_problem(gates=400)[0].circuit), 2)
    before, after, *others = rehearsed_passes(plan, tmp_path)
    assert before + 1 == after in plan.phases["forward"].stops and len(others) < 4


@pytest.mark.parametrize("name", ["wide rotation", "fused gates", "complex sector"])
def test_a_simulation_rehearses_each_kernel_of_its_circuit(name, tmp_path):
    make, _, storage = PROBLEMS[name]
    plan = make_plan(Problem(make().circuit), 2, storage=storage)
    passes = plan.phases["forward"].passes
    assert kinds_in(passes[at] for at in rehearsed_passes(plan, tmp_path)) == kinds_in(passes)


@pytest.mark.parametrize("ranks", [1, 3])
@pytest.mark.parametrize("name", ["complex ladder", "irrep", "complex sector"])
def test_a_simulation_s_rehearsal_is_alike_before_and_after_its_work(name, ranks, tmp_path):
    make, _, storage = PROBLEMS[name]
    plan = make_plan(Problem(make().circuit), ranks, storage=storage)
    program, params = Program(plan, place(plan, ranks)), np.ones(plan.parameter_count)

    def rehearse(mesh):
        worker = Worker(program, mesh, 1, tmp_path)
        first, _ = worker.rehearse(params), worker.handle(Prepare(params))
        return first == worker.rehearse(params)

    assert all(run_on_mesh(rehearse, [1] * ranks))


def test_the_time_left_of_a_proof_is_known_up_to_its_adjoint(tmp_path):
    program, proof = damage.case("full", "gradient")[0], Prepare(damage.PARAMS, repeats="gradient")

    def prove(mesh):
        worker = Worker(program, mesh, 1, tmp_path)
        estimator = ProgressEstimator(program, worker.timeline, 1)
        estimator.begin(proof)
        worker.handle(proof)
        return estimator.estimate(0.0)

    (progress,) = run_on_mesh(prove, [1])
    assert progress.phase == "backward" and progress.share > 0


def test_a_wrong_chain_rule_fails_the_rehearsal(tmp_path):
    program = damage.case("full", "gradient")[0]

    def rehearse_twice(mesh):
        worker, derivatives = Worker(program, mesh, 1, tmp_path), program.tape.derivatives
        sound = worker.rehearse(damage.PARAMS)
        program.tape.derivatives = lambda params: -derivatives(params)
        return sound == worker.rehearse(damage.PARAMS)

    assert run_on_mesh(rehearse_twice, [1]) == [False]


def with_wrong_digests(patch):
    patch.setattr(state, "KEY_MULTIPLIER", state.KEY_MULTIPLIER + 2)


def with_swapped_lanes_in_remaps(patch):
    def schedule(*arguments, sound=remap.schedule_remap):
        found = sound(*arguments)
        return found._replace(exchange=found.exchange._replace(flip=1))

    patch.setattr(remap, "schedule_remap", schedule)


def without_swaps_of_its_own_blocks(patch):
    for kernel in "swap_blocks", "swap_submatrices":
        patch.setattr(remap, kernel, lambda *_: None)


def with_a_negative_start(patch):
    def start_of(*arguments, sound=state.LocalState.start_of):
        offsets, values = sound(*arguments)
        return offsets, np.negative(values)

    patch.setattr(state.LocalState, "start_of", start_of)


@pytest.mark.parametrize(
    "spoil",
    [
        with_wrong_digests,
        with_swapped_lanes_in_remaps,
        without_swaps_of_its_own_blocks,
        with_a_negative_start,
    ],
)
def test_a_machine_that_only_the_digest_would_betray_fails_its_rehearsal(spoil, tmp_path):
    """Each of these keeps the norm and the checksum, so the request itself succeeds."""
    _, plan, params = planned("rotated vector")
    program = Program(plan, place(plan, 3))

    def digest_and_rehearsal(is_spoiled):
        def work(mesh):
            if is_spoiled and mesh.rank == 0:
                spoil(pytest.MonkeyPatch())
            worker = Worker(program, mesh, 1, tmp_path)
            return worker.handle(Prepare(params)).shards, mesh.rank or worker.rehearse(params)

        return zip(*run_on_mesh(work, [1, 1, 1]), strict=True)

    (digest, rehearsal), (bad_digest, bad_rehearsal) = map(digest_and_rehearsal, [False, True])
    assert digest != bad_digest
    assert rehearsal != bad_rehearsal


def without_terms(work):
    work.lam[:], work.energy_sum[:], work.lam_sum[:] = 0, 0, 0


def with_twice_the_energy(work):
    work.energy_sum *= 2


def with_negative_derivatives(work):
    work.angle_sums *= -1


def with_swapped_derivatives(work):
    work.angle_sums[:] = work.angle_sums[::-1].copy()


@pytest.mark.parametrize("storage", ["full", "sector"])
@pytest.mark.parametrize(
    ("kind", "spoiled", "spoil"),
    [
        ("gradient", "hamiltonian", without_terms),
        ("energy", "hamiltonian", with_twice_the_energy),
        ("gradient", "backward", with_negative_derivatives),
        ("gradient", "backward", with_swapped_derivatives),
    ],
)
def test_a_defect_in_h_psi_or_the_adjoint_fails_the_rehearsal_and_the_proof(
    storage, kind, spoiled, spoil, tmp_path
):
    """Each of these passes the checks of a step, and leaves its digest as it is."""
    plan = make_plan(damage.problem(storage), 1, gradient=kind == "gradient", storage=storage)
    program, proof = Program(plan, place(plan, 1)), Prepare(damage.PARAMS, repeats=kind)

    def run_wrongly(own, phase, start, stop, *others, run=Executor._run_passes):
        run(own, phase, start, stop, *others)
        if phase == spoiled and stop == len(plan.phases[phase].passes):
            spoil(own.state.work)

    def work(mesh):
        worker = Worker(program, mesh, 1, tmp_path)
        sound = worker.handle(proof).outcome, worker.rehearse(proof.params)
        pytest.MonkeyPatch().setattr(Executor, "_run_passes", run_wrongly)
        return sound, (worker.handle(proof).outcome, worker.rehearse(proof.params))

    (((outcome, rehearsal), (bad_outcome, bad_rehearsal)),) = run_on_mesh(work, [1])
    ask = Ask(proof, energy=outcome.energy, gradient_sum=outcome.gradient_sum)
    assert rehearsal != bad_rehearsal
    assert [*ask.mismatches(JointAnswer(bad_outcome, {}))]
    assert not [*ask.mismatches(JointAnswer(outcome, {}))]
