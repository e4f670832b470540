"""A spectrum's run keeps its length until a call or a command gives another."""

import qshard
from qshard.formats import write_operator
from tests.support import commands
from tests.support.evolutions import spin_on
from tests.support.losses import HUBBARD


def test_a_spectrum_keeps_its_length_if_none_is_given(tmp_path, cluster):
    (ground,) = qshard.exact(HUBBARD, run=tmp_path / "ground", cluster=cluster)
    where = {"run": tmp_path / "spectrum", "cluster": cluster}
    spins = {"first": spin_on(0), "second": spin_on(1)}
    first = qshard.spectrum(ground, spins, steps=4, **where)
    again = qshard.spectrum(ground, spins, **where)
    assert again.status.steps == first.status.steps == 2
    assert again.poles.tobytes() == first.poles.tobytes()
    assert qshard.spectrum(ground, spins, steps=8, **where).status.steps == 4

    (file := tmp_path / "spin.txt").write_text(write_operator(spin_on(0)))
    for steps in ("--steps", 4), ():
        commands.qshard("spectrum", tmp_path / "ground", file, "--run", tmp_path / "own", *steps)
        assert qshard.status(tmp_path / "own").steps == 1
