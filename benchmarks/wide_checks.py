"""Problems too wide for one machine whose answers can be had without a wide state.

    python benchmarks/wide_checks.py make FOLDER --qubits 34
    qshard evaluate ... --gradient --json > answer.json     (`make` prints the commands)
    python benchmarks/wide_checks.py compare FOLDER/sector answer.json

`sector` keeps the six electrons of BeH2, so ffsim has its exact energy. `halves` is two problems on
the even and the odd qubits: its state is dense, and the NumPy reference solves each half.
"""

import argparse
import json
import math
from pathlib import Path

import ffsim
import numpy as np
from pyscf import ao2mo, gto, scf
from pyscf.tools import fcidump

from qshard.formats import parse_qasm, write_operator, write_params
from qshard.model import reference
from qshard.model.pauli import PauliSum

TOLERANCE = 1e-10
ANGLES = 1200
PAIRS = 3
"""Electrons of each spin."""
GIVENS = "gate givens(t) a, b { cx a, b; ry(t/2) a; cx b, a; ry(-t/2) a; cx b, a; cx a, b; }"
Terms = list[tuple[float, list[tuple[str, int]]]]


def program(qubits: int, angles: int, body: list[str]) -> str:
    inputs = [f"input float[64] t{k:04};" for k in range(angles)]
    header = ["OPENQASM 3.0;", 'include "stdgates.inc";', GIVENS, *inputs, f"qubit[{qubits}] q;"]
    return "\n".join([*header, *body, ""])


def make_sector(folder: Path, orbitals: int, rng: np.random.Generator) -> None:
    """Layers of Givens rotations within each spin, with CZs between the spins."""
    atoms = "Be 0 0 0; H 0.1 0.2 1.3; H 0.3 -0.1 -1.4"
    field = scf.RHF(gto.M(atom=atoms, basis="cc-pvdz", verbose=0)).run()
    basis, constant = field.mo_coeff[:, :orbitals], field.energy_nuc()
    one = basis.T @ field.get_hcore() @ basis
    one, two = (one + one.T) / 2, ao2mo.restore(8, ao2mo.full(field.mol, basis), orbitals)
    fcidump.from_integrals(
        str(folder / "FCIDUMP"), one, two, orbitals, 2 * PAIRS, constant, float_format=" %.16e"
    )
    molecule = ffsim.MolecularHamiltonian(one, ao2mo.restore(1, two, orbitals), constant)
    electrons, spins = (PAIRS, PAIRS), (ffsim.Spin.ALPHA, ffsim.Spin.BETA)
    operator = ffsim.linear_operator(molecule, orbitals, electrons)

    layers = range(2 * orbitals)
    turns = [
        [(spin, p) for spin in (0, 1) for p in range(layer % 2, orbitals - 1, 2)]
        for layer in layers
    ]
    couplings = [int(rng.integers(orbitals)) for _ in layers]
    params = rng.uniform(-math.pi, math.pi, sum(map(len, turns)))
    body = [f"x q[{spin * orbitals + p}];" for spin in (0, 1) for p in range(PAIRS)]
    numbers = iter(range(len(params)))
    for layer, site in zip(turns, couplings, strict=True):
        for low in (spin * orbitals + p for spin, p in layer):
            body.append(f"givens(t{next(numbers):04}) q[{low}], q[{low + 1}];")
        body.append(f"cz q[{site}], q[{orbitals + site}];")

    def energy(shifted: int = 0, shift: float = 0.0) -> float:
        angles = iter(params + shift * (np.arange(len(params)) == shifted))
        state = ffsim.hartree_fock_state(orbitals, electrons)
        for layer, site in zip(turns, couplings, strict=True):
            for spin, p in layer:
                state = ffsim.apply_givens_rotation(
                    state, next(angles) / 2, (p, p + 1), orbitals, electrons, spins[spin]
                )
            state = ffsim.apply_on_site_interaction(state, math.pi, site, orbitals, electrons)
        return float(np.vdot(state, operator @ state).real)

    def slope(k: int) -> float:
        """The four-term shift rule, which is exact for frequencies 1/2 and 1."""
        near, far = (energy(k, s) - energy(k, -s) for s in (math.pi / 2, 3 * math.pi / 2))
        return ((math.sqrt(2) + 1) * near - (math.sqrt(2) - 1) * far) / (4 * math.sqrt(2))

    probed = [len(params) * k // 5 for k in range(1, 5)]
    save(folder, program(2 * orbitals, len(params), body), params.tolist())
    expect(folder, energy(), {k: slope(k) for k in probed})
    announce(folder, f"{folder}/FCIDUMP --spin-order blocked")


def make_halves(folder: Path, width: int, rng: np.random.Generator) -> None:
    """H = A + B + a b, where A and a act on the even qubits, and B and b on the odd ones."""
    count = round(ANGLES / 2 / width) * width
    params = rng.uniform(-math.pi, math.pi, (2, count))
    own = [random_terms(rng, width, 60, 4) for _ in range(2)]
    factors = [random_terms(rng, width, 6, 2) for _ in range(2)]
    half = parse_qasm(program(width, count, ladder(list(range(width)), range(count))))
    (energies, slopes), (means, mean_slopes) = (
        zip(
            *map(reference.energy_and_gradient, [half] * 2, map(pauli_sum, pair), params),
            strict=True,
        )
        for pair in (own, factors)
    )
    gradient = np.concatenate([slopes[h] + means[1 - h] * mean_slopes[h] for h in (0, 1)])

    def spread(terms: Terms, h: int) -> Terms:
        return [(c, [(letter, 2 * q + h) for letter, q in word]) for c, word in terms]

    products = [(c * d, v + w) for c, v in spread(factors[0], 0) for d, w in spread(factors[1], 1)]
    whole = pauli_sum(spread(own[0], 0) + spread(own[1], 1) + products)
    (folder / "hamiltonian.txt").write_text(write_operator(whole))
    body = ladder(list(range(0, 2 * width, 2)), range(count))
    body += ladder(list(range(1, 2 * width, 2)), range(count, 2 * count))
    save(folder, program(2 * width, 2 * count, body), params.ravel().tolist())
    expect(folder, sum(energies) + means[0] * means[1], dict(enumerate(gradient.tolist())))
    announce(folder, f"{folder}/hamiltonian.txt")


def ladder(qubits: list[int], angles: range) -> list[str]:
    body = []
    for first in angles[:: len(qubits)]:
        body += [f"ry(t{first + k:04}) q[{qubit}];" for k, qubit in enumerate(qubits)]
        for row, name in enumerate(["cx", "cx", "cz", "cz", "cx"]):
            pairs = zip(qubits[row % 2 :: 2], qubits[row % 2 + 1 :: 2], strict=False)
            body += [f"{name} q[{a}], q[{b}];" for a, b in pairs]
    return body


def random_terms(rng: np.random.Generator, width: int, count: int, weight: int) -> Terms:
    """Real ones. They are large, since a scrambled state's expectation values are small."""
    terms: Terms = []
    while len(terms) < count:
        letters = rng.choice(list("XYZ"), weight).tolist()
        if letters.count("Y") % 2 == 0:
            qubits = rng.choice(width, weight, replace=False).tolist()
            terms.append((10 * rng.normal(), list(zip(letters, qubits, strict=True))))
    return terms


def pauli_sum(terms: Terms) -> PauliSum:
    return PauliSum.from_terms([(c, " ".join(f"{p}{q}" for p, q in word)) for c, word in terms])


def save(folder: Path, circuit: str, params: list[float]) -> None:
    (folder / "circuit.qasm").write_text(circuit)
    (folder / "params.txt").write_text(write_params(np.array(params)))


def expect(folder: Path, energy: float, slopes: dict[int, float]) -> None:
    (folder / "expected.json").write_text(json.dumps({"energy": energy, "slopes": slopes}))


def announce(folder: Path, hamiltonian: str) -> None:
    inputs = f"{folder}/circuit.qasm {hamiltonian} --params {folder}/params.txt"
    print(f"qshard evaluate {inputs} --gradient --json")


def compare(folder: Path, answer_file: Path) -> None:
    expected = json.loads((folder / "expected.json").read_text())
    answer = json.loads(answer_file.read_text())
    slopes = np.array(list(expected["slopes"].values()))
    energy_error = abs(answer["energy"] - expected["energy"])
    slope_error = np.abs(np.take(answer["gradient"], list(map(int, expected["slopes"]))) - slopes)
    print(f"energy {expected['energy']:.12f}, off by {energy_error:.1e}")
    print(f"{len(slopes)} slopes up to {abs(slopes).max():.1e}, off by {slope_error.max():.1e}")
    if not (energy_error <= TOLERANCE and slope_error.max() <= TOLERANCE):
        raise SystemExit(f"more than {TOLERANCE} from the independent answer")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    making, comparing = commands.add_parser("make"), commands.add_parser("compare")
    making.add_argument("folder", type=Path)
    making.add_argument("--qubits", type=int, choices=range(10, 50, 2), default=34)
    comparing.add_argument("folder", type=Path)
    comparing.add_argument("answer", type=Path)
    options = parser.parse_args()
    if options.command == "compare":
        compare(options.folder, options.answer)
        return
    for name, make in ("halves", make_halves), ("sector", make_sector):
        (options.folder / name).mkdir(parents=True, exist_ok=True)
        make(options.folder / name, options.qubits // 2, np.random.default_rng(options.qubits))


if __name__ == "__main__":
    main()
