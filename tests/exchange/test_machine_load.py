"""Ranks spin before they sleep only on a machine that has cores to spare."""

import itertools
import os

import pytest

from qshard.exchange import machine_load, shared
from qshard.kernels.movement import mailboxes
from tests.exchange.test_mesh import random_remaps
from tests.support.meshes import run_on_mesh


@pytest.mark.parametrize(
    ("text", "is_overloaded"),
    [("99.0 99.0 99.0 12/900 77\n", False), ("0.1 0.1 0.1 13/900 77\n", True), ("", False)],
)
def test_the_threads_that_want_to_run_now_are_counted(text, is_overloaded, tmp_path, monkeypatch):
    monkeypatch.setattr(machine_load, "_LOAD_FILE", file := tmp_path / "loadavg")
    monkeypatch.setattr(os, "cpu_count", lambda: 8)
    assert not machine_load.is_machine_overloaded()
    file.write_text(text)
    assert machine_load.is_machine_overloaded() == is_overloaded


@pytest.mark.parametrize("pattern", [(False,), (True,), (False, True, True, False, True)])
def test_remaps_are_right_whichever_ranks_spin(pattern, monkeypatch):
    """The other tests spin only while their machine happens to be quiet."""
    choose, spins = shared.SharedTransport._choose_spins, set()

    def note_choice(transport):
        transport._fabric.crowded = False
        choose(transport)
        spins.update(transport._states[:, mailboxes.SPINS].tolist())

    def remap(mesh):
        loads = itertools.islice(itertools.cycle(pattern), mesh.rank, None)
        shared.is_machine_overloaded = loads.__next__  # Only in this rank's process.
        random_remaps(mesh, [6, 12, 17], rounds=8)
        return spins

    monkeypatch.setattr(shared, "_LOOK_S", 0.0)
    monkeypatch.setattr(shared.SharedTransport, "_choose_spins", note_choice)
    wanted = {0 if is_overloaded else shared._SPINS for is_overloaded in pattern}
    assert run_on_mesh(remap, [3], threads=2) == 3 * [wanted]
