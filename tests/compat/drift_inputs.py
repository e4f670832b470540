"""The input files for format 4: plans that hold only for some parameters, and a symmetric start."""

from itertools import combinations

import numpy as np

import qshard
from qshard import formats
from qshard.model.expression import call


def write_inputs(folder):
    """The pairs of rotations conserve the ones but for 2e-13 of their angles."""
    folder.mkdir()
    builder = qshard.CircuitBuilder(8).x(0).x(3).x(4)
    time, square, turn = (builder.parameter(name) for name in ("time", "square", "turn"))
    for qubit in range(7):
        builder.givens(turn + qubit / 7, qubit, qubit + 1)
    builder.rxx(time, 0, 5).ryy((1 - 2e-13) * time, 0, 5).givens(call("sqrt", square), 2, 7)
    terms = [(1 + k / 9, f"{letter}{k} {letter}{k + 1}") for k in range(7) for letter in "XYZ"]
    hamiltonian = qshard.PauliSum.from_terms(terms)
    for name, value in ("near", 0.7), ("far", 1e5):
        (folder / f"{name}.qasm").write_text(formats.write_qasm(builder.build()))
        (folder / f"{name}.params").write_text(formats.write_params(np.array([value, 2.0, 0.4])))
    (folder / "chain.txt").write_text(formats.write_operator(hamiltonian))
    pairs = list(combinations(range(6), 2))
    weights = np.array([1, *(-0.1 / (1 + k) for k in range(1, len(pairs)))])
    lines = (
        f"{weight:.12f} {''.join('02'[k in pair] for k in range(6))}\n"
        for weight, pair in zip(weights / np.linalg.norm(weights), pairs, strict=True)
    )
    (folder / "paired.txt").write_text("".join(lines))
