import pytest

from tests.support.commands import qshard_json


def test_the_last_line_has_the_states_and_analyze_reads_each(tmp_path):
    *steps, last = qshard_json("exact", "hubbard 2 u=3", "--states", "2", "--run", tmp_path)
    assert last["energies"] == pytest.approx([-1, 0], abs=1e-10, rel=0)
    assert last["spins"] == [0, 1] and max(last["residuals"]) < 1e-5
    assert [step["step"] for step in steps] == [*range(1, last["applications"] + 1)]
    [triplet] = qshard_json("analyze", tmp_path, "--state", "1")
    assert triplet["sector"]["spin_squared"] == pytest.approx(2, abs=1e-9, rel=0)


def test_optimised_orbitals_give_weights_and_forces(tmp_path):
    molecule = "Li 0 0 0; H 0 0 1.6", "--basis", "6-31g", "--active-space", "2,2"
    options = "--optimize-orbitals", "--weights", "3,1", "--run", tmp_path
    last = qshard_json("exact", *molecule, *options)[-1]
    assert last["weights"] == [0.75, 0.25] and len(last["mo_coeff"][0]) == 3
    assert last["energies"] == pytest.approx([-7.9789695, -7.8493737], abs=1e-6, rel=0)
    assert last["nuclear_gradient"][0] == pytest.approx([0, 0, 0.011993], abs=1e-5, rel=0)
