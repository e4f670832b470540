"""Starts that are given as determinants, through each call that takes them."""

import numpy as np
import pytest
from pyscf import fci

import qshard
from qshard import chemistry
from qshard.model import reference
from tests.support import commands
from tests.support.starts import excitations, random_determinants

LIH = qshard.bundled_molecule("lih")
PAIR = {"220000": 0.97, "200002": -0.2, "20a00b": 0.05, "20b00a": 0.05}
ONE = {"ranks": 1, "threads": 1}


@pytest.mark.parametrize("order", ["interleaved", "blocked"])
@pytest.mark.parametrize("electrons", [(2, 2), (3, 2)])
def test_a_vector_of_pyscf_keeps_its_signs_and_its_energy(order, electrons, cluster):
    one, two = LIH.one_body[0], LIH.two_body[0]
    molecule = qshard.Molecule.from_integrals(0.0, one, two, electrons)
    energy, vector = fci.direct_spin1.kernel(one, two, 6, electrons, tol=1e-14)
    listed = fci.addons.large_ci(vector, 6, electrons, tol=0, return_strs=order == "blocked")
    options = {"spin_order": order, "cluster": cluster, **ONE}
    found = qshard.evaluate(qshard.Circuit(12), molecule, determinants=listed, **options)
    assert found.energy == pytest.approx(energy, abs=1e-10)
    circuit = qshard.start_from(listed, qshard.Circuit(12), order)
    np.testing.assert_allclose(qshard.ci_matrix(circuit, molecule, **options), vector, 0, 1e-12)


@pytest.mark.parametrize(
    ("count", "is_complex", "phases", "ranks", "storage"),
    [
        (3, False, False, 2, "sector"),
        (9, False, False, 4, "sector"),
        (9, False, True, 3, "sector"),
        (100, True, False, 5, "sector"),
        (1000, True, True, 1, "auto"),
        (40, True, False, 2, "full"),
    ],
)
def test_energy_gradient_and_amplitudes(count, is_complex, phases, ranks, storage, cluster):
    rng = np.random.default_rng(count)
    given = random_determinants(rng, 7, (3, 3), count, is_complex)
    body, operator = excitations(14, rng, phases=phases), qshard.hubbard(7, electrons=(3, 3))
    params = rng.uniform(-2, 2, len(body.parameters))
    start = reference.state(circuit := qshard.start_from(given, qshard.Circuit(14)))
    expected = reference.state(body, params, start)
    circuit = circuit.compose(body)
    terms = chemistry.jordan_wigner(operator, "interleaved")
    energy, gradient = reference.energy_and_gradient(circuit, terms, params)
    options = {"ranks": ranks, "threads": 1, "storage": storage, "cluster": cluster}
    found = qshard.evaluate(body, terms, params, gradient=True, determinants=given, **options)
    np.testing.assert_allclose([found.energy, *found.gradient], [energy, *gradient], 0, 1e-10)
    state = qshard.simulate(circuit, params, amplitudes=range(1 << 14), **options).amplitudes
    np.testing.assert_allclose([*state.values()], expected, 0, 1e-12)


def test_a_start_in_one_irrep_is_stored_in_it():
    circuit = qshard.build_ansatz("uccsd", LIH).circuit
    plain = qshard.plan(circuit, LIH, ranks=1, storage="irrep")
    found = qshard.plan(
        circuit, LIH, ranks=1, storage="irrep", determinants={"220000": 0.8, "200002": 0.6}
    )
    assert (found.storage, found.disk_per_save_bytes) == (plain.storage, plain.disk_per_save_bytes)


def leading_determinants(tolerance):
    vector = fci.direct_spin1.kernel(LIH.one_body[0], LIH.two_body[0], 6, (2, 2))[1]
    return fci.addons.large_ci(vector, 6, (2, 2), tol=tolerance)


@pytest.mark.parametrize(("ansatz", "tolerance"), [("uccsd", 0.05), ("adapt", 0.003)])
def test_solve_resumes_with_the_same_bits_and_refuses_another_start(
    ansatz, tolerance, cluster, tmp_path
):
    given = leading_determinants(tolerance)
    options = {"ansatz": ansatz, "ranks": 2, "threads": 1, "cluster": cluster, "storage": "irrep"}
    whole = qshard.solve(LIH, run=tmp_path / "whole", determinants=given, **options)
    assert -1e-10 < whole.error < 1e-4
    start = qshard.evaluate(qshard.Circuit(12), LIH, determinants=given, cluster=cluster, **ONE)
    steps = [
        each for each in qshard.history(tmp_path / "whole") if isinstance(each, qshard.Committed)
    ]
    assert steps[0].energy == pytest.approx(start.energy, abs=1e-10)

    run = tmp_path / "pieces"
    qshard.solve(LIH, run=run, steps=3, determinants=given, **options)
    with pytest.raises(qshard.InputError, match="started with other determinants"):
        qshard.solve(LIH, run=run, determinants=given[:-1], **options)
    again = [(-value * (1 + 1e-11 * k), *strings) for k, (value, *strings) in enumerate(given)]
    qshard.solve(LIH, run=run, steps=5, determinants=again, **options)
    found = qshard.solve(LIH, run=run, steps=whole.status.steps, **options | {"ranks": 1})
    assert found.status.energy == whole.status.energy

    warm = qshard.solve(
        LIH, run=tmp_path / "warm", steps=1, determinants=again, warm_start=run, **options
    )
    assert warm.energy < whole.energy + 1e-6


def test_a_start_that_does_not_fit_is_refused(cluster, tmp_path):
    options = {"run": tmp_path / "run", "cluster": cluster}
    with pytest.raises(qshard.InputError, match=r"have 1\+1 electrons, and the molecule has 2\+2"):
        qshard.solve(LIH, determinants={"200000": 1}, **options)
    with pytest.raises(qshard.InputError, match="hva prepares its own start"):
        qshard.solve("hubbard 2", determinants={"ab": 1}, **options)
    with pytest.raises(qshard.InputError, match="begins with 4 X gates"):
        qshard.start_from({"200000": 1}, qshard.build_ansatz("uccsd", LIH).circuit)


def test_the_commands_take_a_file_and_a_changed_one_is_refused(tmp_path):
    start, run = tmp_path / "start.txt", tmp_path / "run"
    start.write_text("".join(f"{value} {name}\n" for name, value in PAIR.items()))
    given = "--determinants", start
    commands.qshard("ansatz", "lih", "-o", tmp_path / "with", *given)
    commands.qshard("ansatz", "lih", "-o", tmp_path / "plain")
    written, plain = (
        (tmp_path / each / "circuit.qasm", tmp_path / each / "FCIDUMP")
        for each in ("with", "plain")
    )
    circuit = qshard.start_from(PAIR, qshard.Circuit(12))
    energy = reference.expectation(circuit, chemistry.jordan_wigner(LIH, "interleaved"))
    for arguments in written, (*plain, *given):
        [found] = commands.qshard_json("evaluate", *arguments)
        assert found["energy"] == pytest.approx(energy, abs=1e-10)
    assert commands.qshard_json("plan", *plain, *given, "--ranks", 1)[0]["storage"] == "sector"
    commands.qshard("train", *plain, *given, "--run", run, "--steps", 2)
    start.write_text("1 220000")
    refused = commands.qshard("train", *plain, *given, "--run", run, "--steps", 3, expect=2)
    assert "the circuit or the Hamiltonian differs" in refused.stderr


def test_lucj_does_not_start_where_its_gradient_is_zero(cluster, tmp_path):
    given = {"220000": 1.0}
    options = {"steps": 5, "cluster": cluster, **ONE}
    found = qshard.solve(LIH, ansatz="lucj", run=tmp_path / "run", determinants=given, **options)
    start = qshard.evaluate(qshard.Circuit(12), LIH, determinants=given, cluster=cluster, **ONE)
    assert found.energy < start.energy - 1e-3
