"""Circuits that hide their sector, each against a plain counterpart that does not.

    python -m benchmarks.kept_sectors [PATTERN] [--qubits 38] [--ranks 16] [--steps 0]

Each line has the forecast memory of a rank, the forecast time of a training step, and the CPU time
to plan, each with its ratio to the plain circuit's. With `--steps`, that many gradients are also
computed on this machine, and the least time is compared. Circuits with two spins get the
Hamiltonian of a hydrogen chain, and the others that of a Heisenberg chain.

The goals are 1.5 times the memory, twice the step time, and 60 s of planning.
"""

import argparse
import logging
import re
import time
from collections.abc import Callable
from functools import cache, partial
from itertools import pairwise
from typing import NamedTuple

import ffsim
import numpy as np
import pennylane as qml
from qiskit import QuantumCircuit, qasm3
from qiskit.circuit import library
from scipy.sparse import csr_matrix

import qshard
from qshard.adapters.pennylane import convert
from qshard.adapters.qiskit import to_circuit
from qshard.api.inputs import load_operator
from qshard.chemistry import SpinOrder
from tests.transpiled.corpus import Recipe, transpile
from tests.transpiled.families import electrons, fresh

_COEFFICIENTS = np.array([0.9, -0.35, 0.26]) / np.linalg.norm([0.9, -0.35, 0.26])
_EXCITATIONS_A_QUBIT = 8


class Input(NamedTuple):
    circuit: qshard.Circuit
    hamiltonian: qshard.PauliSum


@cache
def chain(qubits: int) -> qshard.Molecule:
    atoms = qubits // 2
    geometry = "; ".join(f"H 0 0 {1.1 * k + 0.01 * k * k}" for k in range(atoms))
    return qshard.load_molecule(geometry, charge=atoms - 2 * electrons(qubits))


def molecular(qubits: int, order: SpinOrder = "interleaved") -> qshard.PauliSum:
    return load_operator(chain(qubits), order)


def heisenberg(qubits: int) -> qshard.PauliSum:
    terms = [(1.0, f"{p}{a} {p}{b}") for a, b in pairwise(range(qubits)) for p in "XYZ"]
    return qshard.PauliSum.from_terms(terms)


def determinants(qubits: int) -> np.ndarray:
    """Hartree-Fock, and two pair excitations among the eight qubits at the Fermi level."""
    filled = 2 * electrons(qubits)
    rows = np.tile(np.arange(qubits) < filled, (3, 1)).astype(int)
    rows[1, filled + np.array([-2, -1, 2, 3])] ^= 1
    rows[2, filled + np.array([-4, -3, 0, 1])] ^= 1
    return rows


def of_pennylane(gates: Callable, shape: int | tuple[int, ...], wires: int) -> qshard.Circuit:
    @qml.qnode(qml.device("default.qubit", wires=wires))
    def energy(x):
        gates(x)
        return qml.expval(qml.Z(0))

    return convert(energy, np.full(shape, 0.3)).circuit


def excitations(start: str, qubits: int, plain: bool) -> Input:
    """The plain circuit has the same work qubit."""
    rows, rng = determinants(qubits), np.random.default_rng(0)
    singles, doubles = qml.qchem.excitations(2 * electrons(qubits), qubits)
    chosen = [doubles[k] for k in sorted(rng.permutation(len(doubles))[: 4 * qubits])] + singles

    def gates(x):
        if plain:
            qml.BasisState(rows[0], range(qubits))
        elif start == "Superposition":
            qml.Superposition(_COEFFICIENTS, rows, range(qubits), qubits)
        else:
            columns = rows @ (1 << np.arange(qubits)[::-1])
            vector = csr_matrix((_COEFFICIENTS, (0 * columns, columns)), (1, 1 << qubits))
            qml.StatePrep(vector, range(qubits))
        for k, wires in enumerate(chosen):
            (qml.SingleExcitation if len(wires) == 2 else qml.DoubleExcitation)(x[k], wires)

    wires = qubits + (start == "Superposition")
    return Input(of_pennylane(gates, len(chosen), wires), molecular(qubits))


def givens_layers(start: str, qubits: int, plain: bool) -> Input:
    circuit, filled = QuantumCircuit(qubits), 2 * electrons(qubits)
    if start == "initialize" and not plain:
        vector, active = np.zeros(256), range(filled - 4, filled + 4)
        vector[determinants(qubits)[:, active] @ (1 << np.arange(8))] = _COEFFICIENTS
        circuit.x(range(filled - 4))
        circuit.initialize(vector, active)
    else:
        circuit.x(range(filled))
    if start == "ry" and not plain:
        circuit.ry(0.7, filled + 2)
        circuit.cx(filled + 2, [filled + 3, filled - 1, filled - 2])
    for layer in range(qubits // 2):
        for q in range(qubits - 2):
            if q // 2 % 2 == layer % 2:
                circuit.append(library.XXPlusYYGate(fresh(circuit), np.pi / 2), [q, q + 2])
    return Input(to_circuit(circuit), molecular(qubits))


def singlets(qubits: int, plain: bool) -> Input:
    circuit = QuantumCircuit(qubits)
    for q in range(0, qubits, 2):
        circuit.x(q + 1)
        if plain:
            circuit.append(library.XXPlusYYGate(np.pi / 2, np.pi / 2), [q, q + 1])
        else:
            circuit.x(q)
            circuit.h(q)
            circuit.cx(q, q + 1)
    for first in 4 * [1, 0]:
        for q in range(first, qubits - 1, 2):
            angle = fresh(circuit)
            for rotate in circuit.rxx, circuit.ryy, circuit.rzz:
                rotate(angle, q, q + 1)
    return Input(to_circuit(circuit), heisenberg(qubits))


def transpiled(circuit: QuantumCircuit, operator: qshard.PauliSum, **choices) -> Input:
    """The operator follows the qubits to where routing has left them."""
    given = {"family": "", "basis": "cx,rz,sx,x", "coupling": "none", "level": 3} | choices
    recipe = Recipe(seed=7, start="", qubits=0, free=True, idle=0, text="memory", **given)
    result = transpile(circuit, recipe)
    places = result.layout.final_index_layout() if result.layout else range(result.num_qubits)
    x, z = (
        sum((masks >> old & 1) << new for old, new in enumerate(places))
        for masks in (operator.x, operator.z)
    )
    return Input(to_circuit(result), qshard.PauliSum.from_masks(x, z, operator.coefficients))


def lucj(coupling: str, qubits: int, plain: bool) -> Input:
    half, circuit = qubits // 2, QuantumCircuit(qubits)
    pairs = list(pairwise(range(half))), [(p, p) for p in range(0, half, 4)]
    gates = ffsim.random.random_ucj_op_spin_balanced(
        half, n_reps=2, interaction_pairs=pairs, with_final_orbital_rotation=True, seed=11
    )
    circuit.append(ffsim.qiskit.PrepareHartreeFockJW(half, [electrons(qubits)] * 2), range(qubits))
    circuit.append(ffsim.qiskit.UCJOpSpinBalancedJW(gates), range(qubits))
    operator = molecular(qubits, "blocked")
    if plain:
        return Input(to_circuit(circuit), operator)
    return transpiled(circuit, operator, family="ffsim", basis="cz,rz,sx,x", coupling=coupling)


def excitation_preserving(qubits: int, plain: bool) -> Input:
    circuit = QuantumCircuit(qubits)
    circuit.x(range(1, qubits, 2))
    circuit.compose(library.excitation_preserving(qubits, "fsim", "linear", 3), inplace=True)
    whole = Input(to_circuit(circuit), heisenberg(qubits))
    return whole if plain else transpiled(circuit, whole.hamiltonian)


def uccsd(qubits: int, plain: bool) -> Input:
    """The excitations with the largest amplitudes."""
    sizes = np.sort(np.abs(qshard.build_ansatz("uccsd", chain(qubits)).params))
    threshold = sizes[-_EXCITATIONS_A_QUBIT * qubits :][0]
    circuit = qshard.build_ansatz("uccsd", chain(qubits), threshold=threshold).circuit
    if plain:
        return Input(circuit, molecular(qubits))
    return transpiled(qasm3.loads(qshard.write_qasm(circuit)), molecular(qubits))


def particle_conserving(qubits: int, plain: bool) -> Input:
    kind = qml.ParticleConservingU2 if plain else qml.ParticleConservingU1
    gates = partial(kind, wires=range(qubits), init_state=np.arange(qubits) % 2)
    return Input(of_pennylane(gates, kind.shape(3, qubits), qubits), heisenberg(qubits))


KINDS: dict[str, Callable[[int, bool], Input]] = {
    "StatePrep": partial(excitations, "StatePrep"),
    "Superposition": partial(excitations, "Superposition"),
    "initialize": partial(givens_layers, "initialize"),
    "ry-and-cx": partial(givens_layers, "ry"),
    "singlets": singlets,
    "lucj-line": partial(lucj, "line"),
    "lucj-heavy-hex": partial(lucj, "heavy-hex"),
    "excitation_preserving": excitation_preserving,
    "uccsd": uccsd,
    "ParticleConservingU1": particle_conserving,
}


def measure(given: Input, options: argparse.Namespace) -> dict[str, float]:
    hardware = {"cores_per_rank": options.threads}
    began = time.process_time()
    plan = qshard.plan(*given, ranks=options.ranks, hardware=hardware)
    figures = {
        "GiB": plan.memory_per_rank_bytes / 2**30,
        "s forecast": plan.step_seconds,
        "s planning": time.process_time() - began,
    }
    if options.steps:
        params = np.random.default_rng(0).uniform(-1, 1, len(given.circuit.parameters))
        with qshard.Connection() as cluster:
            resources = {"cluster": cluster, "ranks": options.ranks, "threads": options.threads}
            figures["s measured"] = min(
                sum(
                    qshard.evaluate(
                        *given, params, gradient=True, **resources
                    ).phase_seconds.values()
                )
                for _ in range(options.steps)
            )
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("pattern", nargs="?", default="", help="picks kinds by name")
    parser.add_argument("--qubits", type=int, default=38)
    parser.add_argument("--ranks", type=int, default=16)
    parser.add_argument("--threads", type=int, default=16)
    parser.add_argument("--steps", type=int, default=0)
    options = parser.parse_args()
    logging.basicConfig(level=logging.WARNING)
    for name, make in KINDS.items():
        if re.search(options.pattern, name):
            plain, hidden = (measure(make(options.qubits, each), options) for each in (True, False))
            parts = (
                f"{value:.4g} {unit} (x{value / plain[unit]:.2f})" for unit, value in hidden.items()
            )
            print(f"{name}: {', '.join(parts)}", flush=True)


if __name__ == "__main__":
    main()
