"""What is finally reported of a run has its twin's bits, on whatever ranks it ended."""

from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import pytest

import qshard
from qshard.api.evaluation import Cost
from tests.cluster.test_storage_option import HAMILTONIAN, circuit_of
from tests.support.clusters import small_problem

_NO_FIGURES = {"status", "run", "snapshot", "orbital_basis", *Cost.__struct_fields__}
LIH = Path(qshard.__file__).parent / "formats/molecules/lih.fcidump"
CHOICES = {
    "uccsd": {},
    "adapt": {"ansatz": "adapt"},
    "states": {"states": 2},
    "orbitals": {"optimize_orbitals": True},
    "half": {"storage": "half"},
    "full": {"storage": "full", "layout": range(11, -1, -1)},
}


def figures_of(found):
    """Turn an answer into plain values that are equal only if its bits are."""
    if isinstance(found, msgspec.Struct):
        fields = msgspec.structs.asdict(found).items()
        return {name: figures_of(value) for name, value in fields if name not in _NO_FIGURES}
    return found.tobytes() if isinstance(found, np.ndarray) else found


@pytest.fixture(scope="module")
def connection():
    with qshard.Connection() as connection:
        yield connection


@pytest.mark.parametrize(
    ("name", "first", "last"),
    [
        ("uccsd", 1, 4),
        ("adapt", 3, 1),
        ("states", 2, 1),
        ("orbitals", 1, 2),
        ("half", 2, 1),
        ("full", 4, 2),
    ],
)
def test_solve_ends_with_the_twins_figures(connection, tmp_path, monkeypatch, name, first, last):
    monkeypatch.setattr("qshard.api.yardsticks.is_exact_quick", lambda _: False)
    monkeypatch.setattr("qshard.api.exact_yardstick.is_exact_quick", lambda _: False)
    molecule = qshard.load_molecule(LIH, active_space=(2, 5) if name == "orbitals" else None)
    exact = name in ("uccsd", "states")
    solve = partial(qshard.solve, molecule, exact=exact, threads=1, cluster=connection)
    twin = solve(run=tmp_path / "twin", steps=6, ranks=first, **CHOICES[name])
    solve(run=tmp_path / "hit", steps=2, ranks=first, exact=False, **CHOICES[name])
    found = solve(run=tmp_path / "hit", steps=6, ranks=last)
    assert found.analysis.active_ranks != twin.analysis.active_ranks
    assert figures_of(found) == figures_of(twin)
    assert (found.exact_energy is not None) == exact
    analyze = partial(qshard.analyze, density_matrices=True, threads=1, cluster=connection)
    assert figures_of(analyze(run=tmp_path / "hit", ranks=last)) == figures_of(
        analyze(run=tmp_path / "twin", ranks=first)
    )


def test_a_simulation_s_analysis_has_the_same_bits_on_any_ranks(connection, tmp_path):
    problem, params = small_problem()
    where = {"run": tmp_path / "run", "threads": 1, "cluster": connection}
    qshard.simulate(problem.circuit, params, **where)
    analyze = partial(qshard.analyze, observables=[problem.hamiltonian], largest=20, **where)
    assert figures_of(analyze(ranks=1)) == figures_of(analyze(ranks=2))


def test_a_run_is_analysed_on_a_machine_that_cannot_hold_its_plan(standing, caplog):
    cluster = standing()
    cluster.start(0, slots=0)
    cluster.start(1)
    where = {"cluster": cluster.path, "ranks": 1, "threads": 1}
    inputs = circuit_of(13, [2, 2]), HAMILTONIAN, [0.1, 0.2, 0.3]
    trained = qshard.train(*inputs, run="a", steps=1, storage="full", save_state="never", **where)
    cluster.client.drain("n1")
    cluster.start(2, memory_bytes=800 << 20)
    found = qshard.analyze(run="a", variance=True, **where)
    assert found.energy == pytest.approx(trained.energy, abs=1e-10, rel=0)
    assert "planned anew" in caplog.text
