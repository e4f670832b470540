"""What training needs to reach a surveyed state: where to start, and which states to raise."""

from functools import reduce
from operator import xor

import numpy as np
from msgspec.structs import replace

from qshard.chemistry.ansatz.builder import Ansatz, MolecularBuilder, excitation
from qshard.chemistry.ansatz.transfer import MolecularCircuit
from qshard.chemistry.molecule import Molecule, SpinOrder
from qshard.chemistry.occupation import reference_occupation
from qshard.chemistry.pools import build_pool
from qshard.chemistry.states.leading import Excitation, leading_excitations
from qshard.chemistry.states.survey import Level, occupation_of
from qshard.chemistry.symmetry import determinant_of, symmetry_labels
from qshard.model.adaptation import EXCITATIONS, Adaptation, AdaptLimits
from qshard.model.circuit import Circuit
from qshard.model.symmetry import label_of

START_WEIGHT, _CLOSER_WEIGHT = 0.8, 0.99
_RANDOM_GATES, _RANDOM_ANGLE = 64, 0.05
CLEARANCE = 0.1
"""In hartree, between the wanted state and the lowest that a penalty raises."""


def leading_ansatz(level: Level, spin_order: SpinOrder, weight: float) -> tuple[Molecule, Ansatz]:
    """A circuit that has this `weight` in the level, and the molecule with its first determinant.

    One determinant may have as much of another state, at which training could end.
    """
    molecule, moves = level.molecule, list[Excitation]()
    if not np.iscomplexobj(level.amplitudes):
        first, moves = leading_excitations(level.space.determinants, level.amplitudes.real, weight)
        molecule = molecule.with_occupation(*occupation_of(first, molecule.orbitals))
    builder = MolecularBuilder(molecule, spin_order)
    qubit = builder.qubit[0] + builder.qubit[1]
    for number, (modes, amplitude) in enumerate(moves):
        angle = builder.parameter(f"leading{number}", amplitude)
        builder.gates.append(excitation(angle, *(qubit[mode] for mode in modes)))
    return molecule, builder.finish()


def perturbed_ansatz(level: Level, spin_order: SpinOrder) -> tuple[Molecule, Ansatz]:
    """Build a start for a second try: a closer one, with random gates."""
    molecule, start = leading_ansatz(level, spin_order, _CLOSER_WEIGHT)
    return molecule, with_random_gates(start, molecule, spin_order)


def with_random_gates(start: Ansatz, molecule: Molecule, spin_order: SpinOrder) -> Ansatz:
    """Append random excitations by small random angles.

    ADAPT-VQE can end in a local minimum where only excitations of more than two electrons would
    help. Products of these gates are such excitations.
    """
    pool, random = build_pool("fermionic", molecule, spin_order, False), np.random.default_rng(0)
    count = len(pool.parameters)
    chosen = random.integers(count, size=_RANDOM_GATES if count else 0).tolist()
    circuit = Adaptation(pool, AdaptLimits()).grown(start.circuit, chosen)
    angles = random.normal(0, _RANDOM_ANGLE, len(chosen))
    return Ansatz(circuit, np.append(start.params, angles))


def has_symmetry(circuit: Circuit, molecule: Molecule, order: SpinOrder, throughout: bool) -> bool:
    """Whether the circuit's first determinant has that of the molecule's reference.

    If `throughout`, each of its excitations must also keep it.
    """
    modes = MolecularCircuit(circuit, order).modes
    flips = [(gate.name, sum(1 << modes[qubit] for qubit in gate.qubits)) for gate in circuit.gates]
    first = reduce(xor, (mask for name, mask in flips if name == "x"), 0)
    moves = [first ^ determinant_of(reference_occupation(molecule), molecule.orbitals)]
    moves += [mask for name, mask in flips if throughout and name in EXCITATIONS]
    return not label_of(np.array(moves), symmetry_labels(molecule)).any()


def without_forbidden_gates(circuit: Circuit, molecule: Molecule, order: SpinOrder) -> Circuit:
    """Without the excitations that the molecule's symmetry forbids. Their parameters stay."""
    labels = symmetry_labels(molecule)[MolecularCircuit(circuit, order).modes]
    gates = [
        gate
        for gate in circuit.gates
        if gate.name not in EXCITATIONS or not np.bitwise_xor.reduce(labels[[*gate.qubits]])
    ]
    return circuit if len(gates) == len(circuit.gates) else replace(circuit, gates=gates)


def penalty_shift(level: Level, unwanted: float) -> float:
    """How far to raise states of other spin or momentum, of which the lowest is at `unwanted`.

    Nearer states would slow training down, and so would a larger penalty.
    """
    unit = level.space.scale
    return unit * round(max(level.root.energy + CLEARANCE * unit - unwanted, 0.0) / unit, 3)
