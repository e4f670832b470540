"""The input files for format 3's starts of several determinants, and for its flipped qubits."""

import numpy as np


def write_inputs(folder):
    rng = np.random.default_rng(4)
    for name, orbitals, pairs in ("seven", 7, 3), ("lih", 6, 2):
        filled, empty = "2" * (pairs - 1), range(orbitals - pairs)
        rests = ["0" * k + "2" + "0" * (len(empty) - k) for k in range(len(empty) + 1)]
        singles = [
            a + "0" * k + b + "0" * (len(empty) - k - 1) for k in empty for a, b in ("ab", "ba")
        ]
        weights = [
            3,
            *rng.uniform(-0.3, 0.3, len(empty)),
            *rng.uniform(-0.3, 0.3, len(empty)).repeat(2),
        ]
        weights /= np.linalg.norm(weights)
        lines = (
            f"{w:.12f} {filled}{rest}\n" for w, rest in zip(weights, rests + singles, strict=True)
        )
        (folder / f"{name}.txt").write_text("".join(lines))
    circuit = (folder.parents[1] / "format-2/inputs/long-12.qasm").read_text()
    flips = "".join(f"x q[{qubit}];\n" for qubit in range(6))
    (folder / "flipped-12.qasm").write_text(circuit + flips)
