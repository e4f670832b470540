"""Ranks on unequal machines go on from their files after the loss of any machine's disk."""

import tracemalloc

import numpy as np
import pytest
from msgspec.structs import replace

from qshard import codec
from qshard.cluster.coordinator.positions import partners_of
from qshard.placement.placement import place
from qshard.rank.position_store import PositionStore
from qshard.rank.program import Program
from qshard.rank.worker import Worker
from qshard.storage import position_files
from qshard.storage.saved_position import SavedPosition
from tests.rank.test_take_over import planned, steps
from tests.support.meshes import run_on_mesh


@pytest.mark.parametrize("counts", [[1, 1], [3, 1], [1, 2, 1], [2] * 7])
def test_no_rank_is_on_its_partner_s_machine(counts):
    machines = np.repeat(range(len(counts)), counts)
    assert (machines[list(partners_of(counts))] != machines).all()


@pytest.mark.parametrize(("name", "counts"), [("small irrep", [2, 1]), ("tapered", [1, 2, 1])])
def test_other_threads_go_on_without_one_disk_after_another(name, counts, tmp_path, monkeypatch):
    for module in "qshard.storage.position_files", "qshard.rank.position_store":
        monkeypatch.setattr(f"{module}.PIECE_BYTES", 4096)
    problem, plan, params = planned(name)
    program, (request, _) = Program(plan, place(plan, sum(counts))), steps(problem, params)
    machines = np.repeat(range(len(counts)), counts)

    def bits_of(worker):
        return codec.encode(replace(worker.handle(request), seconds={}, bytes_sent=0))

    def save(mesh):
        def at_pause_point():
            if mesh.replay.phase == "backward" and not reports:
                store = PositionStore(worker, mesh, tmp_path / "saved" / str(machines[mesh.rank]))
                reports.append(store.save(request, partners_of(counts)))

        reports, worker = [], Worker(program, mesh, 3, tmp_path, at_pause_point=at_pause_point)
        return bits_of(worker), *reports

    def go_on(mesh):
        worker, machine = (
            Worker(program, mesh, 2, tmp_path, at_pause_point=int),
            machines[mesh.rank],
        )
        store = PositionStore(worker, mesh, disks / str(machine))
        problem = store.restore(saved, partners_of(counts)).problem
        return bits_of(worker), problem

    wanted, reports = zip(*run_on_mesh(save, counts), strict=True)
    saved = SavedPosition(
        folder="",
        inputs="",
        arrangement=reports[0].arrangement,
        machines=dict(enumerate(counts)),
        files=tuple(report.file for report in reports),
        attempts=(),
        work_seconds=0,
        save_seconds=0,
    )
    disks = tmp_path / "saved"
    for lost in [*map(str, range(len(counts))), "*"]:
        for path in disks.glob("*/000001.position" if lost == "*" else f"{lost}/*"):
            path.unlink()
        found, problems = zip(*run_on_mesh(go_on, counts), strict=True)
        assert found == wanted and {*map(bool, problems)} == {lost == "*"}
    saved = replace(saved, arrangement="of another release")
    found, problems = zip(*run_on_mesh(go_on, counts), strict=True)
    assert found == wanted and all("another release" in problem for problem in problems)


def test_a_large_file_takes_the_memory_of_one_piece(tmp_path):
    vector, loaded = np.arange(1 << 23, dtype=float), np.zeros(1 << 23)
    tracemalloc.start()
    written = position_files.write_position(tmp_path / "file", b"header", [vector], int).so_far
    assert not position_files.PositionReader(tmp_path / "file", int).check(written)
    reader = position_files.PositionReader(tmp_path / "file", int)
    assert reader.read_header() == b"header"
    reader.move_all([loaded])
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert np.array_equal(loaded, vector) and peak_bytes < 2 * position_files.PIECE_BYTES
