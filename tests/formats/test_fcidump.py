import numpy as np
import pytest

from qshard import codec
from qshard.errors import InputError
from qshard.formats import parse_fcidump, read_hamiltonian, read_molecule, write_fcidump
from tests.support.molecules import random_molecule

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
        (HEADER + BODY[:-13], "cut short"),
        (HEADER + "0.1 3 1 1 1\n", "line 3: .* NORB=2"),
        (HEADER + "(0.1,0.2) 1 1 1 1\n", "line 3: expected a real value"),
        (HEADER + "0.1 1 0 1 0\n", "line 3: .* no kind"),
        (HEADER + "***** 1 1 1 1\n", "line 3: .* not a number"),
        (HEADER + BODY + "0.3 1 1 2 1\n", "line 8: .* given before"),
    ],
)
def test_bad_files(text, message):
    with pytest.raises(InputError, match=f"^FCIDUMP.*{message}"):
        parse_fcidump(text, "FCIDUMP")
