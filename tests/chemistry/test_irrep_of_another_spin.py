"""A multiplicity does not undo the symmetry that a source asks for."""

import pytest
from msgspec.structs import replace
from pyscf import gto, mcscf
from pyscf.tools import fcidump

import qshard
from qshard import chemistry
from qshard.api.notes import ChemistryNotes

MOLPRO_IRREPS = {"A1": 1, "B1": 2, "B2": 3, "A2": 4}


@pytest.fixture(scope="module")
def water():
    return (
        gto.M(atom="O 0 0 0; H 0 0.76 0.59; H 0 -0.76 0.59", symmetry=True, verbose=0).RHF().run()
    )


def casci(field, wfnsym=None, electrons=(2, 2)):
    cas = mcscf.CASCI(field, 4, electrons)
    cas.fcisolver.wfnsym = wfnsym
    return cas


def triplet(field, irrep):
    return pytest.approx(casci(field, irrep, (3, 1)).run().e_tot, abs=1e-8, rel=0)


def energy_of_triplet(source, **options):
    return chemistry.exact_energy(qshard.load_molecule(source, multiplicity=3, **options))


def written(field, irrep, path, **options):
    fcidump.from_scf(field, str(path), **options)
    path.write_text(path.read_text().replace("ISYM=1", f"ISYM={MOLPRO_IRREPS[irrep]}"))
    return path


@pytest.mark.parametrize("is_run", [False, True])
@pytest.mark.parametrize("wfnsym", ["A1", "A2", 3])
def test_wfnsym_is_kept(water, wfnsym, is_run):
    cas = casci(water, wfnsym)
    assert energy_of_triplet(cas.run() if is_run else cas) == triplet(water, wfnsym)


@pytest.mark.parametrize("irrep", ["B2", "A2"])
def test_isym_is_kept_unless_an_irrep_is_given(water, irrep, tmp_path):
    path = written(water, irrep, tmp_path / "FCIDUMP", molpro_orbsym=True)
    assert energy_of_triplet(path, active_space=(4, 4)) == triplet(water, irrep)
    assert energy_of_triplet(path, active_space=(4, 4), irrep=1) == triplet(water, "A1")


def test_an_isym_that_cannot_be_applied_is_not_forgotten(water, tmp_path):
    path = written(water, "A2", tmp_path / "FCIDUMP")
    assert "ISYM=4" in qshard.load_molecule(path, multiplicity=3).target.unmet


def test_a_default_does_not_narrow_another_spin(water, tmp_path):
    path = written(water, "A1", tmp_path / "FCIDUMP", molpro_orbsym=True)
    assert energy_of_triplet(path, active_space=(4, 4)) == triplet(water, "B1")
    assert energy_of_triplet(casci(water).run()) == triplet(water, "B1")


def test_pyscf_s_default_stays_one_without_the_ci_vector_and_in_a_molecule(water):
    cas = casci(water).run()
    cas.ci = None
    assert energy_of_triplet(cas) == triplet(water, "B1")
    methylene = gto.M(atom="C 0 0 0; H 0 0.94 0.53; H 0 -0.94 0.53", spin=2, symmetry=True)
    loaded = qshard.load_molecule(mcscf.CASCI(methylene.RHF().run(), 4, 4).run())
    assert loaded.target.irrep
    assert qshard.load_molecule(loaded, multiplicity=1).target.irrep is None


def test_an_earlier_run_that_dropped_isym_goes_on_as_the_state_it_is(water, tmp_path, monkeypatch):
    def solved(irrep, steps):
        path = written(water, irrep, tmp_path / "FCIDUMP", molpro_orbsym=True)
        molecule = qshard.load_molecule(path, active_space=(4, 4), multiplicity=3)
        return qshard.solve(molecule, run=tmp_path / "run", steps=steps, ranks=1)

    with monkeypatch.context() as patch:  # Earlier releases stored no such mark.
        as_stored = ChemistryNotes.stored
        patch.setattr(
            ChemistryNotes, "stored", lambda x: as_stored(replace(x, is_judged_as_asked=False))
        )
        solved("A1", 1)
    with pytest.raises(qshard.InputError, match="another molecule, state"):
        solved("A2", 2)
    assert solved("B1", 2).status.step == 2
