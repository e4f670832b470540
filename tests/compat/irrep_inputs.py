"""The input files that format 3 adds: problems with a point group, and a spin model's parity."""

import numpy as np

from benchmarks.workloads.spin_models import ising
from qshard import formats
from tests.oracle.molecular_problems import molecular_problem


def write_inputs(folder):
    folder.mkdir()
    problems = {
        "cr2-20": molecular_problem(3, "cr2", 10, irrep=5, real=True, symmetric=True),
        "ozone-16": molecular_problem(4, "ozone", 8, irrep=2, real=False, symmetric=False),
    }
    circuits = {}
    for name, problem in problems.items():
        problem.spin_order = "interleaved"
        problem.write_fcidump(folder / f"{name}.fcidump")
        circuits[name] = problem.circuit()
    circuits["ising-12"], hamiltonian = ising(12)
    (folder / "ising-12.txt").write_text(formats.write_operator(hamiltonian))
    for name, circuit in circuits.items():
        params = np.random.default_rng(3).uniform(-2, 2, len(circuit.parameters)).round(4)
        (folder / f"{name}.qasm").write_text(formats.write_qasm(circuit))
        (folder / f"{name}.params").write_text(formats.write_params(params))
