"""Integrals in small units give the state, the doubts and the refusals that they give in large."""

import numpy as np
import pytest
from msgspec.structs import replace
from pyscf import fci

import qshard
from qshard import chemistry
from qshard.adapters.pyscf import FciSolver
from qshard.formats import bundled_molecule, parse_fcidump, write_fcidump

UNITS = [1e-3, 1e-6, 1e-12]


def chain(sites, unit, level=0.0):
    hubbard = qshard.hubbard(sites, 4 * unit, unit)
    return hubbard.one_body[0] + level * np.eye(sites), hubbard.two_body[0]


def file_of(one, two, electrons):
    return write_fcidump(qshard.Molecule.from_integrals(0, one, two, electrons))


def exact(sites, electrons):
    return fci.direct_spin1.kernel(*chain(sites, 1), sites, electrons)[0]


@pytest.mark.parametrize(("unit", "level"), [*((each, 0) for each in UNITS), (1e-6, -0.3)])
@pytest.mark.parametrize("electrons", [(2, 2), (2, 1)])
def test_the_solver_reaches_the_ground_state(unit, level, electrons):
    with FciSolver() as solver:
        energy = solver.kernel(*chain(4, unit, level), 4, electrons)[0] - level * sum(electrons)
    assert solver.converged and energy / unit == pytest.approx(exact(4, electrons), abs=4e-5)


@pytest.mark.parametrize("unit", UNITS)
def test_a_poor_state_of_a_file_has_a_doubt_and_a_good_one_has_none(unit, tmp_path):
    molecule = parse_fcidump(file_of(*chain(4, unit), (2, 2)))
    poor = qshard.solve(molecule, run=tmp_path / "poor", threads=1)
    assert poor.status.converged and poor.error > 0.01 * unit and not poor.converged
    good = qshard.solve(molecule, run=tmp_path / "good", ansatz="adapt", threads=1)
    assert good.converged and good.energy / unit == pytest.approx(exact(4, (2, 2)), abs=7e-3)


def test_an_energy_that_all_orbitals_share_does_not_blur_the_exact_one():
    molecule = qshard.Molecule.from_integrals(1.2, *chain(4, 1e-8, -0.3), (2, 2))
    assert chemistry.exact_energy(molecule) / 1e-8 == pytest.approx(exact(4, (2, 2)), abs=1e-6)


@pytest.mark.parametrize("unit", UNITS)
def test_the_reference_and_the_active_space_are_those_of_any_unit(unit):
    def energies(unit):
        one, two = (unit * np.flip(each[0]) for each in (lih.one_body, lih.two_body))
        whole = qshard.Molecule.from_integrals(0, one, two, lih.electrons)
        part = qshard.load_molecule(whole, active_space=(2, 3))
        return np.array([chemistry.reference_energy(whole), chemistry.exact_energy(part)]) / unit

    lih = bundled_molecule("lih")
    assert energies(unit) == pytest.approx(energies(1), abs=1e-9, rel=0)


@pytest.mark.parametrize("unit", UNITS[1:])
def test_integrals_that_contradict_each_other_are_refused(unit):
    one, two = chain(4, unit)
    with pytest.raises(qshard.InputError, match="should be equal"):
        qshard.Molecule.from_integrals(0, np.triu(one), two, (2, 2))
    with pytest.raises(qshard.InputError, match="given before"):
        parse_fcidump(file_of(one, two, (2, 2)) + f"{unit} 1 2 0 0\n")


@pytest.mark.parametrize("unit", UNITS[1:])
def test_irreps_that_do_not_fit_are_not_used(unit):
    text = file_of(*chain(4, unit), (2, 2)).replace("&END", "ORBSYM=1,2,1,1, ISYM=1, &END")
    found = chemistry.exact_energy(parse_fcidump(text))
    assert found / unit == pytest.approx(exact(4, (2, 2)), abs=1e-8)


def test_molecules_keep_the_hartree():
    pair = qshard.load_molecule("H 0 0 0; H 0 0 9")
    for molecule in pair, qshard.load_molecule("lih", active_space=(2, 2)):
        assert molecule.energy_unit == 1
    assert replace(pair, one_body=0 * pair.one_body, two_body=0 * pair.two_body).energy_unit == 1
