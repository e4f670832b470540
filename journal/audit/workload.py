"""A seeded training problem: workload.py FOLDER QUBITS LAYERS real|complex SEED"""

import random
import sys
from pathlib import Path


def write(folder, qubits, layers, kind, seed):
    draw, gates, count = random.Random(seed), [], 0
    for _ in range(layers):
        for qubit in range(qubits):
            axis = "y" if kind == "real" or count < qubits else draw.choice("xyz")
            gates.append(f"r{axis}(t{count}) q[{qubit}];")
            count += 1
        order = draw.sample(range(qubits), qubits)
        for one, other in zip(order[::2], order[1::2], strict=False):
            gates.append(f"{draw.choice(['cx', 'cz'])} q[{one}], q[{other}];")
    head = ["OPENQASM 3.0;", 'include "stdgates.inc";']
    head += [*(f"input float[64] t{k};" for k in range(count)), f"qubit[{qubits}] q;"]
    strings = {f"Z{qubit}" for qubit in range(qubits)}
    while len(strings) < 2 * qubits:
        letters = draw.choice(["XX", "YY", "ZZ", "XZX", "XXYY", "YZY"])
        places = sorted(draw.sample(range(qubits), len(letters)))
        strings.add(" ".join(f"{a}{b}" for a, b in zip(letters, places, strict=True)))
    terms = [f"{draw.uniform(-1, 1)!r} [{string}]" for string in sorted(strings)]
    folder.mkdir(parents=True)
    (folder / "circuit.qasm").write_text("\n".join(head + gates) + "\n")
    (folder / "hamiltonian.txt").write_text(" +\n".join(terms) + "\n")
    (folder / "params.txt").write_text("".join(f"{draw.uniform(-3, 3)!r}\n" for _ in range(count)))


if __name__ == "__main__":
    write(Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]), sys.argv[4], int(sys.argv[5]))
