"""A simulation's proof has one digest on any ranks, and gives each of them work."""

from functools import cache

import numpy as np
import pytest

from qshard.compiler.gates import tile_steps
from qshard.compiler.planner import make_plan
from qshard.model.problem import Problem
from qshard.placement.placement import place
from qshard.rank.executor import Executor
from qshard.rank.program import Program
from qshard.rank.requests import Prepare
from qshard.rank.state import LocalState
from qshard.rank.trial_stage import trial_stage
from qshard.rank.worker import Worker
from tests.compiler.pinned import PROBLEMS
from tests.rank.test_rehearsal import with_a_negative_start, with_swapped_lanes_in_remaps
from tests.rank.test_take_over import Relay
from tests.support.meshes import run_on_mesh

DIGESTS = {
    "wide rotation": 0x6FA16E5A21A9AACC,
    "tapered": 0x25AAD20459E328EB,
    "complex ladder": 0xF7C1C7B747D635B9,
    "merged": 0x7CE3FCAA2E2774AF,
    "complex sector": 0x61C73782DF41018A,
    "irrep": 0xD3027994178CC36D,
}
"""Stored simulations hold such digests, so they may change only with the plans."""


@cache
def planned(name):
    """Plan as the release that made the digests did, with no rotations merged, but for "merged"."""
    make, _, storage = PROBLEMS["complex ladder" if name == "merged" else name]
    with pytest.MonkeyPatch.context() as patch:
        if name != "merged":
            patch.setattr(tile_steps, "with_merged", lambda _: None)
        return make_plan(Problem(make().circuit), 4, storage=storage)


def digests(name, machines, folder, spoil=None, rank=0, moves=False):
    """Return each rank's part of the digest. `spoil` gives one of them a defect."""
    plan = planned(name)
    program = Program(plan, place(plan, sum(machines)))

    def work(mesh):
        if spoil and mesh.rank == rank:
            spoil(pytest.MonkeyPatch())
        worker = Relay(program, mesh, folder) if moves else Worker(program, mesh, 1, folder)
        request = Prepare(np.arange(1, 1 + plan.parameter_count) / 64, repeats="stage")
        return sum(shard.digest for shard in worker.handle(request).shards)

    return run_on_mesh(work, machines)


@pytest.mark.parametrize("machines", [[1], [2, 1], [1] * 5])
@pytest.mark.parametrize("name", DIGESTS)
def test_the_digest_is_the_same_on_any_ranks_and_in_every_release(name, machines, tmp_path):
    found = digests(name, machines, tmp_path)
    assert all(found) and sum(found) % (1 << 64) == DIGESTS[name]


@pytest.mark.parametrize("name", ["wide rotation", "irrep"])
def test_it_can_be_handed_over_at_every_pause_point(name, tmp_path):
    assert sum(digests(name, [1, 1], tmp_path, moves=True)) % (1 << 64) == DIGESTS[name]


def with_a_wrong_first_angle(patch):
    def take_angles(state, angles, *rest, sound=LocalState.take_angles):
        sound(state, angles + 1e-9 * (np.arange(len(angles)) == 0), *rest)

    patch.setattr(LocalState, "take_angles", take_angles)


def with_wrong_passes(patch, is_hit=lambda _: True):
    """Each changes the sign of its shards, and keeps up the checksum."""

    def run_wrongly(executor, phase, start, stop, *others, run=Executor._run_passes):
        run(executor, phase, start, stop, *others)
        state = executor.state
        if is_hit(start):
            before = state.digest_sums()[:, -1].sum()
            state.work.psi *= -1
            state.work.checksum += state.digest_sums()[:, -1].sum(keepdims=True) - before

    patch.setattr(Executor, "_run_passes", run_wrongly)


@pytest.mark.parametrize(
    ("spoil", "rank"),
    [
        *((with_wrong_passes, rank) for rank in range(4)),
        (with_a_wrong_first_angle, 3),
        (with_a_negative_start, 0),
        (with_swapped_lanes_in_remaps, 3),
    ],
)
def test_a_defect_on_any_rank_changes_the_digest(spoil, rank, tmp_path):
    found = digests("complex ladder", [1] * 4, tmp_path, spoil, rank)
    assert sum(found) % (1 << 64) != DIGESTS["complex ladder"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only one stage is done twice")
def test_a_defect_that_shows_only_in_another_stage_changes_the_digest(tmp_path):
    tried = trial_stage(planned("complex ladder").phases["forward"])

    def spoil(patch):
        with_wrong_passes(patch, lambda start: start not in tried)

    found = digests("complex ladder", [1] * 4, tmp_path, spoil)
    assert sum(found) % (1 << 64) != DIGESTS["complex ladder"]
