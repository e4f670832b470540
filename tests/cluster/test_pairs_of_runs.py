"""Elements between a run's state and another have the same bits on any ranks."""

from functools import partial

import numpy as np
import pytest

import qshard
from qshard.model import reference
from tests.api.test_transition import PAIRS
from tests.cluster.test_final_figures import figures_of
from tests.cluster.test_storage_option import HAMILTONIAN
from tests.compiler.pinned import excitations, ladder

SECTOR, WIDE = excitations(5, 2, 30).circuit, ladder(10, 2, ("ry", "rz")).build()
CASES = {
    "one circuit": ((SECTOR, "sector", 2), (SECTOR, "sector", 1)),
    "two storages": ((SECTOR, "sector", 2), (WIDE, "full", 1)),
    "two irreps": ((PAIRS["two irreps"][0], "irrep", 1), (PAIRS["two irreps"][1], "irrep", 2)),
    "a plain circuit": ((SECTOR, None, None), (WIDE, "full", 2)),
}


@pytest.fixture(scope="module")
def connection():
    with qshard.Connection() as connection:
        yield connection


@pytest.mark.parametrize("name", CASES)
def test_overlap_and_transition_have_the_same_bits_on_any_ranks(connection, tmp_path, name):
    where, rng = {"threads": 1, "cluster": connection}, np.random.default_rng(0)
    train = partial(qshard.train, steps=1, **where)
    states, vectors = [], []
    for side, (circuit, storage, ranks) in zip("ab", CASES[name], strict=True):
        params = rng.normal(size=len(circuit.parameters))
        if storage:
            choices = {"run": tmp_path / side, "storage": storage, "ranks": ranks}
            params = train(circuit, HAMILTONIAN, params, **choices).params
        states.append(tmp_path / side if storage else (circuit, params))
        vectors.append(reference.state(circuit, params))

    def figures(ranks):
        overlap = qshard.overlap(*states, ranks=ranks, **where)
        asked = {"density_matrices": True, "spin_order": "interleaved"}
        found = qshard.transition(*states, ranks=ranks, **asked, **where)
        assert [overlap, found.overlap] == pytest.approx([np.vdot(*vectors)] * 2, abs=1e-10, rel=0)
        return overlap, figures_of(found)

    assert figures(1) == figures(4)
