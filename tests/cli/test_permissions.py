"""Other users can read nothing that qshard writes, and a group can share it."""

import os
from pathlib import Path

import pytest

from qshard.chemistry.pyscf_import import single_threaded_pyscf
from qshard.permissions import closed_to_others
from tests.support.commands import qshard


@pytest.fixture(autouse=True)
def open_umask():
    before = os.umask(0o002)
    yield
    assert os.umask(before) == 0o002


def test_runs_and_results_are_for_owner_and_group(tmp_path, monkeypatch):
    monkeypatch.setenv("QSHARD_TRACE", str(tmp_path / "traces"))
    (made_by_user := tmp_path / "made").mkdir()
    for line in (
        "solve lih --steps 1 --run made",
        "exact lih --run new/search",
        "export made -o out/files",
        "report made",
        "analyze made --density-matrices rdm.npz",
    ):
        qshard(*line.split(), cwd=tmp_path)
    modes = {path: path.stat().st_mode & 0o777 for path in tmp_path.rglob("*")}
    assert modes.pop(made_by_user) == 0o775
    assert any("shards" in path.parts and path.is_file() for path in modes)
    assert modes == {path: 0o770 if path.is_dir() else 0o660 for path in modes}


def test_overlapping_uses_of_pyscf_leave_the_group_and_the_umask_alone(tmp_path):
    first, second = closed_to_others(), closed_to_others()  # As two threads of a sweep.
    first.__enter__()
    second.__enter__()
    first.__exit__(None, None, None)
    (tmp_path / "meanwhile").mkdir()
    second.__exit__(None, None, None)
    assert (tmp_path / "meanwhile").stat().st_mode & 0o777 == 0o770


def test_pyscfs_scratch_files_are_for_owner_and_group():
    pytest.importorskip("pyscf")
    with single_threaded_pyscf("this test") as pyscf, pyscf.lib.H5TmpFile() as scratch:
        assert Path(scratch.filename).stat().st_mode & 0o777 == 0o660
