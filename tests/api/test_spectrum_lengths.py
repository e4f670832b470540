"""How long a spectrum's run is, and what its many operators cost the leader."""

from types import SimpleNamespace

import numpy as np

import qshard
from qshard.formats import write_operator
from qshard.procedures.kinds import procedure_at
from qshard.procedures.response_records import ResponseRecord
from qshard.storage.manifest import RunEntry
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


def test_a_save_lists_the_other_vectors_only_a_few_times(tmp_path, cluster, monkeypatch):
    (ground,) = qshard.exact(HUBBARD, run=tmp_path / "ground", cluster=cluster)
    momenta = np.linspace(1, 3, 24)
    found = qshard.structure_factor(ground, momenta, steps=2, run=tmp_path / "s", cluster=cluster)
    entry = cluster.client.look_up(found.run)[1]
    procedure, vectors, reads = procedure_at(entry), RunEntry.vectors.fget, []
    assert len(entry.vectors) >= 2 * len(momenta)
    saving = procedure._save(0, ResponseRecord.of(entry).latest[0])
    next(saving)
    monkeypatch.setattr(RunEntry, "vectors", property(lambda own: reads.append(1) or vectors(own)))
    commit = saving.send(SimpleNamespace(vectors={}))
    assert commit.advance.vectors.keys() == vectors(entry).keys()
    assert len(reads) < 2 * len(momenta)
