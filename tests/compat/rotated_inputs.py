"""The input files for format 5: dense integrals, and excitations that take strips."""

import numpy as np

from faultlab.rig.workloads import random_molecule
from qshard import formats
from tests.compiler.pinned import excitations
from tests.rank.test_sector_sweeps import doubles_then_singles

WATER = "3\n\nO 0 0 0\nH 0 0.757 0.587\nH 0 -0.757 0.587\n"


def write_inputs(folder):
    folder.mkdir()
    rng = np.random.default_rng(5)
    circuits = {
        "layers-16": excitations(8, 4, 6).circuit,
        "doubles-16": doubles_then_singles(rng, 8, 4, 60),
    }
    for name, circuit in circuits.items():
        params = rng.uniform(-1, 1, len(circuit.parameters)).round(4)
        (folder / f"{name}.qasm").write_text(formats.write_qasm(circuit))
        (folder / f"{name}.params").write_text(formats.write_params(params))
    (folder / "water.xyz").write_text(WATER)
    molecules = {
        "eight": random_molecule("sector", 8, (4, 4)),
        "nine": random_molecule("sector", 9, (4, 4)),
    }
    for name, molecule in molecules.items():
        (folder / f"{name}.fcidump").write_text(formats.write_fcidump(molecule))
