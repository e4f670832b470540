"""Small problems, as the files that a user would give, and their answers from the reference."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cache
from itertools import combinations, product
from pathlib import Path
from typing import Literal, TypeAlias

import numpy as np

from faultlab.rig.sparse_reference import sparse_expectation
from qshard import formats
from qshard.chemistry import Molecule, build_ansatz, jordan_wigner
from qshard.model import reference
from qshard.model.builder import CircuitBuilder
from qshard.model.circuit import Circuit
from qshard.model.pauli import PauliSum

Storage: TypeAlias = Literal["full", "sector", "irrep", "half", "even"]
"""Only the workloads of UCCSD, `conserving` and `sector-electrons`, can use half storage, and
only `last-singles` even storage."""

ELECTRON_WORKLOADS = "sector-electrons", "dense-electrons"

_CHAINS = {"wide": 20, "wider": 24, "excitations": 20, "lucj": 16, "crowd": 26}
_BONDS = {"full": [1], "sector": [2, 4, 6], "irrep": [2, 4, 6, 8]}


@dataclass(frozen=True, eq=False)
class Workload:
    name: str
    circuit: Circuit
    hamiltonian: PauliSum
    large_molecule: Molecule | None = None
    """The Hamiltonian's integrals, if the reference would take minutes over its terms."""
    is_sparse: bool = False
    """Whether nearly all of the full vector is zero, which the reference then skips."""

    def params(self, point: int) -> list[float]:
        values = np.random.default_rng(point).uniform(-1, 1, len(self.circuit.parameters))
        return [*map(float, values)]

    def files(self, folder: Path, point: int = 0) -> list[object]:
        """The arguments that name it."""
        stem = folder / "inputs" / self.name
        stem.parent.mkdir(exist_ok=True)
        writers: dict[Path, Callable[[], str]] = {
            Path(f"{stem}.qasm"): lambda: formats.write_qasm(self.circuit),
            Path(f"{stem}.txt"): lambda: formats.write_operator(self.hamiltonian),
            Path(f"{stem}-{point}.params"): lambda: formats.write_params(
                np.array(self.params(point))
            ),
        }
        for path, text in writers.items():
            if not path.exists():
                path.write_text(text())
        circuit, hamiltonian, params = writers
        return [circuit, hamiltonian, "--params", params]

    def energy(self, params: Sequence[float]) -> float:
        if self.large_molecule:
            return _energy_by_pyscf(self.large_molecule, reference.state(self.circuit, params))
        if self.is_sparse:
            return sparse_expectation(self.circuit, self.hamiltonian, params)
        return reference.expectation(self.circuit, self.hamiltonian, params)


@cache
def workload(name: str, storage: Storage = "full") -> Workload:
    """`ladder`, `complex` and `conserving` are on water. `wide` and `crowd` are on spin chains.

    `wide` has shards of 2 MiB on 4 ranks, which they swap in place. `crowd` keeps 256 ranks busy.
    `excitations` is `wide` with a circuit for which a sector takes direct exchanges, and
    `lucj` a shorter chain with one for which it swaps spins. `wider` is `wide` on 24 qubits.

    Water is too small for electron passes, so `sector-electrons` and `dense-electrons` are on a
    larger molecule. The first keeps its electron counts. `frames` is on the smallest molecule for
    which the full vector takes frame passes, and `rotated` on that for rotated bases.
    `shared-angles` is LUCJ for a molecule, for which a sector takes one spin's own terms twice.
    `late-terms` adds a field on one spin, so that its adjoint sweep must complete H psi.
    `last-singles` has doubles and then singles, on the molecule of `rotated`.

    For sector storage every circuit keeps the counts: its layers are of Givens rotations.
    For an irrep they also keep the labels of `_labels`. So do the larger molecules' Hamiltonians,
    and those of water and the chains do not.

    `parities` conserves no count whatever the storage, and keeps the products of X and of Z.
    """
    if name == "parities":
        return Workload(name, *_spins_with_parities(16))
    layers = {"full": _layers, "irrep": _symmetric_layers}.get(storage, _conserving_layers)
    if name in ("rotated", "last-singles"):
        molecule = random_molecule(storage, 12, (6, 6))
        circuit = layers(molecule.qubits, ["ry", "ry"])
        if name == "last-singles":
            circuit = _excitations(_labels(storage, 12), has_singles=True)
        return Workload(name, circuit, jordan_wigner(molecule, "interleaved"), molecule)
    if name in ("late-terms", "shared-angles"):
        molecule = random_molecule(storage, 9, (4, 4))
        circuit = build_ansatz("lucj", molecule).circuit
        field = PauliSum.from_terms([(0.125, "Z0")] if name == "late-terms" else [])
        return Workload(name, circuit, jordan_wigner(molecule, "interleaved") + field)
    # On a smaller molecule a sector takes pair passes.
    if name == "frames" or (name == "dense-electrons" and storage != "full"):
        molecule = random_molecule(storage, 11, (6, 6))
        circuit = layers(molecule.qubits, ["ry", "ry", "ry"])
        return Workload(name, circuit, jordan_wigner(molecule, "interleaved"), molecule)
    if name in ELECTRON_WORKLOADS:
        molecule = random_molecule(storage)
        if name == "sector-electrons":
            circuit = build_ansatz("uccsd", molecule).circuit
        else:
            circuit = layers(molecule.qubits, ["ry", "ry", "ry"])
        return Workload(name, circuit, jordan_wigner(molecule, "interleaved"))
    if qubits := _CHAINS.get(name):
        if (name, storage) == ("wide", "irrep"):
            qubits += 6  # With fewer, no bit is left to slice its forward passes by.
        # A sector needs more of both before every phase has a remap that can overlap.
        distances, depth = _BONDS[storage], 2 if storage == "full" else 4
        pairs = [(k, k + distance) for distance in distances for k in range(qubits - distance)]
        bonds = [(1 + k / 7, f"{p}{k} {p}{m}") for k, m in pairs for p in "XZ"]
        if storage == "irrep":  # Hardly any of those keep the labels, and these all do.
            orbitals = combinations(range(0, qubits, 2), 2)
            bonds += [(0.3, f"X{k} X{k + 1} X{m} X{m + 1}") for k, m in orbitals]
        circuit = layers(qubits, ["ry"] * depth)
        if name == "excitations":
            circuit = _excitations(_labels(storage, qubits // 2))
        if name == "lucj":
            circuit = build_ansatz(name, random_molecule(storage, qubits // 2, (4, 4))).circuit
        return Workload(name, circuit, PauliSum.from_terms(bonds), is_sparse=storage == "irrep")
    water = formats.bundled_molecule("h2o")
    circuits = {
        "ladder": lambda: layers(water.qubits, ["ry", "ry", "ry"]),
        "complex": lambda: layers(water.qubits, ["ry", "rz", "rx"]),
        "conserving": lambda: build_ansatz("uccsd", water).circuit,
    }
    return Workload(name, circuits[name](), jordan_wigner(water, "interleaved"))


def _energy_by_pyscf(molecule: Molecule, state: np.ndarray) -> float:
    """For a real state with interleaved spins. PySCF puts all up electrons first."""
    from pyscf.fci import cistring, direct_spin1

    orbitals, energy = molecule.qubits // 2, molecule.constant
    places, integrals = 4 ** np.arange(orbitals), (molecule.one_body[0], molecule.two_body[0])
    for electrons in product(range(orbitals + 1), repeat=2):
        up, down = (
            (cistring.make_strings(range(orbitals), count)[:, None] >> np.arange(orbitals)) & 1
            for count in electrons
        )
        signs = (-1) ** (up @ (down.cumsum(axis=1) - down).T)
        vector = signs * state.real[(up @ places)[:, None] + 2 * (down @ places)]
        if any(electrons) and vector.any():
            energy += float(direct_spin1.energy(*integrals, vector, orbitals, electrons))
    return energy


def _labels(storage: Storage, orbitals: int) -> np.ndarray:
    return np.arange(orbitals) % (4 if storage == "irrep" else 1)


def random_molecule(
    storage: Storage, orbitals: int = 7, electrons: tuple[int, int] = (3, 3)
) -> Molecule:
    """It has a point group only for the storage of one irrep."""
    matrices = np.random.default_rng(0).normal(size=(orbitals, orbitals, orbitals)) / 20
    matrices += matrices.swapaxes(1, 2)
    one_body = matrices[0] / 4 + np.diag(np.arange(orbitals) - orbitals)
    two_body = np.einsum("kpq,krs->pqrs", matrices[1:], matrices[1:])
    pairs = np.bitwise_xor.outer(*[_labels(storage, orbitals)] * 2)
    one_body, two_body = one_body * (pairs == 0), two_body * np.equal.outer(pairs, pairs)
    return Molecule.from_integrals(0.0, one_body, two_body, electrons)


def _excitations(labels: np.ndarray, has_singles: bool = False) -> Circuit:
    """Doubles from the filled half to the empty one. Few flip the first or the last orbital."""
    qubits = 2 * len(labels)
    builder, rng, half = CircuitBuilder(qubits), np.random.default_rng(0), qubits // 2
    for qubit in range(half):
        builder.x(qubit)
    for number, orbitals in enumerate(rng.integers(1, half // 2, size=(96, 4))):
        if number % 12 == 6:
            orbitals[number // 12 % 4] = 0
        while True:
            on = 2 * orbitals * [1, 1, -1, -1] + [0, 1, qubits - 2, qubits - 1]
            if not np.bitwise_xor.reduce(labels[on // 2]):
                break
            orbitals[(number // 12 + 1) % 4] = rng.integers(1, half // 2)
        builder.add("double_excitation", on.tolist(), [builder.parameter()])
    for qubit in range(half) if has_singles else ():
        builder.fermionic_single(builder.parameter(), qubit, qubit + half)
    return builder.build()


def _layers(qubits: int, rotations: list[str]) -> Circuit:
    builder = CircuitBuilder(qubits)
    for rotation in rotations:
        for qubit in range(qubits):
            builder.add(rotation, [qubit], [builder.parameter()])
        for qubit in range(qubits):
            builder.cx(qubit, (qubit + 1) % qubits)
    return builder.build()


def _conserving_layers(qubits: int, rotations: list[str]) -> Circuit:
    """A ring of Givens rotations in each spin. An `rz` layer is of controlled phases instead."""
    builder = CircuitBuilder(qubits)
    for qubit in range(qubits):
        if qubit % 4 < 2:
            builder.x(qubit)
    for rotation in rotations:
        name, distance = ("cp", 1) if rotation == "rz" else ("givens", 2)
        for qubit in range(qubits):
            builder.add(name, [qubit, (qubit + distance) % qubits], [builder.parameter()])
        for qubit in range(0, qubits, 2):
            builder.cz(qubit, qubit + 1)
    return builder.build()


def _symmetric_layers(qubits: int, rotations: list[str]) -> Circuit:
    """As `_conserving_layers`, with those singles and doubles that keep the labels."""
    builder, labels = CircuitBuilder(qubits), _labels("irrep", qubits // 2)
    for qubit in range(qubits):
        if qubit % 4 < 2:
            builder.x(qubit)
    for rotation, qubit in product(rotations, range(qubits)):
        double = (0, 2, 4, 6) if qubit % 2 else (0, 1, 2, 3)
        gates = [("givens", (0, 8)), ("double_excitation", double)]
        for name, steps in [("cp", (0, 1))] if rotation == "rz" else gates:
            on = (qubit + np.array(steps)) % qubits
            if name == "cp" or not np.bitwise_xor.reduce(labels[on // 2]):
                builder.add(name, on.tolist(), [builder.parameter()])
        builder.cz(qubit, qubit ^ 1)
    return builder.build()


def _spins_with_parities(qubits: int) -> tuple[Circuit, PauliSum]:
    """An XYZ ring from Bell pairs. The field in its Hamiltonian changes both parities."""
    builder, terms = CircuitBuilder(qubits), [(0.3, f"Y{k}") for k in range(qubits)]
    for qubit in range(0, qubits, 2):
        builder.h(qubit)
        builder.cx(qubit, qubit + 1)
    for (distance, letter), qubit in product(product((1, 3), "XYZ"), range(qubits)):
        other = (qubit + distance) % qubits
        builder.pauli_rotation(builder.parameter(), qubit, other, paulis=2 * letter)
        terms.append((1 + qubit / 7, f"{letter}{qubit} {letter}{other}"))
    return builder.build(), PauliSum.from_terms(terms)
