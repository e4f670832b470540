"""Ranks on unequal machines go on from their files on their own disks, if all are intact."""

import os
import tracemalloc
from contextlib import closing

import numpy as np
import pytest
from msgspec.structs import replace

from qshard import codec
from qshard.placement.costs import packed_share
from qshard.placement.placement import place
from qshard.rank.checkpoint_store import CheckpointStore
from qshard.rank.program import Program
from qshard.rank.worker import Worker
from qshard.storage import checkpoint_files, hashed_files
from qshard.storage.checkpoint import Checkpoint
from tests.rank.test_take_over import planned, steps
from tests.support.meshes import run_on_mesh


@pytest.mark.parametrize(("name", "counts"), [("small irrep", [2, 1]), ("tapered", [1, 2, 1])])
def test_other_threads_go_on_from_the_files(name, counts, tmp_path, monkeypatch):
    monkeypatch.setattr(hashed_files, "PIECE_BYTES", 4096)
    problem, plan, params = planned(name)
    program, (request, _) = Program(plan, place(plan, sum(counts))), steps(problem, params)
    machines = np.repeat(range(len(counts)), counts)

    def bits_of(worker):
        return codec.encode(replace(worker.handle(request), seconds={}, bytes_sent=0, wire_bytes=0))

    def save(mesh):
        def at_pause_point():
            if mesh.replay.phase == "backward" and not reports:
                store = CheckpointStore(worker, mesh, tmp_path / "saved" / str(machines[mesh.rank]))
                reports.append(store.save(request))

        reports, worker = [], Worker(program, mesh, 3, tmp_path, at_pause_point=at_pause_point)
        return bits_of(worker), *reports

    def go_on(mesh):
        worker, machine = (
            Worker(program, mesh, 2, tmp_path, at_pause_point=int),
            machines[mesh.rank],
        )
        store = CheckpointStore(worker, mesh, disks / str(machine))
        problem = store.restore(saved).problem
        return bits_of(worker), problem

    wanted, reports = zip(*run_on_mesh(save, counts), strict=True)
    saved = Checkpoint(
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
    for is_lost in False, True:
        if is_lost:
            next(disks.glob("*/000001.position")).unlink()
        found, problems = zip(*run_on_mesh(go_on, counts), strict=True)
        assert found == wanted and {*map(bool, problems)} == {is_lost}
    saved = replace(saved, arrangement="of another release")
    found, problems = zip(*run_on_mesh(go_on, counts), strict=True)
    assert found == wanted and all("another release" in problem for problem in problems)


def test_a_large_file_takes_the_memory_of_one_piece(tmp_path):
    vector, loaded = np.arange(1 << 23, dtype=float), np.zeros(1 << 23)
    tracemalloc.start()
    written = checkpoint_files.write_checkpoint(tmp_path / "file", b"header", [vector], int).so_far
    assert not checkpoint_files.CheckpointReader(tmp_path / "file", int).check(written)
    reader = checkpoint_files.CheckpointReader(tmp_path / "file", int)
    assert reader.read_header() == b"header"
    reader.read_vectors([loaded])
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert np.array_equal(loaded, vector) and peak_bytes < 2 * hashed_files.PIECE_BYTES


def saved_and_loaded(path, vectors, alter=lambda data: data):
    """Return the reader, with any problem, and what it read."""
    written = checkpoint_files.write_checkpoint(path, b"header", vectors, int).so_far
    path.write_bytes(alter(path.read_bytes()))
    loaded = [np.full(len(vector), np.nan) for vector in vectors]
    with closing(checkpoint_files.CheckpointReader(path, int)) as reader:
        reader.read_header()
        reader.read_vectors(loaded)
    reader.require(written)
    return reader, loaded


@pytest.mark.parametrize("doubles", [0, 8, 600_008])
@pytest.mark.parametrize("grid_bits", [40, 100])
def test_vectors_are_saved_packed_and_synced(tmp_path, monkeypatch, doubles, grid_bits):
    synced_bytes = []
    monkeypatch.setattr(os, "fsync", lambda file: synced_bytes.append(os.fstat(file).st_size))
    vectors = np.rint(np.random.default_rng(0).normal(size=(2, doubles)) * 2.0**grid_bits) / 2**99
    reader, loaded = saved_and_loaded(tmp_path / "file", list(vectors))
    assert not reader.problem and np.array(loaded).tobytes() == vectors.tobytes()
    size_bytes = (tmp_path / "file").stat().st_size
    assert size_bytes in synced_bytes
    assert size_bytes == pytest.approx(packed_share(grid_bits) * vectors.nbytes, rel=0.005, abs=99)


@pytest.mark.parametrize("byte", range(16, 24))
def test_a_block_whose_packing_changes_after_the_check_is_refused(tmp_path, byte):
    def alter(data):
        return data[:byte] + bytes([data[byte] ^ 0x81]) + data[byte + 1 :]

    reader, _ = saved_and_loaded(tmp_path / "file", [np.arange(100_000.0)], alter)
    assert "short or altered" in reader.problem
