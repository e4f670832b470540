"""An active space of integrals is the one that their writer would have taken."""

import numpy as np
import pytest
from pyscf import fci, gto, mcscf, mp, symm
from pyscf.tools import fcidump

import qshard
from qshard import chemistry
from qshard.cli.molecules import MoleculeOptions

WATER = "O 0 0 0; H 0 0.76 0.59; H 0 -0.76 0.59"
NITROGEN, CARBON = "N 0 0 0; N 0 0 1.1", "C 0 0 0; C 0 0 1.25"


def orbitals_of(kind, atoms, **options):
    system = gto.M(atom=atoms, basis="6-31g", verbose=0, **options)
    field = system.RKS(xc="pbe").run() if kind == "kohn-sham" else system.RHF().run()
    if kind == "natural":
        return field, np.array(mcscf.make_natural_orbitals(mp.MP2(field).run())[1])
    if kind == "casscf":
        return field, np.array(mcscf.CASSCF(field, 4, 4).run().mo_coeff)
    return field, np.array(field.mo_coeff)


def casci_energy(field, orbitals, size):
    cas = mcscf.casci.CASCI(field.mol.RHF(), size[1], size[0])
    (one, core), two = (
        cas.get_h1eff(orbitals),
        cas.get_h2eff(orbitals[:, cas.ncore :][:, : size[1]]),
    )
    matrix = fci.direct_spin1.pspace(one, two, size[1], cas.nelecas, np=10**4)[1]
    return core + np.linalg.eigvalsh(matrix)[0]


def as_advised(source, size):
    with pytest.raises(qshard.InputError, match="--orbitals") as refusal:
        qshard.load_molecule(source, active_space=size)
    return {"orbitals": [int(word) for word in str(refusal.value).split()[-1].split(",")]}


@pytest.mark.parametrize(
    ("kind", "atoms", "options", "unconfirmed"),
    [
        ("natural", WATER, {}, []),
        ("natural", NITROGEN, {"symmetry": True}, [2]),
        ("natural", CARBON, {}, [4]),
        ("casscf", WATER, {"symmetry": True}, [2, 4, 6]),
        ("kohn-sham", NITROGEN, {}, [2, 4]),
        ("kohn-sham", "Be 0 0 0; O 0 0 1.33", {"symmetry": True}, []),
        ("kohn-sham", "C 0 0 0; N 0 0 1.17", {"spin": 1}, []),
    ],
)
def test_orbitals_that_are_not_canonical_keep_the_order_of_their_file(
    kind, atoms, options, unconfirmed, tmp_path
):
    field, orbitals = orbitals_of(kind, atoms, **options)
    fcidump.from_mo(field.mol, str(tmp_path / "FCIDUMP"), orbitals, ms=field.mol.spin)
    whole = qshard.load_molecule(tmp_path / "FCIDUMP")
    for count in 2, 4, 6:
        size = count - field.mol.spin, count
        choice = as_advised(whole, size) if count in unconfirmed else {"active_space": size}
        found = chemistry.exact_energy(qshard.load_molecule(whole, **choice))
        assert found == pytest.approx(casci_energy(field, orbitals, size), abs=1e-7), size


def test_a_molecule_has_the_active_space_of_its_kohn_sham_field():
    field = gto.M(atom=NITROGEN, basis="6-31g", verbose=0).UKS(xc="pbe").run()
    direct, later = (
        qshard.load_molecule(each, active_space=(2, 3))
        for each in (field, qshard.load_molecule(field))
    )
    assert later.one_body == pytest.approx(direct.one_body, abs=1e-9)


@pytest.mark.parametrize("are_filled_first", [False, True])
def test_a_file_sorted_by_irrep_does_not_tell_the_order_of_such_orbitals(
    are_filled_first, tmp_path, caplog
):
    def loaded(kind, **choice):
        field, orbitals = orbitals_of(kind, WATER, symmetry=True)
        irreps = symm.label_orb_symm(field.mol, field.mol.irrep_id, field.mol.symm_orb, orbitals)
        order = np.lexsort((irreps, (field.mo_occ == 0) * are_filled_first))
        fcidump.from_mo(field.mol, str(tmp_path / "FCIDUMP"), orbitals[:, order])
        found = chemistry.exact_energy(qshard.load_molecule(tmp_path / "FCIDUMP", **choice))
        return found - casci_energy(field, orbitals, (4, 4))

    assert abs(loaded("canonical", active_space=(4, 4))) < 1e-7 and "--orbitals" not in caplog.text
    for kind, size in ("kohn-sham", (4, 4)), ("natural", (2, 3)):
        with pytest.raises(qshard.InputError, match="--orbitals"):
            loaded(kind, active_space=size)


def test_rohf_orbitals_that_diagonalise_one_spin_s_matrix_are_canonical(tmp_path, caplog):
    """Molpro's empty ones do."""
    field, orbitals = orbitals_of("canonical", "N 0 0 0; H 0 0.8 0.6; H 0 -0.8 0.6", spin=1)
    empty = orbitals[:, 5:]
    orbitals[:, 5:] = empty @ np.linalg.eigh(empty.T @ field.get_fock().focka @ empty)[1]
    fcidump.from_mo(field.mol, str(tmp_path / "FCIDUMP"), orbitals[:, ::-1], ms=1)
    found = chemistry.exact_energy(qshard.load_molecule(tmp_path / "FCIDUMP", active_space=(3, 4)))
    assert found == pytest.approx(casci_energy(field, orbitals, (3, 4)), abs=1e-7)
    assert "--orbitals" not in caplog.text


@pytest.mark.parametrize(
    ("atoms", "spin", "size"),
    [
        ("C 0 0 0; H 0 0.99 0.6; H 0 -0.99 0.6", 2, (4, 4)),
        ("O 0 0 0; O 0 0 1.2", 2, (4, 4)),
    ],
)
def test_a_refusal_lists_the_space_of_unrestricted_natural_orbitals(atoms, spin, size, tmp_path):
    field = gto.M(atom=atoms, spin=spin, symmetry=True, verbose=0).UHF().run()
    orbitals = np.array(mcscf.make_natural_orbitals(field)[1])
    fcidump.from_mo(field.mol, str(tmp_path / "FCIDUMP"), orbitals, ms=spin)
    choice = as_advised(tmp_path / "FCIDUMP", size)
    found = chemistry.exact_energy(qshard.load_molecule(tmp_path / "FCIDUMP", **choice))
    assert found == pytest.approx(casci_energy(field, orbitals, size), abs=1e-7)


def test_a_refusal_lists_the_space_of_a_casscf_in_any_order_within_it(tmp_path, caplog):
    field, orbitals = orbitals_of("casscf", WATER)
    orbitals[:, 3:7] = orbitals[:, 6:2:-1]
    fcidump.from_mo(field.mol, str(tmp_path / "FCIDUMP"), orbitals)
    choice = as_advised(tmp_path / "FCIDUMP", (4, 4))
    found = chemistry.exact_energy(qshard.load_molecule(tmp_path / "FCIDUMP", **choice))
    assert found == pytest.approx(casci_energy(field, orbitals, (4, 4)), abs=1e-7)
    assert "--orbitals" not in caplog.text


def test_kohn_sham_orbitals_that_are_sorted_by_irrep_need_their_energies_or_a_list(tmp_path):
    field, orbitals = orbitals_of("kohn-sham", NITROGEN, symmetry="D2h")
    order, path = np.argsort(field.get_orbsym(), kind="stable"), tmp_path / "FCIDUMP"
    fcidump.from_mo(field.mol, str(path), orbitals[:, order])
    levels = [f"{level} {k} 0 0 0\n" for k, level in enumerate(field.mo_energy[order], 1)]
    expected = pytest.approx(casci_energy(field, orbitals, (2, 3)), abs=1e-7)
    with pytest.raises(qshard.InputError, match="--orbitals"):
        qshard.load_molecule(path, active_space=(2, 3))
    listed = qshard.load_molecule(path, orbitals=np.argsort(order)[6:9])
    assert chemistry.exact_energy(listed) == expected
    path.write_text(path.read_text() + "".join(levels))
    assert chemistry.exact_energy(qshard.load_molecule(path, active_space=(2, 3))) == expected


@pytest.mark.parametrize("are_filled_first", [False, True])
def test_a_few_sorted_orbitals_are_refused_too(are_filled_first, tmp_path):
    field = gto.M(atom=WATER, symmetry=True, verbose=0).RHF().run()
    orbitals = np.array(mcscf.make_natural_orbitals(mp.MP2(field).run())[1])
    irreps = symm.label_orb_symm(field.mol, field.mol.irrep_id, field.mol.symm_orb, orbitals)
    order = np.lexsort((irreps, (field.mo_occ == 0) * are_filled_first))
    fcidump.from_mo(field.mol, str(tmp_path / "FCIDUMP"), orbitals[:, order])
    with pytest.raises(qshard.InputError, match="--orbitals"):
        qshard.load_molecule(tmp_path / "FCIDUMP", active_space=(4, 4))


def test_a_core_that_only_a_search_suggests_must_be_stated(tmp_path):
    field, orbitals = orbitals_of("kohn-sham", "N 0 0 0; N 0 0 2", symmetry="D2h")
    irreps = symm.label_orb_symm(field.mol, field.mol.irrep_id, field.mol.symm_orb, orbitals)
    order = np.argsort(irreps, kind="stable")
    fcidump.from_mo(field.mol, path := str(tmp_path / "FCIDUMP"), orbitals[:, order])
    core, active, _ = np.split(np.argsort(order), [6, 8])
    with pytest.raises(qshard.InputError, match="--frozen"):
        qshard.load_molecule(path, orbitals=active)
    lists = {"orbitals": ",".join(map(str, active)), "frozen": ",".join(map(str, core))}
    found = chemistry.exact_energy(MoleculeOptions(path, **lists).load())
    assert found == pytest.approx(casci_energy(field, orbitals, (2, 2)), abs=1e-7)


@pytest.mark.parametrize(
    ("source", "orbitals", "frozen", "cause"),
    [
        ("lih", [1, 2], [1], "inactive"),
        ("lih", [1, 2], [0, 0], "different"),
        ("lih", [1], [], "do not fit"),
        ("lih", [1], [0, 2, 3], "do not fit"),
        ("lih", None, [0], "needs --orbitals"),
        (WATER, [4, 5], [0, 1, 2, 3], "FCIDUMP"),
    ],
)
def test_a_core_that_cannot_be_is_refused(source, orbitals, frozen, cause):
    with pytest.raises(qshard.InputError, match=cause):
        qshard.load_molecule(source, orbitals=orbitals, frozen=frozen)


@pytest.mark.parametrize(
    ("atoms", "are_filled_first"), [("Be 0 0 0; H 0 0 1.3; H 0 0 -1.3", False), (NITROGEN, True)]
)
def test_sorting_by_a_subgroup_loses_the_order_too(atoms, are_filled_first, tmp_path):
    field, orbitals = orbitals_of("kohn-sham", atoms, symmetry="C2v")
    irreps = symm.label_orb_symm(field.mol, field.mol.irrep_id, field.mol.symm_orb, orbitals)
    order = np.lexsort((irreps, (field.mo_occ == 0) * are_filled_first))
    fcidump.from_mo(field.mol, path := str(tmp_path / "FCIDUMP"), orbitals[:, order])
    with pytest.raises(qshard.InputError, match="--orbitals"):
        qshard.load_molecule(path, active_space=(4, 4))


@pytest.mark.parametrize("kind", ["natural", "kohn-sham", "casscf"])
@pytest.mark.parametrize("pair", [[1, 4], [6, 12]])
def test_an_exchange_is_refused_where_no_symmetry_shows_it(kind, pair, tmp_path):
    ammonia = "N 0 0 0; H 0.99 0 -0.38; H -0.47 0.81 -0.38; H -0.45 -0.75 -0.36"
    field, orbitals = orbitals_of(kind, ammonia)
    orbitals[:, pair] = orbitals[:, pair[::-1]]
    fcidump.from_mo(field.mol, path := str(tmp_path / "FCIDUMP"), orbitals)
    with pytest.raises(qshard.InputError, match="--orbitals"):
        qshard.load_molecule(path, active_space=(4, 4))


@pytest.mark.parametrize(("atoms", "active"), [(WATER, [2, 6]), (NITROGEN, [4, 5, 7, 9])])
def test_nearly_canonical_orbitals_of_casscf_are_not_sorted(atoms, active, tmp_path):
    system, size = gto.M(atom=atoms, symmetry="C2v", verbose=0), (len(active),) * 2
    cas = mcscf.CASSCF(system.RHF().run(), *size)
    cas.kernel(cas.sort_mo(active, base=0))
    fcidump.from_mo(system, path := str(tmp_path / "FCIDUMP"), cas.mo_coeff)
    molecule = qshard.load_molecule(path, **as_advised(path, size))
    assert chemistry.exact_energy(molecule) == pytest.approx(cas.e_tot, abs=1e-6)


@pytest.mark.parametrize(
    ("atoms", "basis", "active"),
    [(WATER, "sto-3g", [2, 5]), (WATER, "sto-3g", [2, 6]), (WATER, "6-31g", [1, 2, 6, 9])],
)
def test_canonical_orbitals_that_a_writer_chose_are_not_sorted(atoms, basis, active, tmp_path):
    system, size = gto.M(atom=atoms, basis=basis, verbose=0), (len(active),) * 2
    cas = mcscf.CASCI(system.RHF().run(), *size)
    cas.kernel(orbitals := cas.sort_mo(active, base=0))
    fcidump.from_mo(system, path := str(tmp_path / "FCIDUMP"), orbitals)
    molecule = qshard.load_molecule(path, **as_advised(path, size))
    assert chemistry.exact_energy(molecule) == pytest.approx(cas.e_tot, abs=1e-7)


def test_a_header_like_molpro_s_explains_an_order_that_pyscf_would_have_chosen(tmp_path):
    field, orbitals = orbitals_of("canonical", "H 0 0 0; H 0 0 0.74", symmetry="D2h")
    path = tmp_path / "FCIDUMP"
    fcidump.from_mo(field.mol, str(path), orbitals[:, [0, 2, 1, 3]], orbsym=[1, 1, 5, 5])
    assert as_advised(path, (2, 2)) == {"orbitals": [0, 1]}
    path.write_text(path.read_text().replace("1,1,5,5", "1,1,5,5,"))
    found = chemistry.exact_energy(qshard.load_molecule(path, active_space=(2, 2)))
    assert found == pytest.approx(casci_energy(field, orbitals, (2, 2)), abs=1e-7)


def test_a_default_casscf_without_symmetry_gives_its_own_space_or_asks_for_it(tmp_path):
    """It splits degenerate pairs, so its orbitals, and whether it converges, depend on rounding."""
    field = gto.M(atom=NITROGEN, verbose=0).RHF().run()
    orbitals = np.array(mcscf.CASSCF(field, 4, 4).run().mo_coeff)
    fcidump.from_mo(field.mol, path := str(tmp_path / "FCIDUMP"), orbitals)
    try:
        molecule = qshard.load_molecule(path, active_space=(4, 4))
    except qshard.InputError:
        molecule = qshard.load_molecule(path, **as_advised(path, (4, 4)))
    wanted = casci_energy(field, orbitals, (4, 4))
    assert chemistry.exact_energy(molecule) == pytest.approx(wanted, abs=1e-7)


def test_sorted_rohf_orbitals_in_which_another_determinant_is_lower(tmp_path):
    system = gto.M(atom="N 0 0 0; N 0 0 1.12", basis="6-31g", charge=1, spin=1, symmetry="D2h")
    field = system.set(verbose=0).ROHF().run(conv_tol=1e-12)
    order = np.argsort(field.get_orbsym(), kind="stable")
    fcidump.from_mo(system, path := str(tmp_path / "FCIDUMP"), np.array(field.mo_coeff)[:, order])
    molecule = qshard.load_molecule(path, active_space=(5, 5))
    assert chemistry.reference_energy(molecule) == pytest.approx(field.e_tot, abs=1e-8)
    assert molecule.constant == pytest.approx(mcscf.CASCI(field, 5, 5).get_h1eff()[1], abs=1e-8)
