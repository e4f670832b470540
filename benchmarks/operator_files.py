"""Reading one large operator in each text form: `python -m benchmarks.operator_files [TERMS]`.

The terms are random double excitations on 60 qubits, with their Jordan-Wigner strings.
"""

import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from qshard.formats.hamiltonian import read_hamiltonian

FORMS = {
    "OpenFermion": ("{} [{}]", "{}{}", " "),
    "formula": ("{} {}", "{}{}", " "),
    "PennyLane": ("{} * ({})", "{}({})", " @ "),
    "Cirq": ("{}*{}", "{}(q({}))", "*"),
    "SparseObservable": ("({}+0j)({})", "{}_{}", " "),
}
"""A term, a factor, and what stands between factors."""


def write(path, count, term, factor, between):
    draw = np.random.default_rng(0)
    spelled = {letter: [factor.format(letter, k) for k in range(60)] for letter in "XYZ"}
    ends = np.sort(draw.random((count, 60)).argsort()[:, :4]).tolist()
    letters, values = draw.choice([*"XY"], (count, 4)).tolist(), draw.normal(size=count).tolist()
    with path.open("w") as file:
        for value, (p, q, r, s), (a, b, c, d) in zip(values, ends, letters, strict=True):
            first = [spelled[a][p], *spelled["Z"][p + 1 : q], spelled[b][q]]
            second = [spelled[c][r], *spelled["Z"][r + 1 : s], spelled[d][s]]
            print("+", term.format(value, between.join(first + second)), file=file)


def measure(path, count=2_000_000):
    contents = set()
    for name, form in FORMS.items():
        write(path, count, *form)
        began = time.perf_counter()
        found = read_hamiltonian(path)
        print(f"{name}: {time.perf_counter() - began:.1f} s for {path.stat().st_size >> 20} MiB")
        contents.add((found.x.tobytes(), found.z.tobytes(), found.coefficients.tobytes()))
    assert len(contents) == 1


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        measure(Path(scratch, "operator.txt"), *map(int, sys.argv[1:]))
