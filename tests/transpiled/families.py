"""Circuits of several libraries that conserve electrons, as Qiskit circuits with no start."""

import re
from itertools import pairwise
from typing import NamedTuple

import ffsim
import numpy as np
import pennylane as qml
from qiskit import QuantumCircuit, qasm2, qasm3
from qiskit.circuit import Parameter, library
from qiskit.quantum_info import SparsePauliOp

import qshard
from qshard.adapters.pennylane import convert
from qshard.model.circuit import Circuit


class Body(NamedTuple):
    circuit: QuantumCircuit
    groups: list[list[int]]
    """The sets of qubits whose counts are conserved."""
    occupied: list[int]


def pick(rng, choices):
    return choices[rng.integers(len(choices))]


def fresh(circuit):
    return Parameter(f"t{circuit.num_parameters:04}")


def one_count(circuit, rng):
    qubits = circuit.num_qubits
    occupied = pick(rng, [range(0, qubits, 2), range(qubits // 2), range(1, qubits - 2, 2)])
    return Body(circuit, [list(range(qubits))], list(occupied))


def electrons(qubits):
    return max(2, qubits // 4)


def interleaved(circuit):
    qubits = circuit.num_qubits
    spins = [list(range(spin, qubits, 2)) for spin in (0, 1)]
    return Body(circuit, spins, list(range(2 * electrons(qubits))))


def blocked(circuit):
    half = circuit.num_qubits // 2
    spins = [list(range(half)), list(range(half, 2 * half))]
    return Body(circuit, spins, [q for spin in spins for q in spin[: electrons(2 * half)]])


def excitation_preserving(rng, qubits, free):
    mode = pick(rng, ["iswap", "fsim"])
    entanglement = pick(rng, ["linear", "circular", "pairwise", "sca", "full"])
    reps = 1 if entanglement == "full" else 2
    return one_count(library.excitation_preserving(qubits, mode, entanglement, reps), rng)


def givens_layers(rng, qubits, free):
    circuit, phase = QuantumCircuit(qubits), pick(rng, [np.pi / 2, 0.0, rng.normal()])
    for layer in range(4):
        for q in range(qubits - 2):
            if q // 2 % 2 == layer % 2:
                circuit.append(library.XXPlusYYGate(fresh(circuit), phase), [q, q + 2])
        for q in range(0, qubits * (layer % 2), 2):
            circuit.cp(fresh(circuit), q, q + 1)
    return interleaved(circuit)


def generator(modes, qubits):
    """i (T - T†) of an excitation under the Jordan-Wigner mapping."""
    product = SparsePauliOp("I" * qubits)
    for k, mode in enumerate(modes):
        chain, sign = list(range(mode + 1)), 1 if 2 * k < len(modes) else -1
        ladder = [("Z" * mode + "X", chain, 0.5), ("Z" * mode + "Y", chain, 0.5j * sign)]
        product = SparsePauliOp.from_sparse_list(ladder, qubits) @ product
    return (1j * (product - product.adjoint())).simplify()


def some_excitations(rng, qubits, doubles):
    singles, every = qml.qchem.excitations(2 * electrons(qubits), qubits)
    return singles, [every[k] for k in rng.permutation(len(every))[:doubles]]


def pauli_evolutions(rng, qubits, free):
    circuit = QuantumCircuit(qubits)
    singles, doubles = some_excitations(rng, qubits, qubits // 2)
    for modes in singles + doubles:
        gate = library.PauliEvolutionGate(generator(modes, qubits), fresh(circuit))
        circuit.compose(gate.definition, inplace=True)
    return interleaved(circuit)


def heisenberg_steps(rng, qubits, free):
    circuit, anisotropy = QuantumCircuit(qubits), pick(rng, [1.0, 1.0, 0.6, 0.0])
    bonds = [(q, (q + 1) % qubits) for q in range(qubits - rng.integers(2))]
    for _ in range(2):
        shared = pick(rng, [None, fresh(circuit)])
        for bond in bonds[1::2] + bonds[::2]:
            angle = fresh(circuit) if shared is None else shared
            circuit.rxx(angle, *bond)
            circuit.ryy(angle, *bond)
            if anisotropy:
                circuit.rzz(anisotropy * angle, *bond)
    return one_count(circuit, rng)


def hubbard_steps(rng, qubits, free):
    body = pick(rng, [interleaved, blocked])(circuit := QuantumCircuit(qubits))
    hops = [
        (letter + "Z" * (b - a - 1) + letter, range(a, b + 1), -0.5)
        for spin in body.groups
        for a, b in [*pairwise(spin), (spin[0], spin[-1])][: len(spin) - rng.integers(2)]
        for letter in "XY"
    ]
    sites = [("ZZ", pair, 1.0) for pair in zip(*body.groups, strict=True)]
    sites += [("Z", [q], -1.0) for q in range(qubits)]
    for terms in 2 * [hops, sites]:
        operator = SparsePauliOp.from_sparse_list(terms, qubits)
        gate = library.PauliEvolutionGate(operator, fresh(circuit))
        circuit.compose(gate.definition, inplace=True)
    return body


def of_ffsim(gate):
    circuit = QuantumCircuit(gate.num_qubits)
    circuit.append(gate, circuit.qubits)
    return blocked(circuit)


def ffsim_lucj(rng, qubits, free):
    half = qubits // 2
    pairs = list(pairwise(range(half))), [(p, p) for p in range(0, half, pick(rng, [1, 2, 4]))]
    operator = ffsim.random.random_ucj_op_spin_balanced(
        half,
        n_reps=pick(rng, [1, 2]),
        interaction_pairs=pairs,
        with_final_orbital_rotation=pick(rng, [False, True]),
        seed=rng,
    )
    return of_ffsim(ffsim.qiskit.UCJOpSpinBalancedJW(operator))


def ffsim_trotter(rng, qubits, free):
    model = ffsim.random.random_diagonal_coulomb_hamiltonian(qubits // 2, real=True, seed=rng)
    return of_ffsim(ffsim.qiskit.SimulateTrotterDiagCoulombSplitOpJW(model, rng.uniform(0.1, 0.5)))


def exported(gates, qubits):
    """By PennyLane's own writer, which takes only numbers."""
    tape = qml.tape.make_qscript(gates)()
    text = qml.to_openqasm(tape, wires=qml.wires.Wires(range(qubits)), measure_all=False)
    text = re.sub(r"gphase.*", "", text)  # OpenQASM 2 has no such gate.
    loaded = qasm2.loads(text, custom_instructions=qasm2.LEGACY_CUSTOM_INSTRUCTIONS)
    return QuantumCircuit.from_instructions(loaded.data, qubits=loaded.qubits)


def of_template(template, shape, rng, qubits, free):
    values = rng.uniform(-1, 1, shape)
    if not free:
        return exported(lambda: template(values), qubits)

    @qml.qnode(qml.device("default.qubit", wires=qubits))
    def energy(x):
        template(x)
        return qml.expval(qml.Z(0))

    return qasm3.loads(qshard.write_qasm(convert(energy, values).circuit))


def pennylane_excitations(rng, qubits, free):
    singles, doubles = some_excitations(rng, qubits, qubits // 2)
    empty, wires = np.zeros(qubits, int), range(qubits)
    is_fermionic = pick(rng, [False, True])

    def template(x):
        if is_fermionic:
            qml.UCCSD(x, wires, *qml.qchem.excitations_to_wires(singles, doubles), empty)
        else:
            qml.AllSinglesDoubles(x, wires, empty, singles, doubles)

    return interleaved(of_template(template, len(singles + doubles), rng, qubits, free))


def pennylane_fabric(rng, qubits, free):
    include_pi = pick(rng, [False, True])

    def template(x):
        qml.GateFabric(x, range(qubits), np.zeros(qubits, int), include_pi)

    return interleaved(of_template(template, qml.GateFabric.shape(2, qubits), rng, qubits, free))


def pennylane_conserving(rng, qubits, free):
    kind = pick(rng, [qml.ParticleConservingU1, qml.ParticleConservingU2])

    def template(x):
        kind(x, range(qubits), np.zeros(qubits, int))

    return one_count(of_template(template, kind.shape(2, qubits), rng, qubits, free), rng)


def qshard_ansatz(rng, qubits, free):
    name, order = pick(rng, NAMES), pick(rng, ["interleaved", "blocked"])
    molecule = qshard.hubbard(qubits // 2, electrons=(electrons(qubits),) * 2)
    layers = None if name == "uccsd" else 1
    whole = qshard.build_ansatz(name, molecule, order, layers).circuit
    occupied = [gate.qubits[0] for gate in whole.gates if gate.name == "x"]
    rest = whole.gates[len(occupied) :]
    if name in ("uccsd", "kupccgsd"):
        rest = [rest[k] for k in sorted(rng.permutation(len(rest))[:qubits])]
    circuit = qasm3.loads(qshard.write_qasm(Circuit(qubits, whole.parameters, rest)))
    return (blocked if order == "blocked" else interleaved)(circuit)._replace(occupied=occupied)


NAMES = ["uccsd", "kupccgsd", "lucj", "hva"]
FAMILIES = [
    excitation_preserving,
    givens_layers,
    pauli_evolutions,
    heisenberg_steps,
    hubbard_steps,
    ffsim_lucj,
    ffsim_trotter,
    pennylane_excitations,
    pennylane_fabric,
    pennylane_conserving,
    qshard_ansatz,
]
