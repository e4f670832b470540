import hashlib
import os
import platform
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from faultlab.rig.processors import AVX2
from qshard.chemistry import jordan_wigner
from qshard.compiler.operators.planner import plan_hamiltonian
from qshard.state.layout import Shape
from tests.support import operators


def fingerprint():
    """Eighteen qubits give the kernel more sources at once than AVX2 has registers for."""
    rng, shape = np.random.default_rng(0), Shape(18, True, 0)
    molecule = jordan_wigner(operators.random_molecule(rng, 9))
    operator = molecule + operators.random_paulis(rng, 18, 30, 6, real=True)
    passes = plan_hamiltonian(operator, shape).passes
    with pytest.MonkeyPatch.context() as patch:
        operators.force_rotated_bases(patch)
        rotated = plan_hamiltonian(molecule, shape).passes
    assert rotated[0].turns_psi and not passes[0].turns_psi
    return " ".join(hashed_result(own, shape, rng) for own in (passes, rotated))


def hashed_result(passes, shape, rng):
    lam, energy = operators.run_passes(passes, shape, rng.random(1 << 18) / 300, rng)
    return f"{hashlib.sha256(lam + 0.0).hexdigest()} {energy.hex()}"


@pytest.mark.skipif(platform.machine() != "x86_64", reason="AVX2 is an x86 feature")
def test_smaller_register_blocks_give_the_same_bits():
    program = "from tests.sweeps.hamiltonian.test_avx2 import fingerprint; print(fingerprint())"
    printed = subprocess.check_output(
        [sys.executable, "-c", program],
        cwd=Path(__file__).parents[3],
        env=os.environ | AVX2,
        text=True,
    )
    assert printed.strip() == fingerprint()
