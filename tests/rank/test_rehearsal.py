"""A rehearsal is alike on sound machines, and shows what a forward pass by all ranks would show."""

import numpy as np
import pytest

from qshard import codec
from qshard.exchange import remap
from qshard.placement import overlap
from qshard.placement.placement import place
from qshard.rank import state
from qshard.rank.program import Program
from qshard.rank.requests import Evaluate, Prepare
from qshard.rank.worker import Worker
from qshard.sweeps.hamiltonian.paulis import PauliSweep
from tests.rank.test_take_over import planned, steps
from tests.support.meshes import run_on_mesh


@pytest.mark.parametrize("machines", [[1, 1, 1], [2, 1]])
@pytest.mark.parametrize("name", ["wide rotation", "small irrep", "complex sector", "half"])
def test_a_rehearsal_depends_on_the_rank_and_on_nothing_that_it_did_before(
    name, machines, tmp_path, monkeypatch
):
    for limit in "LEAST_PIECE_BYTES", "LEAST_TRANSFER_BYTES":
        monkeypatch.setattr(overlap, limit, 1)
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a rehearsal applies no Hamiltonian")
def test_a_machine_that_leaves_out_terms_fails_its_rehearsal(tmp_path):
    _, plan, params = planned("wide rotation")
    program = Program(plan, place(plan, 1))

    def work(mesh):
        worker = Worker(program, mesh, 1, tmp_path)
        sound = worker.handle(Evaluate(params)).outcome.energy, worker.rehearse(params)
        pytest.MonkeyPatch().setattr(PauliSweep, "run", lambda *_: None)
        return sound, (worker.handle(Evaluate(params)).outcome.energy, worker.rehearse(params))

    (((energy, rehearsal), (bad_energy, bad_rehearsal)),) = run_on_mesh(work, [1])
    assert energy == bad_energy or rehearsal != bad_rehearsal
