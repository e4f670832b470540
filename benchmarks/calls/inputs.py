"""The problems that the calls are timed on, as each library wants them, made when first needed."""

import json
import subprocess
import sys
from functools import cache, cached_property
from itertools import count, pairwise, product
from typing import NamedTuple

import ffsim
import numpy as np
import openfermion
import pennylane as qml
from pyscf import gto, mcscf, scf
from qiskit import QuantumCircuit
from qiskit.circuit import ParameterVector
from qiskit.quantum_info import SparsePauliOp

import qshard
from benchmarks.workloads.molecules import hydrogen_cluster
from qshard import chemistry, formats
from qshard.adapters import qiskit
from qshard.adapters.ffsim import to_ansatz


class Size(NamedTuple):
    orbitals: int
    """Of a hydrogen cluster, with a complex LUCJ circuit of two layers."""
    spins: int
    """Of a Heisenberg chain, with six layers of RY, RZ and CX."""
    active: int
    """Electrons and orbitals of N2, for calls that find a ground state."""
    shots: int
    steps: int
    """Of a run whose history is read."""


SIZES = {"small": Size(4, 8, 4, 1000, 20), "large": Size(12, 20, 8, 100_000, 1000)}
NITROGEN = "N 0 0 0; N 0 0 1.1"
STEPS = 10
_LAYERS = 6


class Inputs:
    def __init__(self, size, ranks, seed, connection, folder):
        self.size, self.ranks, self.seed, self.folder = SIZES[size], ranks, seed, folder
        self.on = {"ranks": ranks, "cluster": connection}
        self.sector = self.size.orbitals, (self.size.orbitals // 2,) * 2
        self.angles = np.random.default_rng(seed).uniform(-1, 1, 2 * _LAYERS * self.size.spins)
        self.numbers = count()
        self.device = cache(self._device)
        folder.mkdir()

    def fresh(self):
        """A path that nothing has used."""
        return self.folder / f"new{next(self.numbers)}"

    def command(self, line, *, ranks=True):
        """The last line of JSON. In `line`, `{i.name}` is an attribute of these inputs."""
        words = [word.format(i=self, fresh=self.fresh()) for word in line.split()]
        words += ["--ranks", str(self.ranks)] * ranks
        program = [sys.executable, "-m", "qshard", *words]
        found = subprocess.run(program, capture_output=True, text=True, check=False)
        assert not found.returncode, found.stderr
        return json.loads(found.stdout.splitlines()[-1]) if "--json" in words else found.stdout

    def _written(self, name, text):
        (path := self.folder / name).write_text(text)
        return path

    @cached_property
    def integrals(self):
        return hydrogen_cluster(self.size.orbitals)

    @cached_property
    def fcidump(self):
        self.integrals.save(path := self.folder / "FCIDUMP")
        return path

    @cached_property
    def molecule(self):
        return qshard.load_molecule(self.fcidump)

    @cached_property
    def hamiltonian(self):
        return chemistry.jordan_wigner(self.molecule)

    @cached_property
    def ffsim_hamiltonian(self):
        constant, one_body, two_body, *_ = self.integrals
        return ffsim.MolecularHamiltonian(one_body, two_body, constant)

    @cached_property
    def operators(self):
        """Two, for an overlap. Their interactions are those of a square lattice of qubits."""
        orbitals = range(self.size.orbitals)
        pairs = list(pairwise(orbitals)), [(p, p) for p in orbitals]
        amplitudes = self.integrals.mp2_doubles()
        return [
            ffsim.UCJOpSpinBalanced.from_t_amplitudes(
                amplitudes * scale, n_reps=2, interaction_pairs=pairs
            )
            for scale in (3 + self.seed / 10, 2)
        ]

    @cached_property
    def states(self):
        ansatze = (to_ansatz(each, self.sector[1]) for each in self.operators)
        return [(each.circuit, each.params) for each in ansatze]

    @cached_property
    def problem(self):
        return self.states[0][0], self.hamiltonian, self.states[0][1]

    @cached_property
    def qasm(self):
        return self._written("circuit.qasm", qshard.write_qasm(self.states[0][0]))

    @cached_property
    def params(self):
        return self._written("params.txt", "\n".join(map(repr, self.states[0][1].tolist())))

    @cached_property
    def terms(self):
        return self._written("hamiltonian.txt", formats.write_operator(self.hamiltonian))

    @cached_property
    def qubit_operator(self):
        return openfermion.QubitOperator(self.terms.read_text())

    @cached_property
    def sparse_terms(self):
        """The Hamiltonian, as Qiskit lists it."""
        terms = self.qubit_operator.terms.items()
        return [("".join(p for _, p in key), [k for k, _ in key], value) for key, value in terms]

    @cached_property
    def run(self):
        """It has one step, so its result is the starting state."""
        (circuit, params), options = self.states[0], self.new_run(1)
        qshard.train(circuit, self.molecule, params, **options)
        return options["run"]

    @cached_property
    def long_run(self):
        small, options = Inputs("small", 1, 0, None, self.fresh()), self.new_run(self.size.steps)
        qshard.train(*small.spin_problem, **options)
        return options["run"]

    def new_run(self, steps):
        return {"run": self.fresh(), "steps": steps, **self.on}

    @cached_property
    def field(self):
        return scf.RHF(gto.M(atom=NITROGEN, basis="6-31g", verbose=0)).run()

    def cas(self, kind=mcscf.CASCI):
        return kind(self.field, self.size.active, self.size.active)

    @cached_property
    def nitrogen(self):
        return qshard.load_molecule(self.cas())

    def spin_gates(self, angles):
        qubits, values = range(self.size.spins), iter(angles)
        for _ in range(_LAYERS):
            for name, qubit in product(("RY", "RZ"), qubits):
                yield name, [next(values)], [qubit]
            for pair in pairwise(qubits):
                yield "CNOT", [], list(pair)

    @cached_property
    def spin_terms(self):
        bonds = product(pairwise(range(self.size.spins)), ("XX", "YY", "ZZ"))
        return [(letters, pair, 1 + pair[0] / 10) for pair, letters in bonds]

    @cached_property
    def qiskit_circuit(self):
        circuit = QuantumCircuit(self.size.spins)
        for name, angles, qubits in self.spin_gates(ParameterVector("x", len(self.angles))):
            getattr(circuit, name.lower().replace("not", "x"))(*angles, *qubits)
        return circuit

    @cached_property
    def qiskit_operator(self):
        return SparsePauliOp.from_sparse_list(self.spin_terms, self.size.spins)

    @cached_property
    def spin_circuit(self):
        return qiskit.to_circuit(self.qiskit_circuit)

    @cached_property
    def spin_hamiltonian(self):
        return qiskit.to_pauli_sum(self.qiskit_operator)

    @cached_property
    def spin_problem(self):
        return self.spin_circuit, self.spin_hamiltonian, self.angles

    @cached_property
    def observable(self):
        return _observable(self.spin_hamiltonian)

    @cached_property
    def many_terms(self):
        """A molecule's Hamiltonian on the chain's qubits, as a Pauli sum and for PennyLane."""
        hydrogen_cluster(self.size.spins // 2).save(path := self.fresh())
        terms = qshard.read_hamiltonian(path)
        return terms, _observable(terms)

    def _device(self, name):
        own = self.on if name == "qshard.qubit" else {}
        return qml.device(name, wires=self.size.spins, seed=self.seed, **own)

    def qnode(self, device, measure, shots=None, last=()):
        def circuit(angles):
            ordered = [angles[..., k] for k in range(len(self.angles))]
            for name, values, wires in (*self.spin_gates(ordered), *last):
                getattr(qml, name)(*values, wires)
            return measure(self)

        return qml.set_shots(qml.QNode(circuit, self.device(device)), shots)


def _observable(hamiltonian):
    weights, strings = zip(*hamiltonian.terms(), strict=True)
    words = ({int(each[1:]): each[0] for each in string.split()} for string in strings)
    return qml.Hamiltonian(weights, [qml.pauli.PauliWord(each).operation([0]) for each in words])
