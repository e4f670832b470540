"""Open bugs in how trainings treat stationary points, and in the test for saddles of orbitals."""

import itertools

import pytest
from pyscf import gto

import qshard
from qshard import chemistry
from qshard.chemistry import active_irreps, natural_irreps
from qshard.chemistry.pools import build_pool
from qshard.formats import parse_qasm
from tests.open.marks import expect, expect_no_error, open_bug
from tests.support.clusters import said, steps_in


@pytest.fixture
def where(tmp_path, cluster):
    return {"run": tmp_path / "run", "cluster": cluster}


@open_bug("K228-saddle-beside-a-slope")
def test_an_angle_at_its_maximum_is_moved_or_named_though_another_has_a_slope(where):
    builder = qshard.CircuitBuilder(2)
    builder.rx(builder.parameter(), 0).rx(builder.parameter(), 1)
    field = qshard.PauliSum.from_terms([(0.5, "Y0"), (2.0, "Z1")])
    end = qshard.train(builder.build(), field, optimizer="lbfgs", steps=60, **where)
    assert end.converged
    expect(end.energy < -2.49 or said(qshard.history(where["run"]), "stationary"), end.energy)


@open_bug("stationary-move-leaves-the-domain")
def test_the_move_off_a_stationary_start_stays_in_the_domain(where):
    circuit = parse_qasm(
        'OPENQASM 3; include "stdgates.inc"; input float t; qubit q; rx(arcsin(100 * t) / 100) q;'
    )
    field = qshard.PauliSum.from_terms([(-3.0, "Z0")])
    with expect_no_error("is not finite"):
        end = qshard.train(circuit, field, optimizer="lbfgs", steps=20, **where)
    assert abs(end.energy + 3) < 1e-10


@open_bug("stationary-minimum-is-lost")
def test_a_growing_run_keeps_a_start_that_was_the_minimum(where):
    atom = qshard.load_molecule("He 0 0 0", basis="6-31g", charge=1, spin=1)
    circuit = chemistry.build_ansatz("adapt", atom).circuit
    pool = build_pool("fermionic", atom, "interleaved")
    end = qshard.train(circuit, atom, pool=pool, optimizer="sgd", steps=3, **where)
    first = steps_in(qshard.history(where["run"]))[0]
    expect(end.energy < first.energy + 1e-10, end.energy - first.energy)


@open_bug("states-are-called-stationary")
def test_a_run_of_several_states_is_not_said_to_leave_a_stationary_start(where):
    molecule = qshard.load_molecule("H 0 0 0; H 0 0 0.9", basis="6-31g")
    qshard.solve(molecule, ansatz="adapt", states=2, steps=3, exact=False, **where)
    expect(not (told := said(qshard.history(where["run"]), "stationary")), told)


@open_bug("lbfgs-never-ends-on-the-grid")
def test_lbfgs_ends_although_its_tolerance_lies_below_the_grid_s_noise(where):
    optimizer = {"name": "lbfgs", "gradient_tolerance": 1e-13}
    molecule = qshard.load_molecule("H 0 0 0; H 0.3 0 1; H 0 0.2 2.1; H 0.1 0 3")
    ansatz = chemistry.build_ansatz("uccsd", molecule)
    given = {"ranks": 2, "storage": "full", "rounding": "grid", "steps": 150, **where}
    end = qshard.train(ansatz.circuit, molecule, ansatz.params, optimizer=optimizer, **given)
    early = steps_in(qshard.history(where["run"]))[:50]
    assert min(each.energy for each in early) - end.energy < 1e-10
    expect(end.converged or end.stalled)


@open_bug("K239-saddle-test-holds-the-client")
def test_the_client_makes_few_selected_cis_before_a_run_begins(where, monkeypatch):
    """A small space is treated as a large one, in which each takes seconds."""
    solve, calls = natural_irreps._lowest_states, itertools.count(1)

    def counted(*arguments):
        expect(next(calls) <= 20 or where["run"].exists())
        return solve(*arguments)

    monkeypatch.setattr(active_irreps, "is_exact_quick", lambda _: False)
    monkeypatch.setattr(natural_irreps, "_lowest_states", counted)
    field = gto.M(atom="O 0 0 0; H 0 .76 .59; H 0 -.76 .59", basis="6-31g", verbose=0).RHF().run()
    water = qshard.load_molecule(field, active_space=(4, 4))
    qshard.exact(water, optimize_orbitals=True, **where)
