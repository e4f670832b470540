"""The input files for format 7: a ladder whose psi is lent, and layers of phases that merge."""

from itertools import combinations

import numpy as np

from qshard import CircuitBuilder, formats
from tests.compiler.pinned import ladder


def write_inputs(folder):
    folder.mkdir()
    rng = np.random.default_rng(7)
    for name, builder in ("ladder-14", ladder(14, 3, ("ry",))), ("phases-9", _phases(9, 12)):
        circuit = builder.build()
        (folder / f"{name}.qasm").write_text(formats.write_qasm(circuit))
        params = rng.uniform(-1, 1, len(circuit.parameters)).round(3)
        (folder / f"{name}.params").write_text(formats.write_params(params))


def _phases(qubits, layers):
    builder = CircuitBuilder(qubits)
    for _ in range(layers):
        mixing, phase = builder.parameter(), builder.parameter()
        for qubit in range(qubits):
            builder.rx(mixing, qubit)
        for pair in [*combinations(range(qubits), 2)][::2]:
            builder.rzz(phase, *pair)
    return builder
