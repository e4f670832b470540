"""`export` writes the molecule's Hamiltonian, whatever the run was trained with."""

import numpy as np
import pytest

from qshard import chemistry, formats, load_molecule
from tests.support.commands import qshard

CHAIN = "H 0 0 0; H 0 0 2.5; H 0 0 5; H 0 0 7.5"


@pytest.mark.parametrize("given", [(), ("--spin-penalty=0.3", "--spin-order=blocked")])
def test_the_penalties_are_left_out(tmp_path, given):
    molecule = load_molecule(CHAIN)
    (tmp_path / "FCIDUMP").write_text(formats.write_fcidump(molecule))
    qshard("solve", "FCIDUMP", "--ansatz=adapt", "--steps=1", "--run=run", *given, cwd=tmp_path)
    done = qshard("export", "run", "-o", "out", cwd=tmp_path)
    found = formats.read_hamiltonian(tmp_path / "out/hamiltonian.txt")
    error = found - chemistry.jordan_wigner(molecule, "blocked" if given else "interleaved")
    assert abs(error.constant) + np.abs(error.coefficients).sum() < 1e-12
    assert "penalties" in done.stderr
