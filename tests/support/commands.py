"""Runs `qshard` as a user does, on a small problem in files."""

import json
import subprocess
import sys

import numpy as np

from qshard import formats
from qshard.model.builder import CircuitBuilder
from tests.support.random_problems import random_pauli_sum

QSHARD = [sys.executable, "-m", "qshard"]
_DEADLINE_S = 800


def qshard(*arguments, expect=0, **options):
    command = [*QSHARD, *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=_DEADLINE_S, **options)
    assert done.returncode == expect, done.stderr
    assert "Traceback" not in done.stderr
    return done


def qshard_json(*arguments, **options):
    """Every line of standard output, which must all be JSON."""
    return [*map(json.loads, qshard(*arguments, "--json", **options).stdout.splitlines())]


class SmallProblem:
    """Eight qubits and sixteen parameters, so that up to four ranks are active."""

    def __init__(self, folder):
        rng, builder = np.random.default_rng(0), CircuitBuilder(8)
        for layer in "ry", "rx":
            for qubit in range(8):
                builder.add(layer, [qubit], [builder.parameter()]).cx(qubit, (qubit + 3) % 8)
        self.circuit, self.params = builder.build(), rng.uniform(-2, 2, 16)
        self.hamiltonian = random_pauli_sum(rng, 8, 20)
        self.circuit_file, self.params_file = folder / "circuit.qasm", folder / "params.txt"
        self.hamiltonian_file = folder / "hamiltonian.txt"
        self.circuit_file.write_text(formats.write_qasm(self.circuit))
        self.hamiltonian_file.write_text(formats.write_operator(self.hamiltonian))
        self.params_file.write_text(formats.write_params(self.params))
        self.arguments = self.circuit_file, self.hamiltonian_file, "--params", self.params_file
