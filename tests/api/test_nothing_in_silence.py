"""What is changed in an input, or not used, is told."""

import warnings

import numpy as np
import pytest
from msgspec.structs import replace
from pyscf import ao2mo, gto, mcscf

import qshard
from qshard import chemistry, formats
from qshard.adapters import synthesis

LIH = qshard.load_molecule("lih", active_space=(2, 3))


@pytest.mark.parametrize(("keys", "told"), [("ECORE=1.5", "ECORE"), ("MS2=2", "MS2 twice")])
def test_a_key_of_an_fcidump_that_may_change_it_is_refused(keys, told):
    with pytest.raises(qshard.InputError, match=told):
        formats.parse_fcidump(formats.write_fcidump(LIH).replace("&END", f"{keys} /"))


def test_idle_keys_of_an_fcidump_are_skipped(caplog):
    keys = "PNTGRP=C2V, ISYM=1, MS2=0, ITGENERAL=1, MEMORY=1000, OTHER=.FALSE., ECORE=0.0 /"
    found = formats.parse_fcidump(formats.write_fcidump(LIH).replace("&END", keys))
    assert found.constant == LIH.constant and "warning" not in caplog.text


def test_a_zero_that_is_taken_for_a_header_is_named(tmp_path, caplog):
    (path := tmp_path / "params.txt").write_text("0\n0.5\n")
    assert formats.read_params(path, ["a", "b"]).tolist() == [0, 0.5] and not caplog.text
    assert formats.read_params(path, ["a"]).tolist() == [0.5] and "header" in caplog.text


@pytest.mark.parametrize("excess", [0, 1e-7])
def test_a_state_or_matrix_that_is_corrected_is_named(excess):
    with warnings.catch_warnings(record=True, action="always") as told:
        synthesis.unitary_gates(np.diag([1, 1 + excess]), [0], "a gate")
        synthesis.state_gates(np.arange(2), np.array([0.6, 0.8 + excess]), [0], float)
    assert [str(each.message).split(" is ")[0] for each in told] == (
        ["a matrix", "a prepared state"] if excess else []
    )


def test_a_shift_of_zero_fixes_no_spin():
    field = gto.M(atom="C 0 0 0; H 0 0.99 0.6; H 0 -0.99 0.6", verbose=0).RHF().run()
    lowest = chemistry.exact_energy(qshard.load_molecule(mcscf.CASCI(field, 2, 2)))
    held, free = (
        chemistry.exact_energy(qshard.load_molecule(mcscf.CASCI(field, 2, 2).fix_spin_(shift, 0)))
        for shift in (0.2, 0)
    )
    assert free == pytest.approx(lowest, abs=1e-9) and held > lowest + 0.01
    with pytest.raises(qshard.InputError, match="positive shift"):
        qshard.load_molecule(mcscf.CASCI(field, 2, 2).fix_spin_(-0.2, 0))


def test_a_model_in_small_units_keeps_its_integrals():
    unit, system, repulsion = 1e-15, gto.M(verbose=0), np.zeros((2,) * 4)
    system.nelectron, system.incore_anyway, repulsion[(range(2),) * 4] = 2, True, 3 * unit
    field = system.RHF()
    field.get_hcore, field.get_ovlp = lambda *_: unit * (np.eye(2) - 1), lambda *_: np.eye(2)
    field._eri, field.converged = ao2mo.restore(8, repulsion, 2), True
    field.mo_coeff, field.mo_occ = np.array([[1, 1], [1, -1]]) / np.sqrt(2), np.array([2.0, 0])
    molecule = qshard.load_molecule(field)
    assert chemistry.reference_energy(molecule) / unit == pytest.approx(-0.5, abs=1e-9)


def test_solve_refuses_slightly_other_inputs(cluster, tmp_path, caplog):
    def solved(shift, second):
        molecule, start = replace(LIH, one_body=LIH.one_body + shift), {"200": 0.8, "020": second}
        qshard.solve(molecule, run=tmp_path / "run", steps=1, determinants=start, cluster=cluster)

    solved(0, -0.6)
    solved(1e-14, -0.6)
    assert "stored" not in caplog.text
    with pytest.raises(qshard.InputError, match="another molecule"):
        solved(1e-8, -0.6)
    with pytest.raises(qshard.InputError, match="other determinants"):
        solved(0, -0.6 + 1e-8)


def test_solve_refuses_another_hamiltonian_in_small_units(cluster, tmp_path):
    qshard.solve("heisenberg 4 j=1e-8", run=tmp_path / "run", steps=1, cluster=cluster)
    with pytest.raises(qshard.InputError, match="another molecule"):
        qshard.solve("heisenberg 4 j=2e-8", run=tmp_path / "run", steps=2, cluster=cluster)
