"""An active space from a file with more orbitals than can become qubits."""

import pytest
from pyscf import fci, gto, mcscf
from pyscf.tools import fcidump

from qshard import InputError, load_molecule


def test_the_active_space_is_that_of_casci(tmp_path):
    field = gto.M(atom="Li 0 0 0; H 0 0 1.6", basis="aug-cc-pvdz", symmetry=True, verbose=0).RHF()
    fcidump.from_scf(field.run(), str(path := tmp_path / "FCIDUMP"))
    wanted = mcscf.CASCI(field, 2, 2).run().e_tot
    for choice in {"active_space": (2, 2)}, {"orbitals": [1, 2]}:
        part = load_molecule(path, **choice)
        energy, _ = fci.direct_spin1.kernel(part.one_body[0], part.two_body[0], 2, part.electrons)
        assert abs(part.constant + energy - wanted) < 1e-10
    for choice in {}, {"active_space": (4, 32)}:
        with pytest.raises(InputError, match="not 32; choose an active space"):
            load_molecule(path, **choice)


def test_a_file_past_the_limit_says_what_can_be_done(tmp_path):
    (path := tmp_path / "FCIDUMP").write_text("&FCI NORB=81, NELEC=2 &END\n0.0 0 0 0 0\n")
    with pytest.raises(InputError, match=r"at most 80 orbitals.*program that wrote it"):
        load_molecule(path, active_space=(2, 2))
