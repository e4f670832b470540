"""One irrep of a real molecule agrees with PySCF and with the plain sector, on any ranks."""

import numpy as np
import pytest
from pyscf import fci

import qshard
from qshard.formats import write_params, write_qasm
from tests.compat.runs import newest_entry
from tests.compat.specification import array
from tests.oracle import sparse
from tests.oracle.molecular_problems import molecular_problem, molecule_of
from tests.oracle.sector_problems import pauli_sum, pauli_terms
from tests.oracle.test_sectors import applied, assert_close
from tests.support.commands import qshard_json

SEEDS = range(3)
SHOTS = 2000
IRREPS = [
    (name, irrep)
    for name, order in (("formic", 2), ("butadiene", 4), ("benzene", 8))
    for irrep in range(order)
]


def drawn_options(dice, ranks=(1, 1, 2, 3, 8)):
    options = {"ranks": dice.pick(ranks), "threads": dice.pick([1, 2])}
    return options | {"transport": dice.pick(["auto", "tcp"])}


def check_gradient(problem, inputs, **options):
    energy, gradient = problem.energy_and_gradient(problem.params)
    found = qshard.evaluate(*inputs, gradient=True, spin_order=problem.spin_order, **options)
    assert found.retries == 0
    assert_close(found.energy, energy, "energy")
    assert_close(found.gradient, gradient, "gradient")
    return found


def check_analysis(problem, inputs, **options):
    dice, psi = problem.dice, problem.state(problem.params)
    lam, (indices, signs) = problem.hamiltonian_times(psi), problem.basis_states()
    order = np.argsort(indices, axis=None)
    indices, values = indices.ravel()[order], (signs * psi).ravel()[order]
    qubits = problem.qubits = 2 * len(problem.labels)
    terms, wires = pauli_terms(problem, indices, 12), dice.some(range(qubits), 5)
    wanted = np.concatenate([dice.rng.choice(indices, 400), indices[:9] ^ 1])
    sampling = {"shots": SHOTS, "seed": 5, "cluster": options["cluster"]}
    found = qshard.analyze(
        *inputs, variance=True, observables=[pauli_sum(terms)], amplitudes=wanted, marginals=wires,
        density_matrices=True, spin_order=problem.spin_order, **options | sampling,
    )  # fmt: skip
    mean = np.vdot(psi, lam).real
    assert found.retries == 0
    assert_close(found.energy, problem.constant + mean, "analysed energy")
    assert_close(found.variance, np.linalg.norm(lam - mean * psi) ** 2, "variance")
    image = sparse.looked_up(*applied(terms, (), indices, values), indices)
    assert_close(found.observables, np.vdot(values, image).real, "observable")
    read, amplitudes = (np.array(each) for each in zip(*found.amplitudes.items(), strict=True))
    assert set(wanted) <= set(read)
    assert_close(amplitudes, sparse.looked_up(indices, values, read), "amplitudes")
    assert_close(np.sort(abs(amplitudes))[-3:], np.sort(abs(values))[-3:], "the largest")
    outcome = sum((indices >> wire & 1) << place for place, wire in enumerate(wires))
    assert_close(found.marginals, np.bincount(outcome, abs(values) ** 2, 32), "marginals")
    one, two = problem.density_matrices(psi)
    assert_close(found.one_rdm, one, "one_rdm")
    assert_close(found.two_rdm, two, "two_rdm")
    assert found.counts == qshard.simulate(*inputs[::2], storage="sector", **sampling).counts
    matrix = qshard.ci_matrix(*inputs, spin_order=problem.spin_order, **options)
    assert_close(matrix, psi, "CI matrix")


def inputs_of(problem, folder):
    return problem.circuit(), problem.write_fcidump(folder / "FCIDUMP"), problem.params


def shard_files(run):
    return [*(run / "shards" / newest_entry(run)["saved"]["state"]["attempt"]).iterdir()]


def stored_doubles(run):
    return np.concatenate([np.fromfile(path) for path in shard_files(run)])


def check_files(problem, run):
    """They hold the state's amplitudes, and padding that is large only in tiny shards."""
    psi = problem.state(array(newest_entry(run)["saved"]["params"]))
    stored, planes = stored_doubles(run), 1 + np.iscomplexobj(psi)
    assert len(stored) <= planes * min(psi.size, 1.75 * problem.in_irrep().sum() + 4000)
    assert_close(stored @ stored, 1, "the stored norm")
    if planes == 1:
        ours, theirs = (np.sort(abs(each[abs(each) > 1e-9])) for each in (stored, psi))
        assert_close(ours, theirs, "stored amplitudes")


@pytest.mark.parametrize(("name", "irrep"), IRREPS)
def test_every_irrep_has_pyscf_s_energy_and_gradient(name, irrep, cluster, tmp_path):
    problem = molecular_problem(irrep, name, 10, irrep)
    options = drawn_options(problem.dice) | {"cluster": cluster, "storage": "irrep"}
    check_gradient(problem, inputs_of(problem, tmp_path), **options)


def test_a_seeded_irrep_has_all_of_pyscf_s_answers(seed, cluster, tmp_path):
    problem = molecular_problem(seed)
    options = drawn_options(problem.dice) | {"cluster": cluster, "storage": "irrep"}
    check_gradient(problem, inputs := inputs_of(problem, tmp_path), **options)
    check_analysis(problem, inputs, **options)


def test_a_seeded_run_keeps_its_bits_on_other_ranks_and_stores_one_irrep(seed, cluster, tmp_path):
    problem = molecular_problem(1000 + seed)
    inputs, options = inputs_of(problem, tmp_path), drawn_options(problem.dice)
    steps = {"whole": [], "moved": [], "plain": []}
    common = {"optimizer": problem.dice.pick(["adam", "lbfgs"]), "cluster": cluster}
    for name, found in steps.items():
        qshard.train(
            *inputs, run=tmp_path / name, steps=2 if name == "moved" else 4, on_step=found.append,
            storage="sector" if name == "plain" else "irrep", spin_order=problem.spin_order,
            **common, **options,
        )  # fmt: skip
    for total in 3, 4:
        others = drawn_options(problem.dice, (1, 2, 3, 5, 8)) | {"cluster": cluster}
        qshard.resume(tmp_path / "moved", steps=total, on_step=steps["moved"].append, **others)
    whole, moved, plain = (
        [(each.energy, each.gradient_norm, each.retries) for each in steps[name]] for name in steps
    )
    assert whole == moved
    assert_close(whole[0], plain[0], "the first step of the plain sector")
    status = qshard.status(run := tmp_path / "moved")
    assert list(status.params) == list(qshard.status(tmp_path / "whole").params)
    assert_close(status.energy, problem.energy_and_gradient(status.params)[0], "last energy")
    assert_close(qshard.ci_matrix(run=run, cluster=cluster), problem.state(status.params), "state")

    check_files(problem, run)
    assert not qshard.verify(run).problems
    victim = max(shard_files(run), key=lambda path: path.stat().st_size)
    victim.write_bytes(bytes([victim.read_bytes()[0] ^ 1]) + victim.read_bytes()[1:])
    assert victim.name in str(qshard.verify(run).problems)
    assert qshard.verify(run, repair=True).repaired
    assert not qshard.verify(run).problems


@pytest.mark.parametrize("real", [True, pytest.param(False, marks=pytest.mark.slow)])
def test_the_command_line_commits_a_step_on_64_ranks(real, tmp_path):
    problem = molecular_problem(64, "cr2", 12, real=real, symmetric=True)
    circuit, integrals, params = inputs_of(problem, tmp_path)
    (tmp_path / "c.qasm").write_text(write_qasm(circuit))
    (tmp_path / "p.txt").write_text(write_params(params))
    (step,) = qshard_json(
        "train", "c.qasm", integrals, "--params", "p.txt", "--spin-order", problem.spin_order,
        "--run", "run", "--steps", 1, "--optimizer", "sgd", "--learning-rate", 1,
        "--ranks", 64, "--threads", 1, "--storage", "irrep", cwd=tmp_path,
    )  # fmt: skip
    (status,) = qshard_json("status", "run", cwd=tmp_path)
    energy, gradient = problem.energy_and_gradient(params)
    assert (step["active_ranks"], step["retries"]) == (64, 0)
    assert_close(step["energy"], energy, "energy")
    assert_close(params - status["manifest"]["optimizer"]["point"], gradient, "gradient")
    check_files(problem, tmp_path / "run")


@pytest.mark.parametrize(("irrep", "electrons", "ranks"), [(0, (3, 3), 1), (2, (4, 2), 3)])
def test_adapt_reaches_the_lowest_state_of_an_irrep(irrep, electrons, ranks, cluster, tmp_path):
    own = molecule_of("ozone", 7)
    solver = fci.addons.fix_spin(fci.direct_spin1_symm.FCI(), ss=(electrons[0] > electrons[1]) * 2)
    symmetry = {"orbsym": np.array(own.labels), "wfnsym": irrep, "ecore": own.constant}
    exact, _ = solver.kernel(own.one_body, own.two_body, 7, electrons, **symmetry)
    own.save(path := tmp_path / "FCIDUMP")
    target = {"multiplicity": 1 + electrons[0] - electrons[1], "irrep": str(irrep + 1)}
    found = {
        storage: qshard.solve(
            qshard.load_molecule(path, **target), run=tmp_path / storage, ansatz="adapt",
            storage=storage, ranks=ranks, threads=1, cluster=cluster,
        )
        for storage in ("irrep", "sector")
    }  # fmt: skip
    for solution in found.values():
        assert -1e-10 < solution.energy - exact < 1e-3
    assert 2 * len(stored_doubles(tmp_path / "irrep")) < len(stored_doubles(tmp_path / "sector"))
    circuit, params = qshard.trained_circuit(tmp_path / "irrep")
    plain = qshard.evaluate(circuit, path, params, storage="sector", cluster=cluster)
    assert_close(found["irrep"].energy, plain.energy, "energy")
