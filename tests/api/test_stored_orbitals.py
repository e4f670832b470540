"""The same command goes on in the run's own orbitals, wherever Hartree-Fock ends this time."""

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard.api.sources import load_system
from qshard.chemistry import hartree_fock

WATER = "O 0 0 0.1173; H 0 0.7572 -0.4692; H 0 -0.7572 -0.4692"
HYDROXYL = "O 0 0 0; H 0 0 0.97"
ROUGH = {"conv_tol": 1e-8, "conv_tol_grad": 1e-2, "damp": 0.5, "diis": False}


def elsewhere(monkeypatch, **settings):
    """Let Hartree-Fock stop at other orbitals, as another processor's rounding can."""
    monkeypatch.setattr(hartree_fock, "_SETTINGS", hartree_fock._SETTINGS | ROUGH | settings)


@pytest.mark.parametrize(
    ("command", "atoms", "choices", "options"),
    [
        (qshard.solve, WATER, {"active_space": (6, 5), "irrep": "B1"}, {}),
        (qshard.solve, WATER, {"avas": ["O 2p", "H 1s"]}, {"ansatz": "adapt"}),
        (qshard.solve, WATER, {"active_space": (4, 4)}, {"optimize_orbitals": True}),
        (qshard.solve, HYDROXYL, {"spin": 1, "irrep": "E1y"}, {}),
        (qshard.exact, WATER, {"multiplicity": 3, "irrep": "A2"}, {}),
        (qshard.exact, WATER, {}, {"states": 2}),
    ],
)
def test_a_command_goes_on_with_the_same_bits(
    command, atoms, choices, options, tmp_path, cluster, monkeypatch
):
    def run(name, steps):
        molecule = load_system(atoms, **choices)
        return command(molecule, run=tmp_path / name, steps=steps, cluster=cluster, **options)

    whole, here = run("whole", 3), qshard.load_molecule(atoms, **choices)
    run("parts", 1)
    elsewhere(monkeypatch)
    assert abs(qshard.load_molecule(atoms, **choices).one_body - here.one_body).max() > 1e-6
    assert run("parts", 3).status.energy == whole.status.energy


@pytest.mark.parametrize(
    "other",
    [{"orbitals": [2, 3, 5, 6]}, {"orbitals": [3, 4, 5, 6], "irrep": "B1"}],
)
def test_another_request_is_still_refused(other, tmp_path, cluster):
    same = {"run": tmp_path, "steps": 1, "cluster": cluster}
    qshard.solve(load_system(WATER, orbitals=[3, 4, 5, 6]), **same)
    with pytest.raises(qshard.InputError, match="another molecule"):
        qshard.solve(load_system(WATER, **other), **same)


def test_a_molecule_that_the_caller_holds_or_has_changed_keeps_its_integrals(
    tmp_path, cluster, monkeypatch
):
    same = {"run": tmp_path, "steps": 1, "cluster": cluster}
    qshard.solve(WATER, **same)
    qshard.solve(qshard.load_molecule(WATER), **same)
    elsewhere(monkeypatch)
    near = qshard.load_molecule(WATER)
    qshard.solve(WATER, **same)
    elsewhere(monkeypatch, conv_tol=1e-3, conv_tol_grad=1.0)
    changed = replace(near, one_body=near.one_body + 1e-6 * np.eye(7))
    for molecule in near, changed, qshard.load_molecule(WATER):
        with pytest.raises(qshard.InputError, match="another molecule"):
            qshard.solve(molecule, **same)


def test_a_run_without_the_note_goes_on_in_nearly_equal_orbitals(tmp_path, cluster, monkeypatch):
    same = {"run": tmp_path, "cluster": cluster}
    qshard.solve(replace(qshard.load_molecule(WATER), request=None), steps=1, **same)
    elsewhere(monkeypatch, conv_tol=1e-10)
    assert qshard.solve(WATER, steps=2, **same).status.step == 2
