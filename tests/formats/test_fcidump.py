from itertools import product

import numpy as np
import pytest
from numpy.testing import assert_allclose
from pyscf import ao2mo, fci, gto

from qshard import chemistry, codec
from qshard.errors import InputError
from qshard.formats import parse_fcidump, read_hamiltonian, read_molecule, write_fcidump
from tests.support.molecules import hubbard_chain, random_molecule, ring_in_momentum_space

HEADER = "&FCI NORB=2,NELEC=2,MS2=0,\n&END\n"
BODY = "0.5 1 1 1 1\n0.25 2 1 1 1\n-1.5 1 1 0 0\n0.125 2 1 0 0\n0.75 0 0 0 0\n"


@pytest.mark.parametrize(
    "text",
    [
        " &FCI NORB=  2,NELEC=  2,MS2= 0,\n ORBSYM=1,12,\n FOCK= -1.5,\n 0.3,\n /\n" + BODY,
        "&FCI\nNORB=2,\nNELEC=2,\nUHF=.FALSE.,\n&END\n-0.4 1 0 0 0\n" + BODY,
        "# made by hand\n$fci norb = 2 nelec = 2 iuhf=0 $end\n\n" + BODY.replace(" ", "\t"),
        HEADER + BODY.replace("0.5 ", "0.05D+01 ").replace("2 1 1 1", "1 1 1 2"),
        HEADER + "0.25 1 2 1 1\n" + BODY.replace("2 1 0 0", "1 2 0 0").strip(),
    ],
)
def test_spellings_of_one_file(text, tmp_path):
    (tmp_path / "FCIDUMP").write_text(text, encoding="utf-8-sig", newline="\r\n")
    molecule = read_molecule(tmp_path / "FCIDUMP")
    assert (molecule.constant, molecule.electrons, molecule.restricted) == (0.75, (1, 1), True)
    assert molecule.one_body[1].tolist() == [[-1.5, 0.125], [0.125, 0]]
    assert (
        molecule.two_body[1].ravel().tolist() == [0.5, 0.25, 0.25, 0, 0.25, 0, 0, 0, 0.25] + [0] * 7
    )
    assert read_hamiltonian(tmp_path / "FCIDUMP", "blocked").qubits == 4


def test_an_odd_electron_count_with_the_default_spin_is_a_doublet():
    assert parse_fcidump(HEADER.replace("NELEC=2", "NELEC=3") + BODY).electrons == (2, 1)


@pytest.mark.parametrize("restricted", [True, False])
def test_a_written_file_reads_back(restricted):
    molecule = random_molecule(np.random.default_rng(1), 4, (2, 1), restricted)
    assert molecule.restricted == restricted
    assert codec.encode(parse_fcidump(write_fcidump(molecule))) == codec.encode(molecule)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (BODY, "no header"),
        ("&FCI NELEC=2 /\n" + BODY, "line 1: .* NORB"),
        (HEADER.replace("MS2=0", "MS2=1") + BODY, "contradicts"),
        (HEADER.replace("NELEC=2", "NELEC=6") + BODY, "do not fit"),
        (HEADER.replace("NORB=2", "NORB=9999") + BODY, "active space"),
        (HEADER.replace("MS2=0", "UHF=.TRUE.") + BODY, "Molpro's layout"),
        (HEADER + BODY[:-13], "constant .* cut short"),
        (HEADER + "0.7 0 0 0 0\n0.5 1 1 1 1\n", "no one-electron .* cut short"),
        (HEADER.replace("NORB=2", "NORB=3, TREL=.TRUE.") + BODY, "spinors come in pairs"),
        (HEADER.replace("MS2=0", "ST=1") + BODY, "not Hermitian"),
        (HEADER.replace("MS2=0", "NPROP=2 1 1") + BODY, "k-points"),
        (HEADER.replace("MS2=0", "SYMLZ=1,-1") + BODY, "line 4: .* conserve Lz"),
        (HEADER + "0.2 1 2 1 2\n0.3 1 2 2 1\n" + BODY, "line 4: .* fourfold"),
        (HEADER + "0.1 3 1 1 1\n", "line 3: .* NORB=2"),
        (HEADER + "0.1 1 1 1 1\n(0.1,0.2) 1 2 1 2\n", "line 4: expected a real value"),
        (HEADER + "0.1 1 0 1 0\n", "line 3: .* no kind"),
        (HEADER + "***** 1 1 1 1\n", "line 3: .* not a number"),
        (HEADER + BODY + "0.3 1 1 2 1\n", "line 8: .* given before"),
    ],
)
def test_bad_files(text, message):
    with pytest.raises(InputError, match=f"^FCIDUMP.*{message}"):
        parse_fcidump(text, "FCIDUMP")


def dump(header, one, two, wanted=lambda *_: True):
    lines = [f"&FCI NORB={len(one)}, {header} &END"]
    for indices in np.argwhere(abs(two) > 1e-12) + 1:
        if wanted(*indices):
            lines.append(f"{two[*indices - 1]:.16e} " + " ".join(map(str, indices)))
    lines += [f"{one[p, q]:.16e} {p + 1} {q + 1} 0 0" for p, q in np.argwhere(abs(one) > 1e-12)]
    return "\n".join([*lines, "0.0 0 0 0 0"])


@pytest.mark.parametrize("each_integral_once", [False, True])
def test_orbitals_of_definite_lz(each_integral_once):
    field = gto.M(atom="Be 0 0 0", basis="6-31g", symmetry="D2h", verbose=0).RHF().run()
    one = field.mo_coeff.T @ field.get_hcore() @ field.mo_coeff
    two = ao2mo.restore(1, ao2mo.full(field.mol, field.mo_coeff), 9)
    expected = fci.direct_spin1.kernel(one, two, 9, 4, conv_tol=1e-12)[0]
    mix, lz = np.eye(9, dtype=complex), np.zeros(9, int)
    for x, y in zip(*(np.flatnonzero(field.get_orbsym() == k) for k in (7, 6)), strict=True):
        sign = np.sign(field.mo_coeff[:, x].sum() * field.mo_coeff[:, y].sum())
        mix[np.ix_([x, y], [x, y])] = np.array([[1, 1], [1j * sign, -1j * sign]]) / 2**0.5
        lz[[x, y]] = 1, -1
    two = np.einsum("abcd,ap,bq,cr,ds->pqrs", two, *[mix.conj(), mix] * 2, optimize=True).real
    seen = set()

    def wanted(p, q, r, s):
        key = frozenset([frozenset([p, q]), frozenset([r, s])])
        is_new = key not in seen
        seen.add(key)
        return is_new or not each_integral_once

    header = "NELEC=4, SYMLZ=" + ",".join(map(str, lz))
    molecule = parse_fcidump(dump(header, (mix.conj().T @ one @ mix).real, two, wanted))
    assert_allclose(molecule.two_body[0], two, atol=1e-11, rtol=0)
    assert_allclose(chemistry.exact_energy(molecule), expected, atol=1e-9, rtol=0)


def test_fourfold_integrals_and_empty_sections_read_back():
    chain = hubbard_chain(3, 4.0, (2, 1))
    in_field = chemistry.Molecule.from_integrals(
        0.0,
        chain.one_body * [[[1]], [[2]]],
        chain.two_body * np.reshape([0, 1, 0], (3, 1, 1, 1, 1)),
        (2, 1),
    )
    for molecule in ring_in_momentum_space(4, 3.0, (2, 1)), in_field:
        assert codec.encode(parse_fcidump(write_fcidump(molecule))) == codec.encode(molecule)


def test_an_unrestricted_file_over_alternating_spin_orbitals():
    molecule = random_molecule(np.random.default_rng(2), 3, (2, 1), restricted=False)
    one, two = np.zeros((6, 6)), np.zeros((6,) * 4)
    for a, b in product((0, 1), repeat=2):
        one[a::2, a::2], two[a::2, a::2, b::2, b::2] = molecule.one_body[a], molecule.coulomb(a, b)
    found = parse_fcidump(dump("NELEC=3, MS2=1, UHF=.TRUE.", one, two))
    assert_allclose(found.two_body, molecule.two_body, atol=1e-15, rtol=0)
    assert_allclose(found.one_body, molecule.one_body, atol=1e-15, rtol=0)


def test_rounding_between_equivalent_records_is_told_but_not_refused(caplog):
    molecule = parse_fcidump(HEADER + BODY + "0.2500001 1 1 2 1\n")
    assert molecule.two_body[0, 0, 0, 1, 0] == 0.25 and "differ by 1.0e-07" in caplog.text


def test_the_header_chooses_the_reference_and_a_symmetry_that_the_integrals_lack_is_told(caplog):
    text = write_fcidump(random_molecule(np.random.default_rng(3), 4, (2, 1)))
    stated = parse_fcidump(text.replace("&END", "ORBSYM=2*1,2,3 OCC=1,0,1 CLOSED=1 /"))
    assert stated.occupied == ((0, 3), (0,)) and not caplog.text
    parse_fcidump(text.replace("&END", "ORBSYM=1,1,2,3 ISYM=3 /"))
    assert "ISYM=3" in caplog.text


def test_fortran_leaves_the_e_out_of_an_exponent_with_three_digits():
    molecule = parse_fcidump("&FCI NORB=1, NELEC=2 /\n-0.1234-101 1 1 1 1\n1 1 1 0 0\n0 0 0 0 0\n")
    assert molecule.two_body.flat[0] == -0.1234e-101


def test_so_does_a_format_with_two_decimals():
    molecule = parse_fcidump("&FCI NORB=1, NELEC=2 /\n0.12-101 1 1 1 1\n1 1 1 0 0\n0 0 0 0 0\n")
    assert molecule.two_body.flat[0] == 0.12e-101


def test_a_difference_is_no_number_of_fortran():
    with pytest.raises(InputError, match="not a number"):
        parse_fcidump("&FCI NORB=1, NELEC=2 /\n1 1 1 1 1\n1 1 1 0 0\n-75.125-100 0 0 0 0\n")
