"""FCIDUMP files whose header does not say how their indices relate to spin."""

import textwrap

import numpy as np
import pytest
from numpy.testing import assert_allclose
from pyscf import ao2mo, fci, gto, scf
from pyscf.fci import fci_dhf_slow

from qshard import chemistry, codec
from qshard.errors import InputError
from qshard.formats import parse_fcidump, write_fcidump
from tests.support.molecules import random_molecule

ATOMS = "H 0 0 0; H 0 0.2 1.0; H 0.3 0 2.1"
LAYOUTS = {"alternating": np.arange(6) % 2, "blocked": np.arange(6) // 3}


def dump(header, one, two):
    lines = [f"&FCI {header} &END"]
    for table in two, one:
        for place in np.argwhere(abs(table) > 1e-13):
            value = table[*place].item()
            number = f"({value.real!r}, {value.imag!r})" if np.iscomplexobj(table) else repr(value)
            lines.append(" ".join(map(str, [number, *place + 1, 0, 0][:5])))
    return "\n".join([*lines, f"{'(0.0, 0.0)' if np.iscomplexobj(two) else 0.0} 0 0 0 0"])


def over_spinors(field, spinors):
    parts = spinors.reshape(2, field.mol.nao, -1)
    density = np.einsum("sap,sbq->abpq", parts.conj(), parts)
    two = np.einsum(
        "abpq,abcd,cdrs->pqrs", density, field.mol.intor("int2e"), density, optimize=True
    )
    return spinors.conj().T @ field.get_hcore() @ spinors, two


def over_spin_orbitals(molecule, spins):
    one, two = np.zeros((6, 6)), np.zeros((6,) * 4)
    for a, b in np.ndindex(2, 2):
        p, q = np.flatnonzero(spins == a), np.flatnonzero(spins == b)
        one[np.ix_(p, p)], two[np.ix_(p, p, q, q)] = molecule.one_body[a], molecule.coulomb(a, b)
    return one, two


@pytest.mark.parametrize(
    ("atoms", "basis", "spin", "relativistic", "active"),
    [
        (ATOMS, "sto-3g", 1, True, slice(6)),
        (ATOMS, "sto-3g", 1, False, slice(6)),
        ("F 0 0 0; H 0 0 0.9", "sto-3g", 0, True, slice(6, 12)),
        ("Li 0 0 0; He 0 0.1 2", "6-31g", 1, True, slice(6)),
    ],
)
def test_spinors_without_a_flag(atoms, basis, spin, relativistic, active):
    field = scf.GHF(gto.M(atom=atoms, basis=basis, spin=spin, verbose=0))
    field = (field.x2c1e() if relativistic else field).run()
    one, two = over_spinors(field, field.mo_coeff[:, active])
    found = parse_fcidump(dump("NORB=6, NELEC=3, IGENERAL=1", one, two))
    expected = fci_dhf_slow.kernel(one + 0j, two + 0j, 6, 3)[0].real
    assert found.qubits == 6 and chemistry.exact_energy(found) == pytest.approx(expected, abs=1e-7)


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("kept", ["all", "same spin", "alpha", "no beta pairs"])
def test_spin_orbitals_whose_repeated_blocks_are_left_out(layout, kept):
    molecule, spins = chemistry.molecule_from_geometry(ATOMS, spin=1), LAYOUTS[layout]
    one, two = over_spin_orbitals(molecule, spins)
    blocks = {"all": [0, 1, 2], "same spin": [0, 2], "alpha": [0], "no beta pairs": [0, 1]}[kept]
    two *= np.isin(spins[:, None, None, None] + spins[:, None], blocks)
    found = parse_fcidump(dump("NORB=6, NELEC=3" + ", IUHF=1" * (kept != "all"), one, two))
    assert_allclose(found.two_body, molecule.two_body, atol=1e-12, rtol=0)


def test_different_orbitals_need_the_records_between_spins():
    spins = LAYOUTS["alternating"]
    one, two = over_spin_orbitals(
        random_molecule(np.random.default_rng(0), 3, (2, 1), False), spins
    )
    text = dump(
        "NORB=6, NELEC=3, IUHF=1", one, two * (spins[:, None, None, None] == spins[:, None])
    )
    with pytest.raises(InputError, match=r"opposite spins.* add '0.0 1 1 2 2'"):
        parse_fcidump(text)
    assert not parse_fcidump(text + "\n0.0 1 1 2 2").two_body[1].any()


@pytest.mark.parametrize("flag", ["", ", UHF=1"])
def test_beta_orbitals_numbered_after_norb(flag):
    molecule = random_molecule(np.random.default_rng(4), 3, (1, 2), restricted=False)
    text = dump(f"NORB=3, NELEC=3, MS2=-1{flag}", *over_spin_orbitals(molecule, LAYOUTS["blocked"]))
    assert_allclose(parse_fcidump(text).two_body, molecule.two_body, atol=1e-15, rtol=0)
    assert_allclose(parse_fcidump(text).one_body, molecule.one_body, atol=1e-15, rtol=0)
    with pytest.raises(InputError, match=r"line 2: .* above NORB=2"):
        parse_fcidump("&FCI NORB=2, NELEC=2 /\n0.1 3 3 1 1\n-1.0 1 1 0 0\n0.0 0 0 0 0")


def test_beta_orbitals_after_norb_are_never_taken_to_alternate():
    records = "4.0 1 1 3 3\n-1.0 1 1 0 0\n-2.0 2 2 0 0\n-3.0 3 3 0 0\n-4.0 4 4 0 0\n0.0 0 0 0 0"
    found = parse_fcidump(f"&FCI NORB=2, NELEC=2 /\n{records}")
    assert np.einsum("spp->sp", found.one_body).tolist() == [[-1, -2], [-3, -4]]


def test_a_model_that_looks_like_spinors_has_to_say_what_it_is(caplog):
    one, two = np.array([[0, 0.3], [0.3, 1]]), np.einsum("pq,rs->pqrs", np.eye(2), np.eye(2))
    expected = fci.direct_spin1.kernel(one, two, 2, 2)[0]
    with pytest.raises(InputError, match="TREL"):
        parse_fcidump(dump("NORB=2, NELEC=2, IGENERAL=1", one, two))
    stated = parse_fcidump(dump("NORB=2, NELEC=2, IGENERAL=1, TREL=.FALSE.", one, two))
    assert chemistry.exact_energy(stated) == pytest.approx(expected)
    assert codec.encode(parse_fcidump(write_fcidump(stated))) == codec.encode(stated)
    assert "TREL" not in caplog.text
    with pytest.raises(InputError, match="TREL"):
        parse_fcidump(dump("NORB=2, NELEC=2", one, two))


@pytest.mark.parametrize("width", [26, 46, 50])
@pytest.mark.parametrize("phase", [1.0, np.exp(0.4j)])
def test_records_that_go_on_in_the_next_line(width, phase):
    molecule = random_molecule(np.random.default_rng(5), 3, (2, 1))
    turn = np.outer(np.conj(phase) ** np.arange(3), phase ** np.arange(3))
    one, two = molecule.one_body[0] * turn, molecule.two_body[0] * np.multiply.outer(turn, turn)
    lines = dump("NORB=3, NELEC=3", one, two).split("\n")
    found = parse_fcidump("\n".join(textwrap.fill(x, width, break_on_hyphens=False) for x in lines))
    assert_allclose(found.two_body[0], two, atol=1e-14, rtol=0)


def test_real_spin_orbitals_that_pair_up_only_roughly_are_not_read_as_orbitals():
    field = (
        gto.M(atom="H 0 0 0; H 0 0 0.9; H 0 0 1.9", basis="6-31g", spin=1, verbose=0).UHF().run()
    )
    orbitals, spins = np.dstack(field.mo_coeff[:, :, :2]).reshape(-1, 4), np.arange(4) % 2
    alike = spins[:, None] == spins
    one = orbitals.T @ field.get_hcore() @ orbitals * alike
    two = ao2mo.restore(1, ao2mo.full(field.mol, orbitals), 4) * np.multiply.outer(alike, alike)
    with pytest.raises(InputError, match="TREL"):
        parse_fcidump(dump("NORB=4, NELEC=3, MS2=1", one, two))
