"""A state that was saved between stages is loaded from whichever ranks have its files."""

from itertools import cycle

import numpy as np
import pytest

from qshard.compiler.planner import Planner, make_plan
from qshard.model.problem import Problem
from qshard.placement.dealing import split
from qshard.placement.placement import place
from qshard.rank.loading import _reader
from qshard.rank.program import Program
from qshard.rank.requests import Prepare
from qshard.rank.worker import Worker
from qshard.storage.ledger import DamagedError
from qshard.storage.state import StoredState
from tests.compiler.sector.test_subgroups import excitations
from tests.rank import test_labelled_moves, test_same_bits, test_spin_swaps
from tests.support.meshes import run_on_mesh
from tests.support.ranks import DEADLINE_S, run_ranks


def planned(kind):
    if kind == "transposed":
        problem, params = test_spin_swaps.problem_of("lucj")
        return test_spin_swaps.plan_with_global_rows(Problem(problem.circuit), 2), params
    if kind == "irrep":
        circuit = excitations(test_labelled_moves.IRREPS[:9], range(7), count=80)
        planner = Planner(Problem(circuit), storage="irrep")
        return planner._plan(split(planner.shapes(1)[0], 2, 2)), np.linspace(-1, 1, 80)
    problem, params = test_same_bits.problem_of(np.random.default_rng(7), kind, 12)
    return make_plan(Problem(problem.circuit), 4), params


def scattered(plan, params, stop, folder, ranks):
    """Save on four ranks, and link each file into the own folder of one of so many others."""
    (reports,) = run_ranks(plan, 4, [Prepare(params, "saved", stop_pass=stop)], folder=folder)
    records = [shard for report in reports for shard in report.shards]
    for record in records:
        link = folder / str(record.shard % ranks) / record.file
        link.parent.mkdir(parents=True, exist_ok=True)
        link.hardlink_to(folder / record.file)
    layout, ownership = reports[0].outcome.layout, place(plan, 4).ownership
    stored = StoredState.from_records(plan.shape, layout, ownership, records)
    return Prepare(params, "end", start_pass=stop, start=stored)


def on_own_disks(plan, ranks, request, folder):
    program = Program(plan, place(plan, ranks))

    def serve(mesh):
        return Worker(program, mesh, 1, folder / str(mesh.rank)).handle(request)

    return run_on_mesh(serve, [program.placement.ownership.ranks], deadline_s=DEADLINE_S)


@pytest.mark.parametrize("kind", ["real", "complex", "conserving", "transposed", "irrep"])
def test_ranks_end_with_the_same_files_as_from_a_shared_folder(kind, tmp_path):
    plan, params = planned(kind)
    stops = plan.phases["forward"].stops
    assert stops
    for stop, ranks in zip(sorted({*stops[:2], stops[-1]}), cycle([2, 3])):
        folder = tmp_path / str(stop)
        request = scattered(plan, params, stop, folder, ranks)
        (wanted,) = run_ranks(plan, ranks, [request], folder=folder)
        found = on_own_disks(plan, ranks, request, folder)
        assert [each.shards for each in found] == [each.shards for each in wanted]


def test_a_rank_reads_its_own_file_though_another_has_a_copy(tmp_path):
    plan, params = planned("real")
    stored = scattered(plan, params, plan.phases["forward"].stops[0], tmp_path, 4).start
    owners = [stored.ownership.owner_of(shard) for shard in range(stored.shards)]
    reach = [bytes(rank in (owner, (owner + 1) % 4) for owner in owners) for rank in range(4)]
    assert [_reader(reach, stored, shard) for shard in range(stored.shards)] == owners


@pytest.mark.parametrize("fault", ["missing", "altered"])
def test_a_file_that_no_rank_has_intact_is_named(fault, tmp_path):
    plan, params = planned("real")
    request = scattered(plan, params, plan.phases["forward"].stops[-1], tmp_path, 2)
    path = tmp_path / "1/saved/000001.shard"
    path.unlink() if fault == "missing" else path.write_bytes(b"x" * path.stat().st_size)
    with pytest.raises(DamagedError, match=f"000001.shard is {fault}"):
        on_own_disks(plan, 2, request, tmp_path)
