import threading
import time

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard import chemistry
from qshard.chemistry.yardsticks import Yardstick
from qshard.model import reference
from tests.support.molecules import in_other_orbitals

LIH = qshard.bundled_molecule("lih")


def close(found, expected, atol=1e-10):
    np.testing.assert_allclose(found, expected, atol=atol, rtol=0)


def test_solve_resumes_despite_noise_in_the_integrals_but_not_another_molecule(cluster, tmp_path):
    whole = qshard.solve(LIH, run=tmp_path / "whole", steps=6, cluster=cluster)
    where = {"run": tmp_path / "parts", "cluster": cluster}
    qshard.solve(LIH, steps=3, **where)
    noisy = replace(LIH, one_body=LIH.one_body * (1 + 1e-13))
    assert qshard.solve(noisy, steps=6, **where).status.energy == whole.status.energy
    for molecule, ansatz in (replace(LIH, one_body=LIH.one_body * 1.001), "uccsd"), (LIH, "lucj"):
        with pytest.raises(qshard.InputError, match=r"another molecule.*qshard resume.*--warm"):
            qshard.solve(molecule, steps=7, ansatz=ansatz, **where)


def test_a_warm_start_begins_at_the_other_runs_result(cluster, tmp_path):
    first = qshard.solve(LIH, run=tmp_path / "first", steps=5, cluster=cluster)
    deeper = qshard.AnsatzSettings(layers=2)
    where = {"run": tmp_path / "second", "warm_start": tmp_path / "first", "cluster": cluster}
    close(qshard.solve(LIH, steps=1, ansatz=deeper, **where).energy, first.energy)


def test_penalties_are_trained_on_but_left_out_of_the_analysis(cluster, tmp_path, caplog):
    ansatz, run = qshard.build_ansatz("hardware-efficient", LIH, layers=1), tmp_path / "run"
    penalties = qshard.Penalties(number=2.0, sz=1.0, spin_squared=0.5)
    inputs = ansatz.circuit, LIH, ansatz.params + 0.2
    status = qshard.train(*inputs, run=run, steps=2, penalties=penalties, cluster=cluster)
    found = qshard.analyze(run=run, variance=True, ranks=3, cluster=cluster)

    def mean(operator):
        return reference.expectation(ansatz.circuit, operator, status.params)

    hamiltonian = chemistry.jordan_wigner(LIH)
    close(found.energy, mean(hamiltonian))
    close(status.energy - found.energy, mean(penalties.operator(LIH, "interleaved")))
    state = reference.state(ansatz.circuit, status.params)
    residual = (
        reference.apply_terms(hamiltonian, state) + (hamiltonian.constant - found.energy) * state
    )
    close(found.variance, np.vdot(residual, residual).real)
    close(found.sector.spin_squared, mean(chemistry.spin_squared_operator(6)))

    up, down = (np.bitwise_count(np.arange(4096) & mask) - 2.0 for mask in (0x555, 0xAAA))
    close(found.sector.leak, abs(state) ** 2 @ (up**2 + down**2))
    assert found.sector.has_left and "left the molecule's sector of 2+2" in caplog.text


@pytest.mark.parametrize("order", ["interleaved", "blocked"])
def test_a_conserving_ansatz_stays_in_its_sector(cluster, order, caplog):
    ansatz = qshard.build_ansatz("uccsd", LIH, order)
    found = qshard.analyze(ansatz.circuit, LIH, ansatz.params, spin_order=order, cluster=cluster)
    close([found.sector.number, found.sector.sz, found.sector.leak], [4, 0, 0])
    assert next(iter(found.amplitudes)) == sum(
        1 << k for k in chemistry.reference_qubits(LIH, order)
    )
    assert not found.sector.has_left and "left" not in caplog.text


def test_options_that_a_molecule_would_ignore_are_refused():
    with pytest.raises(qshard.InputError, match="already has its basis"):
        qshard.load_molecule("lih", basis="6-31g")


@pytest.mark.parametrize("source", ["lih", "h2o", "Li 0 0 0; H 0 0 1.6"])
def test_rounding_does_not_make_a_molecule_unrestricted(source):
    assert qshard.load_molecule(source).restricted


def first_energy(molecule, **options):
    steps = []
    qshard.solve(molecule, steps=1, exact=False, on_step=steps.append, **options)
    return steps[0].energy


def test_a_scan_follows_degenerate_orbitals_that_rotate_and_swap(cluster, tmp_path):
    near, far = (
        qshard.load_molecule(f"C 0 0 0; O 0 0 {r}", active_space=(6, 6)) for r in (1.13, 1.16)
    )
    mixing = np.eye(6)
    mixing[:2, :2], mixing[3:5, 3:5] = [[0, 1], [1, 0]], [[0.6, -0.8], [0.8, 0.6]]
    far = in_other_orbitals(far, mixing[:, [2, 0, 1, 5, 3, 4]] * [1, -1, 1, -1, 1, 1])
    first = qshard.solve(near, run=tmp_path / "near", steps=25, cluster=cluster)
    warm = first_energy(far, run=tmp_path / "warm", warm_start=tmp_path / "near", cluster=cluster)
    cold = first_energy(far, run=tmp_path / "cold", cluster=cluster)
    as_good_as_before = chemistry.exact_energy(far) + first.energy - first.exact_energy
    assert warm < as_good_as_before + 1.5e-3 < cold - 4e-3


def test_a_warm_start_is_never_higher_than_a_cold_one(cluster, tmp_path, caplog):
    qshard.solve(qshard.bundled_molecule("h2o"), run=tmp_path / "water", steps=9, cluster=cluster)
    warm = first_energy(LIH, run=tmp_path / "warm", warm_start=tmp_path / "water", cluster=cluster)
    assert warm == first_energy(LIH, run=tmp_path / "cold", cluster=cluster)
    assert "warm start is worse" in caplog.text


def test_train_adapts_a_warm_start_to_an_exported_circuit_and_resumes(cluster, tmp_path):
    first = qshard.solve(LIH, run=tmp_path / "first", steps=8, cluster=cluster)
    flipped = in_other_orbitals(LIH, np.diag([1.0, -1, 1, 1, -1, -1]))
    ansatz = qshard.build_ansatz("uccsd", flipped, layers=2)
    inputs = qshard.parse_qasm(qshard.write_qasm(ansatz.circuit)), flipped, ansatz.params
    options = {"run": tmp_path / "second", "warm_start": tmp_path / "first", "cluster": cluster}
    close(qshard.train(*inputs, steps=1, **options).energy, first.energy)
    assert qshard.train(*inputs, steps=2, **options).step == 2


def test_a_run_keeps_the_circuit_that_it_was_started_with(cluster, tmp_path, mocker):
    screened = qshard.build_ansatz("uccsd", LIH, threshold=0.01)
    older = mocker.patch.object(chemistry, "build_ansatz", return_value=screened)
    qshard.solve(LIH, run=tmp_path / "run", steps=2, cluster=cluster)
    mocker.stop(older)
    with pytest.raises(qshard.InputError, match=r"another circuit.*qshard resume.*--warm-start"):
        qshard.solve(LIH, run=tmp_path / "run", steps=3, cluster=cluster)
    status = qshard.resume(tmp_path / "run", steps=3, cluster=cluster)
    assert (status.step, len(status.params)) == (3, len(screened.params))


def test_solve_warns_of_spin_contamination_and_only_of_that(cluster, tmp_path, caplog):
    pure = qshard.solve(LIH, run=tmp_path / "pure", cluster=cluster)
    assert abs(pure.spin_contamination) < 1e-6 and "contamination" not in caplog.text
    stretched = "; ".join(f"H 0 0 {3.0 * k}" for k in range(5))
    molecule = qshard.load_molecule(stretched, spin=1)
    options = {"ansatz": "kupccgsd", "penalties": {"spin_squared": 0}, "cluster": cluster}
    mixed = qshard.solve(molecule, run=tmp_path / "mixed", **options)
    assert mixed.spin_contamination == mixed.analysis.sector.spin_squared - 0.75 > 0.01
    assert "spin contamination" in caplog.text


def test_training_does_not_wait_for_the_yardstick(cluster, tmp_path, monkeypatch):
    stepped, calls = threading.Event(), []

    def slow(*_):
        calls.append(stepped.wait(60))
        return Yardstick(ccsd_t_energy=-7.9)

    monkeypatch.setattr("qshard.api.yardsticks.yardstick", slow)
    options = {"run": tmp_path / "run", "cluster": cluster}
    first = qshard.solve("lih", steps=3, on_step=lambda _: stepped.set(), **options)
    again = qshard.solve("lih", steps=4, **options)
    assert calls == [True] and first.ccsd_t_energy == again.ccsd_t_energy == -7.9
    assert "CCSD(T)" in qshard.write_report(tmp_path / "run", tmp_path / "page.html").read_text()


def test_a_yardstick_that_comes_after_the_last_step_is_stored_too(cluster, tmp_path, monkeypatch):
    def late(*_):
        while qshard.status(tmp_path / "run", cluster=cluster).state != "done":
            time.sleep(0.2)
        return Yardstick(exact_energy=-7.9)

    monkeypatch.setattr("qshard.api.yardsticks.yardstick", late)
    found = qshard.solve("lih", run=tmp_path / "run", steps=2, cluster=cluster)
    kinds = [getattr(each, "kind", "") for each in qshard.history(tmp_path / "run")]
    assert (found.exact_energy, kinds.count("yardstick")) == (-7.9, 1)
    assert qshard.resume(tmp_path / "run", steps=3, cluster=cluster).step == 3
