"""PySCF writes ISYM=1 for every state, so only its orbitals can tell which one it had."""

import re

import pytest
from pyscf import gto, mcscf
from pyscf.tools import fcidump

import qshard
from qshard import chemistry
from qshard.api.targets import aim_at
from qshard.api.wanted import resolve
from tests.oracle.dense_states import DenseSpace
from tests.support import commands


def amino_radical(**electrons):
    system = gto.M(atom="N 0 0 0; H 0 0.8 0.6; H 0 -0.8 0.6", spin=1, symmetry=True, verbose=0)
    return system.RHF().run(irrep_nelec=electrons)


def written(cas, path):
    fcidump.from_mcscf(cas, str(path), molpro_orbsym=True)
    return path


@pytest.mark.parametrize("kind", [mcscf.CASCI, mcscf.CASSCF])
def test_orbitals_of_a_symmetric_state_confirm_the_header(kind, tmp_path):
    cas = kind(amino_radical(A1=(3, 2), B1=(1, 1), B2=(1, 1)), 6, 7).run()
    molecule = qshard.load_molecule(written(cas, tmp_path / "FCIDUMP"))
    assert chemistry.exact_energy(molecule) == pytest.approx(cas.e_tot, abs=1e-7)


@pytest.fixture(scope="module")
def two_states():
    field = amino_radical()
    ground, excited = (mcscf.CASCI(field, 4, 5) for _ in range(2))
    excited.fcisolver.wfnsym = "A1"
    return ground.run(), excited.run()


def test_two_states_in_the_same_orbitals_have_the_same_file(two_states, tmp_path):
    ground, excited = (qshard.load_molecule(written(each, tmp_path / "F")) for each in two_states)
    assert two_states[1].e_tot > two_states[0].e_tot + 0.05
    assert (ground.target, ground.point_group) == (excited.target, excited.point_group)
    assert ground.two_body == pytest.approx(excited.two_body, abs=1e-12, rel=0)
    assert ground.one_body == pytest.approx(excited.one_body, abs=1e-12, rel=0)


@pytest.mark.parametrize(("as_molpro", "irreps"), [(True, (2, 1)), (False, (2, 0))])
def test_such_a_file_is_refused_until_an_irrep_chooses(as_molpro, irreps, two_states, tmp_path):
    fcidump.from_mcscf(two_states[1], path := str(tmp_path / "FCIDUMP"), molpro_orbsym=as_molpro)
    cause = "ISYM=1.*--irrep {} for that.*--irrep {} for the totally".format(*irreps)
    for options in {}, {"multiplicity": 2}, {"orbitals": [1, 2, 3]}:
        molecule = qshard.load_molecule(path, **options)
        with pytest.raises(qshard.InputError, match=cause):
            chemistry.exact_energy(molecule)
        with pytest.raises(qshard.InputError, match=cause):
            aim_at(resolve(molecule), False, "interleaved")
    for cas, irrep in zip(two_states, irreps, strict=True):
        found = chemistry.exact_energy(qshard.load_molecule(path, irrep=irrep))
        assert found == pytest.approx(cas.e_tot, abs=1e-7)


def test_a_smaller_space_of_a_closed_shell_is_refused_if_its_readings_differ(tmp_path):
    system = gto.M(atom="C 0 0 0; C 0 0 1.25", basis="6-31g", symmetry=True, verbose=0)
    fcidump.from_scf(system.RHF().run(), path := str(tmp_path / "FCIDUMP"))
    molecule = qshard.load_molecule(path, active_space=(4, 4), multiplicity=1)
    for ask in chemistry.exact_energy, resolve:
        with pytest.raises(qshard.InputError, match=r"ISYM=1.*--irrep 0"):
            ask(molecule)


@pytest.mark.parametrize("command", [qshard.solve, qshard.exact])
def test_the_readings_must_agree_on_every_state(command, tmp_path):
    system = gto.M(atom="O 0 0 0; H 0 0.76 0.59; H 0 -0.76 0.59", symmetry=True, verbose=0)
    fcidump.from_scf(system.RHF().run(), str(path := tmp_path / "FCIDUMP"))
    resolve(qshard.load_molecule(path))
    with pytest.raises(qshard.InputError, match=r"ISYM=1.*state 1 has another.*remove ISYM"):
        command(path, states=2, run=tmp_path / "run")
    (plain := tmp_path / "plain").write_text(path.read_text().replace("ISYM=1,", ""))
    for steps, source in enumerate([plain, path], 1):  # The run then settles the reading.
        assert command(source, states=2, steps=steps, run=tmp_path / "run").status.step == steps


def test_a_closed_shell_that_is_solved_whole_is_refused_if_its_readings_differ(tmp_path):
    system = gto.M(atom="C 0 0 0; C 0 0 1.25", basis="6-31g", symmetry="D2h", verbose=0)
    cas = mcscf.CASCI(system.RHF().run(), 4, 4).fix_spin_(ss=0).run()
    fcidump.from_mcscf(cas, path := str(tmp_path / "FCIDUMP"))
    for options in {}, {"active_space": (4, 4)}:
        molecule = qshard.load_molecule(path, multiplicity=1, **options)
        with pytest.raises(qshard.InputError, match=r"ISYM=1.*--irrep 0"):
            chemistry.exact_energy(molecule)
        with pytest.raises(qshard.InputError, match=r"ISYM=1.*--irrep 0"):
            aim_at(resolve(molecule), False, "interleaved")
    found = chemistry.exact_energy(qshard.load_molecule(path, multiplicity=1, irrep=0))
    assert found == pytest.approx(cas.e_tot, abs=1e-7)


def test_a_smaller_space_without_isym_has_its_lowest_singlet(tmp_path):
    field = gto.M(atom="C 0 0 0; C 0 0 1.25", basis="6-31g", symmetry=True, verbose=0).RHF().run()
    fcidump.from_scf(field, str(path := tmp_path / "FCIDUMP"))
    path.write_text(path.read_text().replace("ISYM=1,", ""))
    space = DenseSpace.in_orbitals(field.mol, field.mo_coeff[:, :8], 4, (2, 2))
    molecule, lowest = qshard.load_molecule(path, active_space=(4, 4)), space.levels(1, None)[0][0]
    found = qshard.solve(molecule, ansatz="adapt", run=tmp_path / "run")
    assert abs(found.exact_energy - lowest) < 1e-6 and abs(found.energy - lowest) < 1.6e-3


@pytest.mark.parametrize("is_cut_by_pyscf", [False, True])
def test_the_command_gives_the_lowest_singlet_once_the_file_has_one_reading(
    is_cut_by_pyscf, tmp_path
):
    field = gto.M(atom="C 0 0 0; C 0 0 1.25", basis="6-31g", symmetry=True, verbose=0).RHF().run()
    if is_cut_by_pyscf:
        fcidump.from_mcscf(mcscf.casci.CASCI(field, 4, 4), str(tmp_path / "FCIDUMP"))
    else:
        fcidump.from_scf(field, str(tmp_path / "FCIDUMP"))
    (tmp_path / "plain").write_text((tmp_path / "FCIDUMP").read_text().replace("ISYM=1,", ""))
    space = DenseSpace.in_orbitals(field.mol, field.mo_coeff[:, :8], 4, (2, 2))
    lowest, options = space.levels(1, None)[0][0], ["--active-space", "4,4", "--ansatz", "adapt"]
    refusal = commands.qshard("solve", "FCIDUMP", *options, "--run", "r", cwd=tmp_path, expect=2)
    advice = re.search(r"ISYM=1.*Give (--irrep) (\w+) for that state", refusal.stderr).groups()
    for name, more in ("FCIDUMP", advice), ("plain", ()):
        words = "solve", name, *options, *more, "--run", f"{name}-run"
        *_, found = commands.qshard_json(*words, cwd=tmp_path)
        assert abs(found["exact_energy"] - lowest) < 1e-6 and abs(found["energy"] - lowest) < 1.6e-3
        assert found["analysis"]["sector"]["spin_squared"] < 0.01
