"""The problems of the record, as plain data. A gate is (name, qubits, parameter or None)."""

from functools import cache
from random import Random

import numpy as np

SITES, ELECTRONS = 7, (3, 3)
LENT_ORBITALS = 12
REAL_TIMES = [0.25 * k for k in range(61)]
IMAGINARY_TIMES = [0.03125 * k for k in range(65)]
FREQUENCIES = [complex(w, 1.0) for w in (-1.0, 0.5, 2.0, 4.5)]
GREEN_ORBITALS = [2, 3]
LOSS = {"energy": 0.8, "variance": 0.05, "stored": 1.5, "circuit": -0.7}
RATE, SHIFT = 0.02, 0.05
POINTS = "a", "b", "c"
STEPS = {
    "adam": 300,
    "spsa": 300,
    "churn": 60,
    "lbfgs": 150,
    "loss": 100,
    "natural": 16,
    "start": 150,
    "sweep": 80,
    "kept": 16,
    "lent": 6,
    "spectrum": 300,
    "green": 160,
}
BIG = "kept", "lent"
PICKED = list(range(3, 1024, 97))


def numbered(gates):
    count, result = 0, []
    for name, qubits in gates:
        is_fixed = name in ("x", "cx")
        result.append((name, tuple(qubits), None if is_fixed else count))
        count += not is_fixed
    return result


def layers(qubits, depth, rotations):
    gates = []
    for layer in range(depth):
        gates += [(name, [q]) for q in range(qubits) for name in rotations]
        gates += [("cx", [q, (q + 1 + 2 * layer) % qubits]) for q in range(qubits)]
    return numbered(gates)


def scrambled(qubits, depth):
    dice, gates = Random(5), []
    for _ in range(depth):
        order = dice.sample(range(qubits), qubits)
        gates += [("ry", [q]) for q in order]
        gates += [("cp", order[k : k + 2]) for k in range(0, qubits - 1, 2)]
    return numbered(gates)


def excitations(filled):
    dice, gates = Random(3), [("x", [q]) for q in filled]
    for _ in range(2):
        gates += [("fermionic_single", [q, q + 2]) for q in dice.sample(range(12), 12)]
        for _ in range(4):
            p, q, r, s = dice.sample(range(SITES), 4)
            gates.append(("fermionic_double", [2 * p, 2 * q + 1, 2 * r, 2 * s + 1]))
    return numbered(gates)


@cache
def circuit(kind):
    """Return the number of qubits and the gates."""
    if kind == "loss":
        return 2 * SITES, excitations([0, 1, 4, 7, 10, 13])
    if kind == "start":
        return 2 * SITES, excitations([])
    if kind == "kept":
        return 20, scrambled(20, 12)
    if kind == "lent":
        return 2 * LENT_ORBITALS, layers(2 * LENT_ORBITALS, 1, ["ry"])
    if kind == "simulate":
        return 14, scrambled(14, 12)
    if kind == "natural":
        return 10, layers(10, 1, ["ry", "rx"])
    return 10, layers(10, 2, ["ry", "rz"])


def angles(kind, seed):
    count = sum(gate[2] is not None for gate in circuit(kind)[1])
    return np.random.default_rng([seed, count]).uniform(-1.5, 1.5, count)


def terms(qubits, variant):
    dice = Random(variant)
    fields = [(dice.uniform(0.2, 0.6), f"Z{q}") for q in range(qubits)]
    bonds = [
        (dice.uniform(-0.5, 0.5), f"{pair[0]}{q} {pair[1]}{(q + 3) % qubits}")
        for q in range(qubits)
        for pair in (["ZZ"] if qubits > 14 else ["XX", "YZ"])
    ]
    return fields + bonds


def repulsion(variant):
    return 4.0 - variant


def quenched(variant):
    return 6.0 + variant


DOUBLE = [(0.25, ""), (-0.25, "Z4"), (-0.25, "Z5"), (0.25, "Z4 Z5")]
SPIN = [(0.5, "Z5"), (-0.5, "Z4"), (0.25, "Z1"), (-0.25, "Z0")]


def hydrogens(variant):
    return "; ".join(
        f"H {0.21 * (k % 2):.2f} {0.03 * k * k:.2f} "
        f"{(1.0 + 0.1 * variant) * k - 0.15 * (k % 2):.2f}"
        for k in range(6)
    )


@cache
def integrals(kind, variant):
    """Return the constant, both kinds of integrals and the number of electrons."""
    if kind == "lent":
        n, rng = LENT_ORBITALS, np.random.default_rng(7)
        one, factors = rng.integers(-64, 64, (n, n)), rng.integers(-16, 16, (90, n, n))
        factors = (factors + factors.transpose(0, 2, 1)) / 1024
        return 0.5, (one + one.T) / 512, np.einsum("kpq,krs->pqrs", factors, factors), n
    from pyscf import ao2mo, gto

    mean = gto.M(atom=hydrogens(variant), basis="sto-3g", verbose=0).RHF().run(conv_tol=1e-12)
    c = mean.mo_coeff
    one, two = c.T @ mean.get_hcore() @ c, ao2mo.full(mean.mol, c)
    return mean.energy_nuc(), (one + one.T) / 2, ao2mo.restore(1, ao2mo.restore(8, two, 6), 6), 6


def write_inputs(folder):
    """Write the files that the command line and the molecules need."""
    folder.mkdir(parents=True, exist_ok=True)
    for kind, variant in ("lent", 0), ("solve", 0), ("solve", 1):
        constant, one, two, electrons = integrals(kind, variant)
        lines = [f"&FCI NORB={len(one)},NELEC={electrons},MS2=0,\n&END"]
        pairs = [(p, q) for p in range(len(one)) for q in range(p + 1)]
        for k, (p, q) in enumerate(pairs):
            lines += [
                f"{two[p, q, r, s]:.17e} {p + 1} {q + 1} {r + 1} {s + 1}" for r, s in pairs[: k + 1]
            ]
        lines += [f"{one[p, q]:.17e} {p + 1} {q + 1} 0 0" for p, q in pairs]
        lines.append(f"{constant:.17e} 0 0 0 0\n")
        (folder / f"{kind}{variant}.fcidump").write_text("\n".join(lines))
    for kind in "lbfgs", "simulate", "imaginary":
        qubits, gates = circuit(kind)
        lines = ["OPENQASM 3.0;", 'include "stdgates.inc";', f"qubit[{qubits}] q;"]
        lines += [f"input float[64] t{k};" for _, _, k in gates if k is not None]
        for name, on, k in gates:
            angle = "" if k is None else f"(t{k})"
            lines.append(f"{name}{angle} {', '.join(f'q[{q}]' for q in on)};")
        (folder / f"{kind}.qasm").write_text("\n".join(lines) + "\n")
        for variant in 0, 1:
            np.savetxt(folder / f"{kind}{variant}.params", angles(kind, variant), "%.17e")
    for variant in 0, 1:
        text = "".join(f"{weight!r} [{paulis}]\n" for weight, paulis in terms(10, variant))
        (folder / f"terms{variant}.txt").write_text(text)
    (folder / "observable.txt").write_text("".join(f"{w} [{paulis}]\n" for w, paulis in SPIN))
