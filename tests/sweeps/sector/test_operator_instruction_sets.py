"""Pauli terms and density matrices of a sector have the same bits with AVX2."""

import hashlib
import os
import platform
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from faultlab.rig.processors import AVX2
from qshard.numerics.exact import to_float
from tests.support.sector_operators import pauli_plan
from tests.support.sectors import random_sector_state, run_phase, spin_qubits
from tests.sweeps.sector.test_density import measured, shape_of
from tests.sweeps.sector.test_paulis import random_operator


def fingerprint():
    """Nine orbitals give a core more members than AVX2 has registers for."""
    rng, shape = np.random.default_rng(0), shape_of(spin_qubits(9), [(3, 4), (4, 3)], False)
    psi = random_sector_state(rng, shape)
    found = run_phase(pauli_plan(random_operator(rng, shape), shape), "hamiltonian", psi, 2)
    one, two = measured(rng, shape, psi, found["lam"], 1000.0)
    digests = [hashlib.sha256(each.tobytes()).hexdigest() for each in (found["lam"], one, two)]
    return " ".join([*digests, to_float(found["energy_sum"]).hex()])


@pytest.mark.skipif(platform.machine() != "x86_64", reason="AVX2 is an x86 instruction set")
def test_avx2_gives_the_same_bits():
    module = "tests.sweeps.sector.test_operator_instruction_sets"
    printed = subprocess.check_output(
        [sys.executable, "-c", f"from {module} import fingerprint; print(fingerprint())"],
        cwd=Path(__file__).parents[3],
        env=os.environ | AVX2,
        text=True,
    )
    assert printed.strip() == fingerprint()
