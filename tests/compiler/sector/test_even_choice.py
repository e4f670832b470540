"""When the planner takes even storage, and what it says if that is asked for in vain."""

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard.compiler import halving_costs
from qshard.compiler.planner import make_plan
from qshard.errors import InputError
from qshard.forecast.memory import Memory
from qshard.model.problem import Problem
from qshard.placement.placement import place
from tests.compiler import pinned

SMALL = pinned.coupled_cluster(12, 4)
PROBLEM = pinned.coupled_cluster(12, 6)


@pytest.fixture
def large_enough(monkeypatch):
    monkeypatch.setattr(halving_costs, "_FEWEST_SENT_EVEN_STATES", 0)


def test_a_large_sector_takes_it_on_many_ranks_only():
    problem = pinned.coupled_cluster(14, 7)
    assert make_plan(problem, 8, storage="auto").shape.is_even
    assert not make_plan(problem, 2, storage="auto").shape.is_even
    assert not make_plan(PROBLEM, 8, storage="auto").shape.is_even


@pytest.mark.parametrize(("orbitals", "ranks"), [(16, 1), (16, 8), (18, 4)])
def test_it_needs_the_memory_of_the_whole_circuit_but_for_its_larger_plan(orbitals, ranks):
    problem = pinned.coupled_cluster(orbitals, orbitals // 2)
    even, whole = (make_plan(problem, ranks, storage=storage) for storage in ("auto", "sector"))
    assert even.shape.is_even
    for threads in 1, 8, 64:
        found, usual = (Memory(own, place(own, ranks).ownership, threads) for own in (even, whole))
        assert found.fullest_machine(ranks) <= 1.002 * usual.fullest_machine(ranks)


def test_a_bad_storage_is_refused_with_all_choices():
    with pytest.raises(InputError, match="auto, full, sector, irrep, half or even"):
        qshard.plan(SMALL.circuit, storage="odd")


@pytest.mark.usefixtures("large_enough")
@pytest.mark.parametrize(
    ("changes", "options"),
    [
        ({"has_variance": True}, {}),
        ({"observables": (pinned.chain(24),)}, {}),
        ({"hamiltonian": pinned.chain(24)}, {}),
        ({"hamiltonian": 1024 * pinned.molecule(12)}, {}),
        ({}, {"gradient": False}),
        ({}, {"storage": "sector"}),
    ],
    ids=["variance", "observable", "lattice", "huge integrals", "energy", "sector"],
)
def test_it_is_not_chosen_for(changes, options):
    plan = make_plan(replace(PROBLEM, **changes), 8, **{"storage": "auto"} | options)
    assert not plan.shape.is_even


@pytest.mark.parametrize(
    ("problem", "reason"),
    [
        (pinned.excitations(12, 6, 10), "does not end with fermionic single"),
        (SMALL, "too small for rotated bases"),
        (Problem(PROBLEM.circuit, 1024 * pinned.molecule(12)), "rotated bases cannot apply"),
    ],
    ids=["no singles", "small", "huge integrals"],
)
def test_asking_for_it_in_vain_names_the_cause(problem, reason):
    with pytest.raises(InputError, match=f"cannot use even storage: .*{reason}"):
        make_plan(problem, 2, storage="even")


def test_a_run_is_trained_saved_resumed_and_analysed_as_the_whole_circuit(tmp_path):
    circuit, operator = PROBLEM.circuit, 0.1 * PROBLEM.hamiltonian
    params = np.random.default_rng(0).normal(0, 0.3, len(circuit.parameters))
    found = {}
    for storage in "even", "sector":
        options = {"run": tmp_path / storage, "ranks": 2, "threads": 1, "storage": storage}
        for steps in 1, 2:
            status = qshard.train(circuit, operator, params, steps=steps, **options)
        assert status.manifest["half_storage"] == (storage == "even")
        analysis = qshard.analyze(variance=True, **options)
        found[storage] = [status.energy, analysis.energy, analysis.variance, *status.params]
    np.testing.assert_allclose(found["even"], found["sector"], rtol=0, atol=1e-10)
    verdict = qshard.verify(tmp_path / "even")
    assert verdict.files and not verdict.problems
